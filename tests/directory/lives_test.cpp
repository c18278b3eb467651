// What a directory does with clients, servers and operators that know another history than its own.
#include <gmock/gmock.h>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class Lives : public Stage {
 protected:
  void SetUp() override { start(3); }

  /// Ends every process, and starts a pool on what `contents` leaves in etcd.
  void start_again(const MemoryStore& contents) {
    for (FakeProcess& process : processes) process.running = false;
    for (FakeShard& shard : shards) shard.state = FakeShard::State::kKilled;
    etcd = contents;
    add_directory();
    for (const char* name : {"s0", "s1", "s2"}) add_server(name);
    run_for(3s);
    if (table().pages() == 0) return;
    for (const char* name : {"s0", "s1", "s2"}) admin({{"command", "declare_dead"}, {"server", name}});
    run_for(3s);
  }

  Enrolled enrol(const Enrol& request) {
    return ask<Enrolled>(leader().connect(Role::kClient, now), request);
  }

  template <typename Message>
  std::string refusal_of(Role role, const Message& message) {
    const LinkId link = leader().connect(role, now);
    const auto disowned = ask<Disowned>(link, message);
    EXPECT_FALSE(leader().network.is_open(link));
    return disowned.reason;
  }
};

TEST_F(Lives, ALifeOutlastsItsLeaders) {
  const Enrolled first = enrol({"a", 7});
  kill_leader();
  const Enrolled again = enrol({"a", 7, first.client, first.at});
  EXPECT_NE(again.at.position.term, first.at.position.term);
  EXPECT_EQ(again.at.life, first.at.life);
  EXPECT_NE(again.at.life, LifeId{});
}

TEST_F(Lives, AnOldClientIsToldThatThePoolWasMadeAgain) {
  const Enrolled old = enrol({"a", 7});
  start_again({});
  EXPECT_THAT(refusal_of(Role::kClient, Enrol{"a", 7, old.client, old.at}), HasSubstr("made again"));
  EXPECT_TRUE(table().clients().empty());
}

TEST_F(Lives, AClientThatKnowsMoreThanARestoredEtcdIsToldSo) {
  const Enrolled client = enrol({"a", 7});
  const MemoryStore copy = etcd;
  const Bookmark seen{client.at.life, create("r", 64).position};
  start_again(copy);
  EXPECT_THAT(refusal_of(Role::kClient, Enrol{"a", 7, client.client, seen}), HasSubstr("restored"));
  EXPECT_FALSE(leader().directory.halted());
}

TEST_F(Lives, SoIsANewThreadOfAnAgentWhoseOtherThreadsKnowMore) {
  const Enrolled first = enrol({"a", 7});
  const MemoryStore copy = etcd;
  const Bookmark seen{first.at.life, create("r", 64).position};
  start_again(copy);
  EXPECT_THAT(refusal_of(Role::kClient, Enrol{.name = "b", .nonce = 8, .seen_by_others = seen}),
              HasSubstr("restored"));
  EXPECT_NE(enrol({.name = "c", .nonce = 9, .seen_by_others = first.at}).client, ClientId{});
}

TEST_F(Lives, AnOldCommandDoesNothingToTheNewPool) {
  const Bookmark seen =
      ask<AdminReply>(leader().connect(Role::kOperator, now), AdminCall{R"({"command": "status"})"}).at;
  start_again({});
  EXPECT_THAT(refusal_of(Role::kOperator, AdminCall{R"({"command": "drain", "server": "s0"})", seen}),
              HasSubstr("made again"));
  EXPECT_FALSE(server("s0").is_draining());
}

TEST_F(Lives, AnOldServerNeitherJoinsNorHaltsAPoolThatHasBegun) {
  const Join old = shard("s0").join;
  start_again({});
  EXPECT_THAT(refusal_of(Role::kServer, old), HasSubstr("made again"));
  EXPECT_EQ(create("r", 64).status, Status::ok);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Lives, ButItsMemoryHaltsOneThatHasNeverHadARegion) {
  Join heir = shard("s0").join;
  heir.retained_copies = {std::exchange(heir.shard, kNoShard)};
  heir.inherits = true;
  start_again({});
  EXPECT_THAT(refusal_of(Role::kServer, heir), HasSubstr("made again")) << "it has no page";
  heir.holds_pages = true;
  const FakeProcess& founder = leader();
  deliver(leader().directory, leader().connect(Role::kServer, now), heir, now);
  run_for(100ms);
  EXPECT_THAT(founder.directory.halted().value_or(""), HasSubstr("s0 has seen"));
}

TEST_F(Lives, ARegionsIdIsNotUsedAgainByAnotherHistory) {
  std::set<uint32_t> ids{create("first", 8).regions.at(0).id};
  const MemoryStore copy = etcd;
  ids.insert(create("r", 8).regions.at(0).id);
  for (const MemoryStore& contents : {copy, MemoryStore{}}) {
    start_again(contents);
    EXPECT_TRUE(ids.insert(create("r", 8).regions.at(0).id).second);
  }
}

TEST_F(Lives, ARegionKeepsItsIssuerAndAnotherHistoryHasAnother) {
  const auto call = [&](const RegionCall& request) {
    return ask<RegionReply>(leader().connect(Role::kOperator, now), request);
  };
  const MemoryStore copy = etcd;
  const std::vector<uint64_t> old = create("r", 8).issuers;
  kill_leader();
  EXPECT_EQ(call({1, RegionVerb::kList}).issuers, old);

  start_again(copy);
  const RegionReply made = create("r", 8);
  RegionCall drop{.tag = 1, .verb = RegionVerb::kDrop, .name = "r", .key = keys_of(made.regions.at(0)).first};
  drop.issuer = old.at(0);
  EXPECT_EQ(call(drop).status, Status::no_region);
  drop.issuer = made.issuers.at(0);
  EXPECT_EQ(call(drop).status, Status::ok);
}

TEST_F(Lives, ADeposedLeaderDisownsNobody) {
  FakeProcess& old = leader();
  const LinkId link = old.connect(Role::kClient, now);
  const Instant paused_at = now;
  kill_leader();
  const Enrolled client = enrol({"a", 7});
  deliver(old.directory, link, Enrol{"a", 7, client.client, client.at}, paused_at);
  ASSERT_EQ(old.network.noted("peer_disowned"), 1);
  old.running = true;
  run_for(1s);
  EXPECT_TRUE(old.network.take<Disowned>(link).empty());
}

}  // namespace
}  // namespace pagepool
