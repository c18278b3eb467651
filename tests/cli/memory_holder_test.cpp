#include "cli/memory_holder.h"

#include <fmt/core.h>

#include "tests/cli/outcomes.h"

#ifdef __SANITIZE_THREAD__
extern "C" size_t __tsan_testonly_shadow_stack_current_size();

namespace pagepool {
namespace {

TEST(MemoryHolder, LeavesThreadSanitizersStackAlone) {
  const auto start = [] {
    const size_t depth = __tsan_testonly_shadow_stack_current_size();
    start_memory_holder();
    const int holder = std::stoi(file_contents("/proc/thread-self/children"));
    const bool runs = eventually(
        [&] { return file_contents(fmt::format("/proc/{}/comm", holder)) == "pagepool-memory\n"; });
    _exit(runs && __tsan_testonly_shadow_stack_current_size() == depth ? 0 : 1);
  };
  // A push that races with this thread's own may be lost.
  for (int round = 0; round < 10; ++round) EXPECT_EXIT(start(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pagepool
#endif
