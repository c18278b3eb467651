#include "runtime/config.h"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

size_t times_logged(const LocalPool& pool, const std::string& process, const std::string& words) {
  const std::string log = pool.log(process);
  size_t count = 0;
  for (size_t at = 0; (at = log.find(words, at + 1)) != std::string::npos;) ++count;
  return count;
}

void reload(const LocalPool& pool, const Words& servers) {
  for (const std::string& server : servers) {
    const size_t before = times_logged(pool, server, "read its keys again");
    pool.signal(server, SIGHUP);
    ASSERT_TRUE(eventually([&] { return times_logged(pool, server, "read its keys again") > before; }));
  }
}

void restart_directory_machines(const LocalPool& pool) {
  for (const std::string number : {"0", "1", "2"}) {
    for (const std::string& process : {"d" + number, "etcd" + number}) {
      pool.signal(process, SIGTERM);
      ASSERT_TRUE(exits(pool, process));
    }
    pool.restart("etcd" + number);
    pool.restart("d" + number);
    for (const char* directory : {"d0", "d1", "d2"})
      ASSERT_TRUE(eventually([&] { return fetch(pool, directory, "/health/etcd").code == 0; }));
  }
}

/// Takes one step of a rotation, and gives its file to the daemons as the manual says.
void take_step(const LocalPool& pool, const std::string& step, const Words& servers = {"s0", "s1", "s2"}) {
  pool.json({"keys", step, "--dir", pool.dir()});
  reload(pool, servers);
  restart_directory_machines(pool);
}

TEST(Keys, ServersThatMissARotationHoldUpItsEndAndCanStillFollowIt) {
  const LocalPool pool({"--servers", "3"});
  pool.json({"bench", "--region", "data", "--size", "8MiB", "--fill-only"});
  take_step(pool, "add", {"s0"});
  take_step(pool, "switch", {"s0"});
  ASSERT_TRUE(eventually([&] { return pool.status().at("servers_with_old_keys").size() == 2; }));
  EXPECT_EQ(pool.run({"status", "--check"}).code, 1);
  EXPECT_THAT(pool.run({"keys", "finish", "--dir", pool.dir()}),
              FailsWith(1, "the new keys have not been loaded on"));

  pool.json({"keys", "finish", "--force", "--dir", pool.dir()});
  restart_directory_machines(pool);
  ASSERT_TRUE(eventually([&] { return pool.run({"status"}).code == 0; }));
  reload(pool, {"s0", "s1", "s2"});
  EXPECT_TRUE(eventually([&] { return pool.run({"status", "--check"}).code == 0; }));
  EXPECT_EQ(pool.run({"get", "data", pool.dir() / "data"}).code, 0);
}

void restart_directory(const LocalPool& pool, const std::string& name) {
  pool.signal(name, SIGTERM);
  ASSERT_TRUE(exits(pool, name));
  pool.restart(name);
}

/// Waits until a check names just these beside the leader.
bool check_comes_to_name(const LocalPool& pool, const Words& names) {
  return eventually([&] {
    const Finished check = pool.run({"status", "--check", "--json"});
    const auto status = nlohmann::json::parse(check.out);
    Words named;
    for (const char* kind : {"servers_with_old_keys", "directories_with_old_keys"})
      std::ranges::copy(status.value(kind, Words{}), std::back_inserter(named));
    if (!status.value("agents_with_old_keys", Words{}).empty()) named.emplace_back("agent");
    if (status.value("file_has_other_keys", false)) named.emplace_back("file");
    return named == names && check.code == (names.empty() ? 0 : 1);
  });
}

TEST(Keys, WhoeverStillAcceptsAWithdrawnOneIsNamedAndDoesNotLead) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  const auto keys = [&](Words words) {
    words.insert(words.begin(), "keys");
    words.insert(words.end(), {"--dir", pool.dir()});
    return pool.run(words);
  };
  std::optional<Child> agent;
  const auto start_agent = [&] {
    agent.emplace(pool.command({"agent", "--state-dir", pool.dir()}));
    ASSERT_TRUE(eventually([&] { return agent->err().find("joined the pool") != std::string::npos; }));
  };
  start_agent();
  ASSERT_EQ(keys({"add", "--key", "host"}).code, 0);
  EXPECT_TRUE(check_comes_to_name(pool, {"file"}));
  reload(pool, {"s0"});
  restart_directory(pool, "d2");
  ASSERT_EQ(keys({"switch"}).code, 0);
  pool.signal("d2", SIGSTOP);
  reload(pool, {"s1"});
  for (const char* name : {"d0", "d1"}) restart_directory(pool, name);
  ASSERT_TRUE(eventually([&] { return pool.run({"status", "--json"}).code == 0; }));
  pool.signal("d2", SIGCONT);
  // Those that have missed only the switch accept the same keys as the others, but use the old one.
  EXPECT_TRUE(eventually([&] {
    const auto status = nlohmann::json::parse(pool.run({"status", "--check", "--json"}).out);
    const bool stale_one_leads = status.value("leader", "") == "d2";
    return status.value("servers_with_old_keys", Words{}) == Words{stale_one_leads ? "s1" : "s0"} &&
           status.value("directories_with_old_keys", Words{}) ==
               (stale_one_leads ? Words{"d0", "d1"} : Words{"d2"});
  }));
  reload(pool, {"s0"});
  restart_directory(pool, "d2");
  ASSERT_TRUE(check_comes_to_name(pool, {"agent"}));
  EXPECT_THAT(keys({"finish"}), FailsWith(1, ":agent:"));
  start_agent();
  pool.signal("d2", SIGTERM);
  ASSERT_TRUE(exits(pool, "d2"));
  EXPECT_THAT(keys({"finish"}), FailsWith(1, "no word from d2"));
  pool.restart("d2");
  ASSERT_EQ(keys({"finish"}).code, 0);

  // With d2 held still, one of the others leads without the old key.
  pool.signal("d2", SIGSTOP);
  reload(pool, {"s1"});
  for (const char* name : {"d0", "d1"}) restart_directory(pool, name);
  ASSERT_TRUE(eventually([&] { return pool.run({"status", "--json"}).code == 0; }));
  pool.signal("d2", SIGCONT);
  EXPECT_TRUE(check_comes_to_name(pool, {"s0", "d2", "agent"}));
  EXPECT_TRUE(logs(pool, "d2", "not leading with a key that the pool has withdrawn"));

  reload(pool, {"s0"});
  restart_directory(pool, "d2");
  start_agent();
  EXPECT_TRUE(check_comes_to_name(pool, {}));
}

TEST(Keys, AreAllReplacedWithNoFailedAccess) {
  BusyPool pool(3);
  const std::string old_file = pool.dir() / "old.toml";
  write_text(old_file, file_contents(pool.config()));
  const Config old_config = load_config(old_file);
  const Keys& old_keys = old_config.credentials.keys;
  take_step(pool, "add");
  take_step(pool, "switch");
  EXPECT_EQ(run_pagepool({"--config", old_file, "get", "still", pool.dir() / "by_old_key"}).code, 0);
  pool.restart_load();
  take_step(pool, "finish");

  const Credentials now = load_config(pool.config()).credentials;
  for (const Role role : kRoles) EXPECT_NE(now.key(role), old_keys.at(raw(role)));
  EXPECT_EQ(now.spare_keys, Keys{});
  EXPECT_EQ(run_pagepool({"--config", old_file, "region", "list"}).code, 4);
  EXPECT_EQ(run_pagepool({"--config", old_file, "status"}).code, 4);
  // A new server has only the new keys, and the load that began a step earlier follows pages there.
  pool.json({"replace", "s0", pool.add_server(), "--wait"});
  EXPECT_EQ(pool.status().at("evictions"), 0);
}

TEST(Keys, AServerKeepsItsOwnIfTheFileWouldCutItOff) {
  const LocalPool pool;
  const std::string good = file_contents(pool.config());
  for (const char* step : {"add", "switch"}) pool.json({"keys", step, "--dir", pool.dir()});
  EXPECT_THAT(pool.run({"keys", "finish", "--dir", pool.dir()}),
              FailsWith(1, "directory lacks the new keys"));
  pool.json({"keys", "finish", "--force", "--dir", pool.dir()});
  pool.signal("s0", SIGHUP);
  EXPECT_TRUE(logs(pool, "s0", "a step of the rotation was skipped"));
  write_text(pool.config(), good.substr(0, 40));
  pool.signal("s1", SIGHUP);
  EXPECT_TRUE(logs(pool, "s1", "keeps its keys"));
  write_text(pool.config(), good);
  EXPECT_EQ(pool.run({"bench", "--region", "trial", "--size", "8MiB", "--fill-only"}).code, 0);
}

TEST(Keys, StepsGoInOrderAndEachFileKeepsToItsRoles) {
  const TemporaryFolder folder;
  const auto keys = [&](Words words) {
    words.insert(words.begin(), "keys");
    words.insert(words.end(), {"--dir", folder.path()});
    return run_pagepool(words);
  };
  ASSERT_EQ(run_pagepool({"init", "--dir", folder.path(), "--directory", "127.0.0.1:7100"}).code, 0);
  const Credentials before = load_config(folder / "pool.toml").credentials;
  EXPECT_THAT(keys({"switch"}), FailsWith(2, "keys add"));
  EXPECT_THAT(keys({"add", "--key", "client"}), FailsWith(2, "not host, operator or server"));
  ASSERT_EQ(keys({"add", "--key", "operator"}).code, 0);
  EXPECT_THAT(keys({"add"}), FailsWith(2, "under way"));
  EXPECT_THAT(keys({"finish"}), FailsWith(2, "keys switch"));
  ASSERT_EQ(keys({"switch"}).code, 0);
  EXPECT_THAT(keys({"switch"}), FailsWith(2, "already"));
  const Credentials host = load_config(folder / "host.toml").credentials;
  EXPECT_EQ(host.keys, (Keys{before.key(Role::kClient)}));
  EXPECT_EQ(host.spare_keys, Keys{});
  EXPECT_EQ(load_config(folder / "operator.toml").credentials.spare_key(Role::kOperator),
            before.key(Role::kOperator));
}

}  // namespace
}  // namespace pagepool
