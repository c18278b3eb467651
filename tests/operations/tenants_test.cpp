// Two teams on one pool of real processes, directly and through one agent.
#include <numeric>

#include "pagepool/hash_table.hpp"
#include "runtime/config.h"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Teams : public testing::TestWithParam<bool> {
 protected:
  using Page = std::array<std::byte, kPageSize>;

  void SetUp() override {
    for (const char* name : {"plants", "human"})
      pool.json({"tenant", "add", name, "--quota", "16MiB", "--out", file(name)});
    write_text(file("default"), format_config(load_config(pool.config()).limited_to(Role::kClient)));
    if (!GetParam()) return;
    agent.emplace(
        pagepool_command({"agent", "--config", file("default"), "--tenant", file("plants"), "--tenant",
                          file("human"), "--state-dir", pool.dir(), "--cache", "48MiB"}));
    ASSERT_TRUE(eventually([&] { return pool.json({"hosts"}).at("hosts").size() == 3; })) << agent->err();
  }

  [[nodiscard]] std::string file(const std::string& tenant) const { return pool.dir() / (tenant + ".toml"); }
  [[nodiscard]] Options as(const std::string& tenant) const {
    return {.config = file(tenant), .name = "task", .timeout = 30s};
  }
  [[nodiscard]] Finished run_as(const std::string& tenant, Words words) const {
    words.insert(words.end(), {"--config", file(tenant)});
    return run_pagepool(words);
  }
  [[nodiscard]] nlohmann::json listing_of(const Client& client) const {
    const nlohmann::json listed = pool.json({"hosts"});
    for (const auto& host : listed.at("hosts")) {
      if (host.at("id") == client.id()) return host;
    }
    return nullptr;
  }
  static Page page_of_bytes(int byte) {
    Page page;
    page.fill(static_cast<std::byte>(byte));
    return page;
  }
  static Status status_of(const std::function<void()>& call) {
    try {
      call();
      return Status::ok;
    } catch (const Error& error) {
      return error.status();
    }
  }

  LocalPool pool{{"--servers", "3", "--memory", "128MiB", "--directories", "1"}};
  std::optional<Child> agent;
  Page got{};
};

INSTANTIATE_TEST_SUITE_P(Linked, Teams, testing::Bool(),
                         [](const auto& each) { return each.param ? "ThroughAnAgent" : "Directly"; });

TEST_P(Teams, NoneReachesWhatIsAnothers) {
  Client plants(as("plants"));
  EXPECT_EQ(listing_of(plants).at("tenant"), "plants");
  EXPECT_EQ(listing_of(plants).contains("agent"), GetParam());
  const Region region = plants.create_region("data", 8);
  ASSERT_EQ(plants.write(region, 0, page_of_bytes(1)).status, Status::ok);

  for (const char* name : {"human", "default"}) {
    Client other(as(name));
    EXPECT_EQ(listing_of(other).contains("agent"), GetParam());
    EXPECT_THAT(other.list_regions(), IsEmpty());
    EXPECT_EQ(status_of([&] { other.open_region("plants::data"); }), Status::no_region);
    EXPECT_EQ(other.read(region, 0, got).status, Status::no_region);
    EXPECT_EQ(status_of([&] { other.drop({region.id, region.pages, "plants::data"}); }), Status::no_region);
    other.take_over_name();
    const Region own = other.create_region("data", 8);
    EXPECT_EQ(other.write(own, 0, page_of_bytes(2)).status, Status::ok);
    EXPECT_EQ(status_of([&] { other.drop(region); }), Status::no_region);
    EXPECT_EQ(run_as(name, {"region", "drop", "data", "--yes"}).code, 0);
    EXPECT_THAT(run_as(name, {"fence", "task"}), FailsWith(4, "operator key"));
    EXPECT_THAT(run_as(name, {"tenant", "change", "human", "--quota", "1TB"}), FailsWith(4, "operator key"));
  }
  ASSERT_EQ(plants.read(region, 0, got).status, Status::ok);
  EXPECT_EQ(got, page_of_bytes(1));
}

TEST_P(Teams, AReaderOfASharedRegionCannotWriteAndIsStoppedByTheServers) {
  Client plants(as("plants"));
  Client human(as("human"));
  const Region region = plants.create_region("genome", 8);
  ASSERT_EQ(plants.write(region, 0, page_of_bytes(1)).status, Status::ok);
  EXPECT_THAT(run_as("plants", {"region", "share", "genome", "human"}).out, HasSubstr("plants::genome"));
  EXPECT_THAT(run_as("plants", {"df"}).out, HasSubstr("genome is shared with human"));

  const Region shared = human.open_region("plants::genome");
  const Request write = human.write(shared, 0, page_of_bytes(2));
  EXPECT_EQ(write.status, Status::denied);
  EXPECT_THAT(human.explain(write), HasSubstr("only for reading"));
  EXPECT_EQ(human.fetch_add(shared, 0, 0, 1).status, Status::denied);
  EXPECT_THAT(run_as("human", {"region", "drop", "plants::genome", "--yes"}),
              FailsWith(4, "can only be read"));
  ASSERT_EQ(human.read(shared, 0, got).status, Status::ok);
  EXPECT_EQ(got, page_of_bytes(1));

  // The reader still has the layout, so only the servers can refuse it.
  plants.unshare(region, "human");
  EXPECT_TRUE(eventually([&] { return human.read(shared, 0, got).status == Status::no_region; }));
  EXPECT_EQ(plants.read(region, 0, got).status, Status::ok);
}

TEST_P(Teams, ACachedRegionIsNoLongerReadOnceItIsUnshared) {
  Client plants(as("plants"));
  Client human(as("human"));
  const Region region = plants.create_region("genome", 8);
  ASSERT_EQ(plants.write(region, 0, page_of_bytes(1)).status, Status::ok);
  plants.seal(region);
  plants.share(region, "human");
  const Region shared = human.open_region("plants::genome");
  for (int read = 0; read < 1000; ++read) ASSERT_EQ(human.read(shared, 0, got).status, Status::ok);
  plants.unshare(region, "human");
  EXPECT_TRUE(eventually([&] { return human.read(shared, 0, got).status == Status::no_region; }));
}

TEST_P(Teams, ASealedHashTableIsReadThroughItsShare) {
  std::vector<uint64_t> keys(1000);
  std::iota(keys.begin(), keys.end(), 1);
  const HashTable table = HashTable::create("counts", "reads", {.writers = 1}, as("plants"));
  {
    HashTable::Writer writer = table.writer(0);
    writer.add(keys, 1);
    writer.finish();
  }
  table.seal();
  ASSERT_EQ(run_as("plants", {"region", "share", "counts", "human"}).code, 0);
  std::vector<uint64_t> counts(keys.size());
  HashTable::open("plants::counts", "reads", as("human")).look_up(keys, counts);
  EXPECT_THAT(counts, testing::Each(1));
}

TEST_P(Teams, AQuotaGivesAClearErrorAndLosesNothing) {
  Client plants(as("plants"));
  const Region region = plants.create_region("data", 3072);
  ASSERT_EQ(plants.write(region, 0, page_of_bytes(1)).status, Status::ok);
  EXPECT_THAT(run_as("plants", {"region", "create", "more", "--size", "5MiB"}),
              FailsWith(1, "over its quota"));
  EXPECT_EQ(status_of([&] { plants.grow(region, 4097); }), Status::no_space);
  const auto space = nlohmann::json::parse(run_as("plants", {"df", "--json"}).out);
  EXPECT_EQ(space.at("used_pages"), 3072);
  EXPECT_EQ(space.at("available_pages"), 1024);
  EXPECT_EQ(run_as("human", {"region", "create", "more", "--size", "16MiB"}).code, 0);

  pool.json({"tenant", "change", "plants", "--quota", "0"});
  ASSERT_EQ(plants.read(region, 0, got).status, Status::ok);
  EXPECT_EQ(got, page_of_bytes(1));
  EXPECT_EQ(plants.write(region, 1, got).status, Status::ok);
  pool.json({"tenant", "change", "plants", "--quota", "none"});
  EXPECT_EQ(plants.grow(region, 4097).pages, 4097);
}

TEST_P(Teams, AReplacedKeyIsRefusedAndItsClientsAreFenced) {
  Client plants(as("plants"));
  Client human(as("human"));
  const Region region = plants.create_region("data", 8);
  const Region theirs = human.create_region("data", 8);
  ASSERT_EQ(plants.write(region, 0, page_of_bytes(1)).status, Status::ok);
  pool.json({"tenant", "rekey", "plants", "--out", file("next")});
  Request write = Request::write(region, 0, got);
  write.timeout = 1s;
  EXPECT_NE(plants.run(write), Status::ok);
  EXPECT_THAT(run_as("plants", {"region", "list"}), FailsWith(4, "has been replaced"));
  EXPECT_EQ(human.write(theirs, 0, got).status, Status::ok);

  Client next(as("next"));
  ASSERT_EQ(next.read(next.open_region("data"), 0, got).status, Status::ok);
  EXPECT_EQ(got, page_of_bytes(1));
  EXPECT_THAT(pool.run({"tenant", "remove", "plants"}), FailsWith(1, "still has regions"));
  next.drop_region("data");
  pool.json({"tenant", "remove", "plants"});
  EXPECT_THAT(run_as("next", {"df"}), FailsWith(4, "has been removed"));
}

TEST_P(Teams, OwnersOutlastARestartedDirectoryAndGoWithPagesThatMove) {
  Client plants(as("plants"));
  Client human(as("human"));
  const Region region = plants.create_region("data", 64);
  for (uint64_t page = 0; page < region.pages; ++page)
    ASSERT_EQ(plants.write(region, page, page_of_bytes(1)).status, Status::ok);
  plants.share(region, "human");
  const Region shared = human.open_region("plants::data");
  pool.signal("d0", SIGTERM);
  ASSERT_TRUE(exits(pool, "d0"));
  pool.restart("d0");
  pool.json({"replace", "s0", pool.add_server(), "--wait"});
  for (uint64_t page = 0; page < region.pages; ++page) {
    ASSERT_EQ(human.write(shared, page, page_of_bytes(2)).status, Status::denied);
    ASSERT_EQ(human.read(shared, page, got).status, Status::ok);
    ASSERT_EQ(got, page_of_bytes(1));
    ASSERT_EQ(plants.write(region, page, got).status, Status::ok);
  }
}

TEST(TenantCommands, NameWhatIsWrongAndChangeNothing) {
  const LocalPool pool({"--servers", "2", "--memory", "128MiB", "--directories", "1"});
  const std::string out = pool.dir() / "plants.toml";
  const std::string other = pool.dir() / "other.toml";
  pool.json({"tenant", "add", "plants", "--quota", "1MiB", "--out", out});
  const auto before =
      std::tuple(pool.json({"tenant", "list"}), file_contents(out), file_contents(pool.config()));
  const std::vector<std::tuple<Words, int, std::string>> cases{
      {{"tenant", "add", "plants", "--quota", "1MiB", "--out", out}, 1, "already"},
      {{"tenant", "add", "a::b", "--quota", "1MiB", "--out", other}, 2, "name"},
      {{"tenant", "add", "human", "--quota", "much", "--out", other}, 2, "much"},
      {{"tenant", "add", "human", "--quota", "1MiB", "--out", pool.config()}, 1, "exists"},
      {{"tenant", "rekey", "plants", "--out", pool.dir() / "missing" / "file"}, 2, "cannot write"},
      {{"tenant", "rekey", "default", "--out", other}, 2, "pagepool keys"},
      {{"tenant", "change", "human", "--quota", "1MiB"}, 2, "no tenant named human"},
      {{"tenant", "remove", "default"}, 2, "cannot be removed"}};
  for (const auto& [words, code, cause] : cases)
    EXPECT_THAT(pool.run(words), FailsWith(code, cause)) << testing::PrintToString(words);
  EXPECT_EQ(std::tuple(pool.json({"tenant", "list"}), file_contents(out), file_contents(pool.config())),
            before);
  EXPECT_FALSE(std::filesystem::exists(other));

  pool.json({"tenant", "file", "plants", "--out", other});
  EXPECT_EQ(file_contents(other), file_contents(out));
  Config edited = load_config(out);
  ++edited.credentials.tenant_key.serial;
  write_text(other, format_config(edited));
  EXPECT_THAT(run_pagepool({"df", "--config", other}), FailsWith(4, "the tenant's key is wrong"));
}

}  // namespace
}  // namespace pagepool
