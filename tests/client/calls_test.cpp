#include <csignal>

#include "client/issuers.h"
#include "runtime/config.h"
#include "runtime/system.h"
#include "tests/client/connected.h"

namespace pagepool {
namespace {

using Calls = Connected;

// The process is told what a client would have told it before etcd was restored: the next id was another's.
TEST_F(Calls, AKeptRegionNeverNamesTheOneThatGetsItsId) {
  const Region kept{region.id + 1, kPages, "again"};
  ASSERT_EQ(first_issuer(load_config(pool.config()).credentials.pool, kept.id, 42), 42);
  EXPECT_EQ(thrown_by([&] { client.create_region(kept.name, kPages); }), Status::invalid);
  ASSERT_EQ(client.list_regions().front().id, kept.id);
  EXPECT_EQ(thrown_by([&] { client.open_region(kept.name); }), Status::invalid);
  EXPECT_EQ(client.write(kept, 0, buffer).status, Status::no_region);
  EXPECT_EQ(thrown_by([&] { client.seal(kept); }), Status::no_region);
  EXPECT_EQ(thrown_by([&] { client.set_expiry(kept, 1h); }), Status::no_region);
  EXPECT_EQ(thrown_by([&] { client.drop(kept); }), Status::no_region);

  const Region next = client.create_region("next", 1);
  EXPECT_TRUE(client.write(next, 0, buffer).ok());
  client.drop(next);
  client.drop(region);
}

TEST(Issuers, EachKeepsTheIdsBetweenThoseThatWereHeardOfInOnePool) {
  const PoolId pool = random_value<PoolId>();
  for (const uint32_t id : {20, 10, 30}) EXPECT_EQ(first_issuer(pool, id, 1), 1);
  for (const uint32_t id : {10, 15, 25, 30}) EXPECT_EQ(first_issuer(pool, id, 2), 1);
  for (const uint32_t id : {9, 31}) EXPECT_EQ(first_issuer(pool, id, 0), 0);
  EXPECT_EQ(first_issuer(pool, 31, 2), 2);
  EXPECT_EQ(first_issuer(PoolId{raw(pool) + 1}, 20, 3), 3);
}

TEST_F(Calls, EachOperationIsSeenByAnotherClient) {
  Client other(patient());
  EXPECT_NE(other.id(), client.id());
  EXPECT_EQ(other.read(region, 3, buffer).status, Status::no_region);
  EXPECT_EQ(other.open_region("table").pages, kPages);

  buffer = page_of_words(1);
  EXPECT_TRUE(other.read(region, 3, buffer).ok());
  EXPECT_EQ(buffer, Page{});
  EXPECT_EQ(client.write(region, 3, page_of_words(5)).version, 1);
  EXPECT_EQ(other.write_if(region, 3, page_of_words(6), 0).status, Status::conflict);
  EXPECT_EQ(other.write_if(region, 3, page_of_words(7), 1).version, 2);
  EXPECT_EQ(client.read(region, 3, buffer).version, 2);
  EXPECT_EQ(buffer, page_of_words(7));
  EXPECT_EQ(client.fetch_add(region, 3, 16, 10).previous, 7);
  EXPECT_EQ(other.fetch_add(region, 3, 16, 0).previous, 17);

  client.drop_region("table");
  EXPECT_EQ(client.read(region, 3, buffer).status, Status::no_region);
  EXPECT_THAT(other.list_regions(), testing::IsEmpty());
}

TEST_F(Calls, ADropByNameMeansTheRegionThatTheClientKnows) {
  Client successor(patient());
  successor.drop_region("table");
  successor.create_region("table", 1);
  EXPECT_EQ(client.read(region, 0, buffer).status, Status::no_region);
  EXPECT_EQ(thrown_by([&] { client.drop_region("table"); }), Status::no_region);
  EXPECT_EQ(thrown_by([&] { client.drop_region("table"); }), Status::no_region);
  EXPECT_EQ(thrown_by([&] { client.drop({.name = "table"}); }), Status::invalid);
  ASSERT_EQ(successor.list_regions().size(), 1);

  client.open_region("table");
  client.drop_region("table");
  EXPECT_THAT(successor.list_regions(), testing::IsEmpty());
}

TEST_F(Calls, ASecondDropOfANameSparesALaterRegion) {
  Client successor(patient());
  Client never_opened(patient());
  Client by_handle(patient());
  const auto expect_spared_by = [&](Client& dropper) {
    successor.create_region("table", 1);
    EXPECT_EQ(thrown_by([&] { dropper.drop_region("table"); }), Status::no_region);
    ASSERT_EQ(successor.list_regions().size(), 1);
  };
  client.drop_region("table");
  ASSERT_NO_FATAL_FAILURE(expect_spared_by(client));
  never_opened.drop_region("table");
  ASSERT_NO_FATAL_FAILURE(expect_spared_by(never_opened));
  by_handle.drop(by_handle.list_regions().at(0));
  ASSERT_NO_FATAL_FAILURE(expect_spared_by(by_handle));

  client.open_region("table");
  client.drop_region("table");
  EXPECT_THAT(successor.list_regions(), testing::IsEmpty());
}

TEST_F(Calls, BadArgumentsAreRefused) {
  EXPECT_EQ(client.read(region, kPages, buffer).status, Status::out_of_range);
  EXPECT_EQ(thrown_by([&] { client.create_region("table", 1); }), Status::exists);
  EXPECT_EQ(thrown_by([&] { client.create_region("huge", uint64_t{1} << 30U); }), Status::no_space);
  EXPECT_EQ(thrown_by([&] { client.create_region("empty", 0); }), Status::invalid);
  EXPECT_EQ(thrown_by([&] { client.open_region(std::string(2'000'000, 'x')); }), Status::invalid);
  EXPECT_EQ(thrown_by([&] { client.open_region("absent"); }), Status::no_region);
  EXPECT_EQ(thrown_by([&] { Client({.config = pool.config(), .timeout = 0us}); }), Status::invalid);
  EXPECT_EQ(thrown_by([&] { Client({.config = pool.config(), .max_in_flight = 0}); }), Status::invalid);
  EXPECT_EQ(thrown_by([&] { Client({.config = pool.config(), .name = "a\tb"}); }), Status::invalid);

  Config config = load_config(pool.config());
  const PoolId id = config.credentials.pool;
  config.credentials = generate_credentials();
  config.credentials.pool = id;
  const std::string path = pool.config() + ".other";
  write_text(path, format_config(config));
  EXPECT_EQ(thrown_by([&] { Client({.config = path}); }), Status::denied);
}

TEST_F(Calls, ABatchLargerThanItsWindowKeepsEachPagesOrder) {
  std::vector<Page> pages(kPages);
  std::vector<Request> batch;
  for (uint64_t index = 0; index < kPages; ++index) {
    pages[index] = page_of_words(index);
    batch.push_back(Request::write(region, index / 4, pages[index]));
  }
  ASSERT_TRUE(client.run(batch));
  for (uint64_t index = 0; index < kPages; ++index) {
    EXPECT_EQ(batch[index].version, index % 4 + 1);
    batch[index] = Request::read(region, index / 4, pages[index]);
  }
  batch.push_back(Request::read(region, kPages, buffer));
  EXPECT_FALSE(client.run(batch));
  for (uint64_t index = 0; index < kPages; ++index) EXPECT_EQ(pages[index], page_of_words(index | 3U));
}

TEST_F(Calls, ABatchThatTakesSeveralTurnsToStartKeepsEachPagesOrder) {
  constexpr uint64_t kCount = 80 * kPages;
  Client wide({.config = pool.config(), .timeout = 60s, .max_in_flight = kCount});
  wide.open_region("table");
  for (const uint64_t earlier : {uint64_t{0}, kCount / kPages}) {
    std::vector<Request> batch;
    batch.reserve(kCount);
    for (uint64_t index = 0; index < kCount; ++index)
      batch.push_back(Request::fetch_add(region, index % kPages, 0, 1));
    if (earlier == 0) {
      ASSERT_TRUE(wide.run(batch));
    } else {
      ASSERT_EQ(wide.submit(batch, {}), kCount);
      wide.flush();
    }
    for (uint64_t index = 0; index < kCount; ++index) {
      ASSERT_EQ(batch[index].status, Status::ok);
      ASSERT_EQ(batch[index].previous, earlier + index / kPages);
    }
  }
}

TEST_F(Calls, AWriteInDoubtLandsOnceHoweverOftenItIsRun) {
  const std::string primary = pool.json({"locate", "table", "0"}).at("primary");
  ASSERT_TRUE(client.fetch_add(region, 0, 0, 1).ok());
  pool.signal(primary, SIGSTOP);
  Request add = Request::fetch_add(region, 0, 0, 1);
  add.timeout = 50ms;
  uint64_t landed = 1;
  while (client.run(add) == Status::ok)
    ASSERT_LT(++landed, 10'000);  // A signal takes a moment to stop every thread.
  EXPECT_EQ(add.status, Status::in_doubt);
  client.run(add);
  pool.signal(primary, SIGCONT);
  add.timeout = {};
  while (add.resolvable()) client.run(add);
  EXPECT_EQ(add.status, Status::ok);
  EXPECT_EQ(add.previous, landed);
  EXPECT_EQ(client.fetch_add(region, 0, 0, 0).previous, landed + 1);
}

}  // namespace
}  // namespace pagepool
