#include <gtest/gtest-spi.h>

#include <fstream>

#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

constexpr const char* kRace = "WARNING: ThreadSanitizer: data race";

TEST(Reports, OneFromAProgramThatCarriesOnFailsTheTest) {
  const auto run_and_kill = [] {
    const Child daemon({"sh", "-c", R"(echo "$0" >&2; exec sleep 300)", kRace});
    EXPECT_TRUE(eventually([&] { return !daemon.err().empty(); }));
  };
  EXPECT_NONFATAL_FAILURE(run_and_kill(), kRace);
}

TEST(Reports, OneInTheLogOfAPoolsProcessFailsTheTest) {
  const auto run_pool = [] {
    const LocalPool pool({"--servers", "2", "--memory", "64MiB", "--directories", "1"});
    std::ofstream(pool.dir() / "s1.log", std::ios::app) << kRace << '\n';
  };
  EXPECT_NONFATAL_FAILURE(run_pool(), kRace);
}

}  // namespace
}  // namespace pagepool
