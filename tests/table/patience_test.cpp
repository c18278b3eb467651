#include "client/table/patience.h"

#include <gtest/gtest.h>

namespace pagepool::hashing {
namespace {

struct StoryClock {
  static constexpr Duration kPause = 50ms;
  static inline Duration passed;

  static Duration now() { return passed; }
  static void pause() { passed += kPause; }
};

/// How many tries an endless outage gets, if the first takes this long and the others their timeout.
int tries_after(Duration first) {
  int tries = 0;
  const auto call = [&] {
    StoryClock::passed += ++tries == 1 ? first : 10s;
    throw Error(Status::unavailable, "no directory");
  };
  EXPECT_THROW(outlast<StoryClock>(60s, 10s, call), Error);
  return tries;
}

TEST(Patience, AnOutageUsesItUpAndASuspensionDoesNot) {
  EXPECT_EQ(tries_after(10s), 6);
  EXPECT_EQ(tries_after(65s), 7);
}

TEST(Patience, AnAccessIsTriedAgainAfterASuspensionOfAnyLength) {
  for (Duration took = 57s; took < 70s; took += 100ms) EXPECT_GE(time_left_for_access(60s, took), 3s);
  EXPECT_EQ(time_left_for_access(60s, 57s), 3s);
}

}  // namespace
}  // namespace pagepool::hashing
