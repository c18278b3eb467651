// Slips that an operator makes at the keyboard, and what stands between them and the data.
#include <fmt/format.h>

#include "pagepool/pagepool.hpp"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

const Words kSmallPool{"--servers", "3", "--memory", "128MiB", "--shards", "1", "--directories", "1"};

/// Runs a command on a pseudo-terminal, at which `keys` are typed. `out` has all that the terminal shows.
Finished on_terminal(const LocalPool& pool, const Words& arguments, const std::string& keys) {
  const std::string command = fmt::format("'{}'", fmt::join(pool.command(arguments), "' '"));
  return Child({"sh", "-c", R"(printf %s "$0" | script --quiet --return --command "$1" /dev/null)", keys,
                command})
      .wait();
}

TEST(Fence, RefusesANumberThatCouldBeAnIdOrAName) {
  const LocalPool pool(kSmallPool);
  Client with_id({.config = pool.config(), .name = "first"});
  const std::string number = std::to_string(with_id.id());
  Client with_name({.config = pool.config(), .name = number});
  const Client bystander({.config = pool.config(), .name = "999"});
  EXPECT_THAT(pool.run({"fence", number}), FailsWith(1, "--id " + number + " or --name " + number));
  EXPECT_EQ(pool.json({"hosts"}).at("hosts").size(), 3);

  EXPECT_EQ(pool.json({"fence", "--name", number}).at("host"), with_name.id());
  EXPECT_THAT(pool.run({"fence", number}), FailsWith(1, "--id"))
      << "a second run must not hit the other host";
  EXPECT_THAT(pool.run({"fence", "--name", number}), FailsWith(2, "no client"));
  EXPECT_THAT(pool.run({"fence", "first", "--id", number}), FailsWith(2, "once"));
  EXPECT_THAT(pool.run({"fence"}), FailsWith(2, "once"));
  EXPECT_EQ(pool.json({"hosts"}).at("hosts").size(), 2);

  EXPECT_EQ(pool.json({"fence", "--id", number}).at("host"), with_id.id());
  EXPECT_EQ(pool.json({"fence", "999"}).at("host"), bystander.id()) << "no host ever had that id";
  EXPECT_EQ(pool.json({"fence", number}).at("host"), with_id.id()) << "no name is a number now";
}

TEST(Rate, InBitsIsAnEighthOfThatInBytes) {
  const LocalPool pool(kSmallPool);
  EXPECT_EQ(pool.json({"rebalance", "--rate", "400Mb/s"}).at("rebalance").at("rate"), 50'000'000);
  EXPECT_EQ(pool.json({"drain", "s0", "--dry-run", "--rate", "2Gbps"}).at("drain").at("rate"), 250'000'000);
  EXPECT_THAT(pool.run({"drain", "s0", "--rate", "400mb/s"}), FailsWith(2, "bytes or bits"));
}

/// Makes a region, and writes `byte` all over one page of it.
Region write_one_page(Client& client, const std::string& name, uint64_t pages, uint64_t page, int byte) {
  Region region = client.create_region(name, pages);
  std::array<std::byte, kPageSize> bytes{};
  bytes.fill(static_cast<std::byte>(byte));
  EXPECT_TRUE(client.write(region, page, bytes).ok());
  return region;
}

Options patient(const LocalPool& pool) { return {.config = pool.config(), .timeout = 30s}; }

TEST(Bench, LeavesAloneARegionWithEvenOnePageThatItDidNotWrite) {
  const LocalPool pool(kSmallPool);
  Client client(patient(pool));
  const Region counters = client.create_region("counters", 100);
  ASSERT_TRUE(client.fetch_add(counters, 42, 0, 1).ok());
  for (const Region& region : {write_one_page(client, "sparse", 20'000, 12'345, 7),
                               write_one_page(client, "zeros", 1, 0, 0), counters}) {
    for (const char* load : {"--fill-only", "--size=1MiB", "--adds=0.5"})
      EXPECT_THAT(pool.run({"bench", "--region", region.name, load}), FailsWith(1, "did not write"));
    EXPECT_EQ(client.count_written(region), 1);
  }
}

TEST(Bench, ReusesItsOwnRegionUntilOtherDataIsPutThere) {
  const LocalPool pool(kSmallPool);
  Client client(patient(pool));
  const Region region = client.create_region("scratch", 20'000);
  pool.json({"bench", "--region=scratch", "--pages=7", "--fill-only"});
  for (int run = 0; run < 2; ++run)
    pool.json({"bench", "--region=scratch", "--adds=0.5", "--duration=100ms"});
  std::array<std::byte, kPageSize> data{};
  data.fill(std::byte{7});
  ASSERT_TRUE(client.write(region, 0, data).ok());
  EXPECT_THAT(pool.run({"bench", "--region=scratch"}), FailsWith(1, "did not write"));
}

TEST(Bench, FindsOneChangedPageOrWordAmongManyOfItsOwn) {
  const LocalPool pool(kSmallPool);
  Client client(patient(pool));
  const std::array<std::byte, kPageSize> data{std::byte{1}, {}, {}, {}, {}, {}, {}, {}, std::byte{7}};
  for (const std::string name : {"page", "word"}) {
    const Region region = client.create_region(name, 3000);
    pool.json({"bench", "--region", name, "--fill-only"});
    ASSERT_TRUE(
        (name == "page" ? client.write(region, 1234, data) : client.fetch_add(region, 1234, 800, 1)).ok());
    EXPECT_THAT(pool.run({"bench", "--region", name, "--fill-only"}), FailsWith(1, "did not write"));
  }
}

TEST(Bench, TellsAProgramsCountersAndZerosFromItsOwn) {
  const LocalPool pool(kSmallPool);
  Client client(patient(pool));
  const std::array<std::byte, kPageSize> zeros{};
  for (const std::string name : {"counter", "zeros"}) {
    const Region region = client.create_region(name, 10);
    pool.json({"bench", "--region", name, "--fill", "--small", "--duration=50ms", "--timeout=30s"});
    ASSERT_TRUE((name == "zeros" ? client.write(region, 3, zeros) : client.fetch_add(region, 3, 0, 1)).ok());
    EXPECT_THAT(pool.run({"bench", "--region", name, "--fill-only"}), FailsWith(1, "did not write"));
  }
}

TEST(Bench, FindsAChangedWordWhileAnotherLoadWrites) {
  const LocalPool pool(kSmallPool);
  Client client(patient(pool));
  const Region region = client.create_region("r", 100);
  const Words fill{"bench", "--region=r", "--fill-only", "--timeout=30s"};
  pool.json(fill);
  const Child load(
      pool.command({"bench", "--region=r", "--pages=1", "--reads=0", "--depth=1", "--duration=0"}));
  std::array<std::byte, kPageSize> page{};
  ASSERT_TRUE(eventually([&] { return client.read(region, 0, page).version > 1; }));
  pool.json(fill);
  ASSERT_TRUE(client.fetch_add(region, 45, 800, 1).ok());
  EXPECT_THAT(pool.run(fill), FailsWith(1, "did not write"));
}

TEST(Bench, RaisesNoAlarmWhenItOnlyReadsAProgramsRegion) {
  const LocalPool pool(kSmallPool);
  Client client(patient(pool));
  write_one_page(client, "theirs", 1, 0, 7);
  for (const char* load : {"--depth=1", "--dependent", "--small"}) {
    const nlohmann::json report =
        pool.json({"bench", "--region=theirs", "--reads=1", load, "--duration=300ms"});
    EXPECT_EQ(report.at("wrong"), 0) << load;
  }
}

TEST(Terminal, DroppingAWrittenRegionSaysWhatWouldBeLostAndAsks) {
  const LocalPool pool(kSmallPool);
  Client client(patient(pool));
  for (const char* name : {"asked", "forced", "scripted"}) write_one_page(client, name, 100, 5, 7);
  client.create_region("empty", 100);
  const Finished declined = on_terminal(pool, {"region", "drop", "asked"}, "no\n");
  EXPECT_EQ(declined.code, 1);
  EXPECT_THAT(declined.out, HasSubstr("destroys 1 written pages (4 KiB)"));
  EXPECT_EQ(client.list_regions().size(), 4);

  EXPECT_EQ(on_terminal(pool, {"region", "drop", "asked"}, " Yes\n").code, 0);
  EXPECT_EQ(on_terminal(pool, {"region", "drop", "forced", "--yes"}, "").code, 0);
  EXPECT_EQ(on_terminal(pool, {"region", "drop", "empty"}, "").code, 0);
  EXPECT_EQ(pool.run({"region", "drop", "scripted"}).code, 0);
  EXPECT_TRUE(client.list_regions().empty());
}

TEST(Terminal, DeclareDeadSaysWhatWouldBeLostAndAsks) {
  const LocalPool pool;
  pool.json({"bench", "--region", "doomed", "--size", "8MiB", "--fill-only"});
  const auto place = pool.json({"locate", "doomed", "0"});
  const Words pair{place.at("primary"), place.at("backup")};
  for (const int signal : {SIGSTOP, SIGKILL}) {
    for (const auto& server : pair) pool.signal(server, signal);
  }
  ASSERT_TRUE(eventually([&] {
    return std::ranges::all_of(pair,
                               [&](const auto& name) { return server_in(pool, name).at("state") == "down"; });
  }));
  const Finished first = on_terminal(pool, {"declare-dead", pair[0], "--yes"}, "");
  EXPECT_EQ(first.code, 0) << first;
  EXPECT_THAT(first.out, Not(HasSubstr("[y/N]")));

  for (const char* keys : {"n\n", "\n", ""}) {
    const Finished declined = on_terminal(pool, {"declare-dead", pair[1]}, keys);
    EXPECT_EQ(declined.code, 1) << declined;
    EXPECT_THAT(declined.out, ContainsRegex("loses [0-9]+ pages .* of doomed for good"));
  }
  EXPECT_EQ(pool.status().at("pages_lost"), 0);
  const Finished agreed = on_terminal(pool, {"declare-dead", pair[1]}, "y\n");
  EXPECT_EQ(agreed.code, 0) << agreed;
  EXPECT_THAT(agreed.out, HasSubstr(fmt::format("loses {} pages", pool.status().at("pages_lost").dump())));
  EXPECT_THAT(on_terminal(pool, {"region", "drop", "doomed"}, "y\n").out,
              ContainsRegex("up to 8 MiB.*Dropped doomed"));
}

TEST(Terminal, SealingAsks) {
  const LocalPool pool({"--directories", "1"});
  pool.json({"region", "create", "data", "--size", "1MiB"});
  const auto is_sealed = [&] {
    return pool.json({"region", "list"}).at("regions").at(0).at("sealed") == true;
  };
  EXPECT_EQ(on_terminal(pool, {"region", "seal", "data"}, "n\n").code, 1);
  EXPECT_FALSE(is_sealed());
  EXPECT_EQ(on_terminal(pool, {"region", "seal", "data"}, "y\n").code, 0);
  EXPECT_TRUE(is_sealed());
}

}  // namespace
}  // namespace pagepool
