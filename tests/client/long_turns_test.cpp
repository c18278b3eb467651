// A batch that takes longer to start than its requests' timeout.
#include <sys/mman.h>

#include <csignal>
#include <thread>

#include "tests/client/connected.h"

namespace pagepool {
namespace {

/// Pages that each take a millisecond to touch for the first time, as those of a file on a slow disk do.
class SlowPages {
 public:
  explicit SlowPages(size_t count) : size_(count * step()) {
    start_ = static_cast<std::byte*>(mmap(nullptr, size_, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    struct sigaction action {};
    action.sa_sigaction = on_fault;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGSEGV, &action, &before_);
  }
  ~SlowPages() {
    sigaction(SIGSEGV, &before_, nullptr);
    munmap(start_, size_);
  }
  SlowPages(const SlowPages&) = delete;
  SlowPages& operator=(const SlowPages&) = delete;

  Request::ConstPage operator[](size_t index) const {
    return Request::ConstPage(start_ + index * step(), kPageSize);
  }

 private:
  static size_t step() { return getpagesize(); }
  static void on_fault(int /*signal*/, siginfo_t* fault, void* /*context*/) {
    const int error = errno;
    std::this_thread::sleep_for(1ms);
    auto* address = static_cast<std::byte*>(fault->si_addr);
    if (mprotect(address - std::bit_cast<uintptr_t>(address) % step(), step(), PROT_READ) != 0) std::abort();
    errno = error;
  }

  size_t size_;
  std::byte* start_ = nullptr;
  struct sigaction before_ {};
};

// In one turn the first write would reach its deadline before anything had been sent, and the others would
// fail behind it. That is the same at every run, so no number of runs would land a write.
TEST(LongTurns, ABatchThatTakesLongerToStartThanItsTimeoutGetsAhead) {
  constexpr size_t kWrites = 1200;
  const LocalPool pool{{"--servers", "2", "--memory", "64MiB", "--set", "host_lease=60s"}};
  Client client{{.config = pool.config(), .timeout = 1min, .max_in_flight = kWrites}};
  const Region region = client.create_region("table", 1);
  ASSERT_TRUE(client.fetch_add(region, 0, 0, 0).ok());
  for (int runs = 1;; ++runs) {
    const SlowPages pages(kWrites);
    std::vector<Request> batch;
    for (size_t index = 0; index < kWrites; ++index) {
      batch.push_back(Request::write(region, 0, pages[index]));
      batch.back().timeout = kWrites * 1ms;
    }
    client.run(batch);
    if (batch.front().ok()) break;
    ASSERT_LT(runs, 10) << "no run has landed a write";
  }
}

}  // namespace
}  // namespace pagepool
