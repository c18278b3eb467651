#include <gtest/gtest.h>

#include <thread>

#include "client/bulk/conveyor.h"

namespace pagepool {
namespace {

// So does a save from an atexit handler, or from a global's destructor.
TEST(Blocks, OneThatIsMadeAfterItsThreadsDestructorsUsesNothingThatTheyFreed) {
  struct MakesOneLast {
    ~MakesOneLast() { *made = make_block(); }
    BlockPointer* made;
  };
  BlockPointer first;
  BlockPointer last;
  std::thread([&] {
    thread_local const MakesOneLast kAtThreadExit{&last};
    first = make_block();
  }).join();
  EXPECT_EQ(first.use_count(), 1);
  EXPECT_EQ(last.use_count(), 1);
}

}  // namespace
}  // namespace pagepool
