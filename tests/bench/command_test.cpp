#include <gmock/gmock.h>

#include <csignal>

#include "pagepool/pagepool.hpp"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

const Words kSmallPool{"--servers", "3", "--memory", "64MiB", "--shards", "1", "--directories", "1"};

bool under_way(const Child& load) {
  return eventually([&] { return load.err().find("running") != std::string::npos; });
}

TEST(BenchCommand, TwoLoadsShareARegionAndStopAtASignal) {
  const LocalPool pool(kSmallPool);
  const Words load{"bench",       "--region=r", "--size=1MiB",     "--hosts=4",  "--threads=2",
                   "--reads=0.5", "--adds=0.2", "--write-ifs=0.2", "--watch=s0", "--json"};
  Words endless = load;
  endless.insert(endless.end(), {"--fill", "--duration=0", "--rate=500"});
  Child first(pool.command(endless));
  ASSERT_TRUE(under_way(first)) << first.err();
  Words brief = load;
  brief.push_back("--duration=500ms");
  const Finished second = pool.run(brief);
  first.signal(SIGINT);

  for (const Finished& finished : {first.wait(), second}) {
    ASSERT_EQ(finished.code, 0) << finished.err;
    const auto report = nlohmann::json::parse(finished.out);
    EXPECT_GT(report["completed"], 0);
    EXPECT_EQ(report["failed"], 0);
  }
}

TEST(BenchCommand, FailsIfAPageHoldsAnotherPagesBytes) {
  const LocalPool pool(kSmallPool);
  pool.json({"bench", "--region=r", "--size=8KiB", "--fill-only"});
  Client client({.config = pool.config()});
  const Region region = client.open_region("r");
  std::array<std::byte, kPageSize> page{};
  ASSERT_TRUE(client.read(region, 1, page).ok());
  ASSERT_TRUE(client.write(region, 0, page).ok());

  const Finished finished = pool.run({"bench", "--region=r", "--pages=1", "--reads=1", "--duration=500ms"});
  EXPECT_EQ(finished.code, 1);
  EXPECT_THAT(finished.err, HasSubstr("page 0 is garbled"));
}

TEST(BenchCommand, FailsIfAccessesFail) {
  const LocalPool pool(kSmallPool);
  // No answer can come so soon.
  const Finished finished = pool.run({"bench", "--region=r", "--size=8KiB", "--timeout=1us", "--patience=0",
                                      "--rate=100", "--duration=500ms", "--json"});
  const auto report = nlohmann::json::parse(finished.out);
  EXPECT_GT(report["failed"], 0);
  EXPECT_EQ(report["wrong"], 0);
  EXPECT_EQ(finished.code, 1);
}

TEST(BenchCommand, NamesWhatItCannotFind) {
  const LocalPool pool(kSmallPool);
  EXPECT_THAT(pool.run({"bench", "--region=missing"}).err, HasSubstr("missing"));
  EXPECT_THAT(pool.run({"bench", "--region=r", "--size=1MiB", "--watch=s9"}).err, HasSubstr("'s9'"));
  EXPECT_THAT(pool.run({"bench", "--region=r", "--output=/no/such/file"}).err, HasSubstr("/no/such/file"));
}

}  // namespace
}  // namespace pagepool
