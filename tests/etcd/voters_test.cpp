// `pagepool directories`, on real etcd members.
#include "service/etcd/voters.h"

#include <gmock/gmock.h>

#include "service/etcd/alarms.h"
#include "tests/etcd/etcd_trio.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

class Voters : public EtcdTrio {
 protected:
  Finished directories(const std::string& verb, const Words& more) {
    Words words = pagepool_command({"directories", verb, "--dir", folder()});
    words.insert(words.end(), more.begin(), more.end());
    return Child(words).wait();
  }
  /// It is refused while a member is slow to answer.
  bool succeeds(const std::string& verb, const Words& more) {
    return eventually([&] { return directories(verb, more).code == 0; });
  }
  [[nodiscard]] static bool health_says(const EtcdCluster& file, const std::string& words) {
    return eventually([&] {
      return health_of(file, file.members[0], all_pool_keys()).wrong_voters.find(words) != std::string::npos;
    });
  }
  size_t in_file() { return load_config(folder() / "pool.toml").directories.size(); }
  [[nodiscard]] static bool logs(const Child& member, const std::string& words) {
    return eventually([&] { return member.err().find(words) != std::string::npos; });
  }
  /// Starts member 2 by the present file. Returns once it has given up its vote and been added as a learner,
  /// which has no name until release_learner().
  void hold_learner(std::optional<Child>& member) {
    write_text(folder() / "etcd", R"(#!/bin/sh
case "$*" in *state=existing*) : >"$0.held"; while [ -e "$0.held" ]; do sleep 0.02; done; esac
PATH=${PATH#*:} exec etcd "$@"
)",
               0700);
    member.emplace(with_etcd_in(folder(), 2));
    ASSERT_TRUE(eventually([&] { return exists(folder() / "etcd.held"); })) << member->err();
  }
  void release_learner() {
    for (const char* file : {"etcd", "etcd.held"}) remove(folder() / file);
  }
};

TEST_F(Voters, ThreeBecomeOneThatRestartsAloneAndThenTwo) {
  put("key", "kept");
  kill(2);
  ASSERT_TRUE(succeeds("remove", {"d1", "d2"}));
  EXPECT_EQ(in_file(), 1);
  kill(1);
  kill(0);
  start(0);
  ASSERT_TRUE(eventually([&] { return gateway(0).has_quorum(); }));

  PortReservation ports(kDirectoryPorts);
  const std::string address = "localhost:" + std::to_string(ports.take(kDirectoryPorts));
  ASSERT_TRUE(succeeds("add", {"--directory", address, "--etcd-data", folder() / "new"}));
  EXPECT_THAT(directories("add", {"--directory", "127.0.0.2:7100"}).err, HasSubstr("has not joined yet"));
  Words start_added = start_command(1);
  std::ranges::replace(start_added, std::string("d1"), std::string("d3"));
  const Child added(start_added);
  const EtcdCluster two(load_config(folder() / "pool.toml"), [](std::string_view /*line*/) {});
  ASSERT_EQ(two.members.size(), 2);
  EXPECT_TRUE(eventually([&] {
    const auto reply = EtcdMembers(two, 1s)[1].post("/v3/kv/range", {{"key", to_base64("key")}});
    return reply && reply->contains("kvs");
  })) << added.err();
}

TEST_F(Voters, OneThatIsRemovedCannotJoinAgainWithItsOldFile) {
  const std::string old_file = read_text(folder() / "pool.toml");
  ASSERT_TRUE(succeeds("remove", {"d2"}));
  write_text(folder() / "pool.toml", old_file);
  kill(2);
  start(2);
  EXPECT_TRUE(says(2, "d2 has been removed from the pool"));
  EXPECT_THAT(member_names(cluster()), UnorderedElementsAre("d0", "d1"));
  EXPECT_TRUE(health_says(cluster(), "d2 has been removed"));
}

TEST_F(Voters, OneThatIsRemovedStaysOutAfterAnotherIsAdded) {
  const std::string old_file = read_text(folder() / "pool.toml");
  kill(2);
  ASSERT_TRUE(succeeds("remove", {"d2"}));
  ASSERT_TRUE(succeeds("add", {"--directory", "127.0.0.2:7100"}));
  write_text(folder() / "pool.toml", old_file);
  start(2);
  EXPECT_TRUE(says(2, "d2 has been removed from the pool"));
}

TEST_F(Voters, OneThatIsRemovedAsItRejoinsGetsNoVote) {
  kill(2);
  std::optional<Child> member;
  ASSERT_NO_FATAL_FAILURE(hold_learner(member));
  ASSERT_TRUE(succeeds("remove", {"d2"}));
  release_learner();
  EXPECT_TRUE(logs(*member, "d2 has been removed from the pool")) << member->err();
  EXPECT_THAT(member_names(cluster()), UnorderedElementsAre("d0", "d1"));
}

TEST_F(Voters, OneWhoseNameHasPassedOnStaysOutEvenWhileItsSuccessorRejoins) {
  kill(2);
  const std::string old_file = read_text(folder() / "pool.toml");
  Config config = load_config(folder() / "pool.toml");
  PortReservation ports(2);
  config.directories[2].etcd_client.port = ports.take(1);
  config.directories[2].etcd_peer.port = ports.take(1);
  config.directories[2].etcd_data = folder() / "new";
  write_text(folder() / "pool.toml", format_config(config));
  std::optional<Child> successor;
  ASSERT_NO_FATAL_FAILURE(hold_learner(successor));

  write_text(folder() / "pool.toml", old_file);
  start(2);
  ASSERT_TRUE(says(2, "d2 has been replaced"));
  release_learner();
  ASSERT_TRUE(logs(*successor, "starting etcd")) << successor->err();
  kill(2);
  start(2);
  EXPECT_TRUE(says(2, "d2 has been replaced"));
}

TEST_F(Voters, NoneIsRemovedWhileOneThatStaysIsDown) {
  kill(1);
  EXPECT_THAT(directories("remove", {"d2"}).err, HasSubstr("Nothing has changed"));
  EXPECT_THAT(directories("remove", {"d7"}).err, HasSubstr("no directory is named 'd7'"));
  EXPECT_THAT(directories("remove", {"d0", "d1", "d2"}).err, HasSubstr("needs a directory"));
  EXPECT_EQ(member_names(cluster()).size(), 3);
  EXPECT_EQ(in_file(), 3);
}

TEST_F(Voters, OneThatIsOnlyTakenOutOfTheFileIsNamedByTheHealthCheckAndTheGuard) {
  Config config = load_config(folder() / "pool.toml");
  config.directories.pop_back();
  write_text(folder() / "pool.toml", format_config(config));
  kill(2);
  EXPECT_TRUE(health_says(EtcdCluster(config, [](std::string_view /*line*/) {}), "d2 has a vote"));
  kill(0);
  start(0);
  EXPECT_TRUE(says(0, "d2 has a vote"));
}

}  // namespace
}  // namespace pagepool
