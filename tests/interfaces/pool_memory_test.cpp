#include "examples/assembler/pool_memory.h"

#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

TEST(AssemblersMemory, GrowsAndIsSealedThoughThePoolIsUnavailableAtFirst) {
  const LocalPool pool({"--servers", "2", "--set", "silence=30s", "--set", "host_lease=60s"});
  assembler::PoolMemory grown(pool.config(), "grown", 1);
  assembler::PoolMemory sealed(pool.config(), "sealed", 1);
  for (const char* directory : {"d0", "d1", "d2"}) pool.signal(directory, SIGSTOP);
  auto growth = std::async(std::launch::async, [&] { grown.grow(2); });
  auto seal = std::async(std::launch::async, [&] { sealed.seal(); });
  EXPECT_EQ(growth.wait_for(Options{}.directory_timeout + 2s), std::future_status::timeout);
  for (const char* directory : {"d0", "d1", "d2"}) pool.signal(directory, SIGCONT);
  growth.get();
  seal.get();
  EXPECT_EQ(grown.region().pages, 2);
}

}  // namespace
}  // namespace pagepool
