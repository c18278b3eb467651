#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Clients : public Stage {
 protected:
  void SetUp() override {
    settings.host_retirement = 10s;
    start(3, {.overcommit = true});
  }

  LinkId enrol(const Enrol& request) {
    const LinkId link = leader().connect(Role::kClient, now);
    enrolled = ask<Enrolled>(link, request);
    return link;
  }
  template <typename Message>
  bool is_dropped_for(Role role, const Message& message) {
    const LinkId link = leader().connect(role, now);
    deliver(leader().directory, link, message, now);
    run_for(50ms);
    return !leader().network.is_open(link);
  }

  Enrolled enrolled;
};

TEST_F(Clients, EnrolsOnceAndHearsOfMembers) {
  enrol({"a", 7});
  const LinkId link = enrol({"a", 7});
  EXPECT_EQ(enrolled.client, ClientId{1});
  EXPECT_EQ(leader().network.take_one<Members>(link).members.size(), 3);
  add_server("new");
  run_for(50ms);
  const auto delta = leader().network.take_one<Members>(link);
  EXPECT_FALSE(delta.complete);
  EXPECT_EQ(delta.members.size(), 1);
  EXPECT_TRUE(is_dropped_for(Role::kClient, Enrol{"a", 8, ClientId{1}}));
}

TEST_F(Clients, ACreateAndADropGetTheirFirstOutcomeFromTheNextLeader) {
  const RegionCall make{1, RegionVerb::kCreate, "r", 100};
  ask<RegionReply>(enrol({"a", 7}), make);
  const RegionCall drop = drop_of("r", 2);
  kill_leader();
  const LinkId link = enrol({"a", 7, enrolled.client});
  EXPECT_FALSE(ask<RegionReply>(link, make).layout.empty());
  EXPECT_EQ(ask<RegionReply>(link, drop).status, Status::ok);
  EXPECT_EQ(create("r", 5).status, Status::ok);
  EXPECT_EQ(ask<RegionReply>(link, drop).status, Status::ok);
  EXPECT_EQ(ask<RegionReply>(link, RegionCall{3, RegionVerb::kCreate, "r", 100}).status, Status::exists);
  expect_views_agree();
}

TEST_F(Clients, TopGivesAJobsRateFromSoonAfterItStarts) {
  run_for(7s);
  const LinkId link = enrol({"young", 8});
  const Instant start = now;
  for (int report = 1; report <= 60; ++report) {
    run_for(start + report * 250ms - now);
    ask<Presence>(link, Presence{false, {250}});
    run_for(125ms);
    if (report < 4) continue;
    EXPECT_NEAR(admin({{"command", "top"}})["jobs"][0]["accesses_per_s"].get<double>(), 1000, 150) << report;
  }
}

TEST_F(Clients, OnlyASilentClientIsRetired) {
  enrol({"silent", 7});
  const LinkId link = enrol({"present", 8});
  for (int second = 0; second < 12; ++second) {
    ask<Presence>(link, Presence{true, {99, 0, 0, 0, 0, 0, 0, 2}});
    run_for(1s);
  }
  const Json clients = admin({{"command", "hosts"}})["hosts"];
  ASSERT_EQ(clients.size(), 1);
  EXPECT_EQ(clients[0]["state"], "expired");
  EXPECT_EQ(status()["p99"][0]["p99_us"], 4);
  enrol({"silent", 7, ClientId{1}});
  EXPECT_EQ(enrolled.client, ClientId{3}) << "its first id is retired";
}

TEST_F(Clients, TheirWaitsAreShownOnlyForWholeSeconds) {
  const LinkId quick = enrol({"quick", 7});
  const LinkId slow = enrol({"slow", 8});
  run_until([&] { return now.time_since_epoch() % 1s == 0s; });
  ask<Presence>(quick, Presence{true, {900}});
  EXPECT_EQ(status()["p99"], Json::array());
  ask<Presence>(slow, Presence{true, {0, 0, 0, 0, 0, 0, 0, 100}});
  run_for(1s);
  EXPECT_EQ(status()["p99"].back()["accesses"], 1000);
}

TEST_F(Clients, ASilentClientIsKeptWhileOneShardGivesItALease) {
  enrol({"working", 7});
  for (int second = 0; second < 30; ++second) {
    deliver(leader().directory, shard("s1").link, Report{.leased_clients = {ClientId{1}, ClientId{99}}}, now);
    run_for(1s);
  }
  EXPECT_EQ(table().clients().size(), 1);
  run_for(12s);
  EXPECT_TRUE(table().clients().empty());
}

TEST_F(Clients, AFenceWaitsForEveryServerOrItsEviction) {
  create("r", 100);
  enrol({"a", 7});
  set_state("s0", FakeShard::State::kPaused);
  EXPECT_EQ(admin({{"command", "fence"}, {"host", "a"}})["host"], 1);
  run_until([&] { return admin({{"command", "fence"}, {"host", 1}})["done"] == true; });
  EXPECT_EQ(evictions(), 1);
  EXPECT_GE(shard("s1").report.settled, table().totals().last_eviction);
}

TEST_F(Clients, AFenceWaitsUntilNoImageCouldForgetIt) {
  create("r", 100);
  enrol({"a", 7});
  shard("s0").unanchored = table().totals().index + 1;
  const Json fence{{"command", "fence"}, {"host", 1}};
  admin(fence);
  run_for(1s);
  EXPECT_EQ(admin(fence)["done"], false);
  shard("s0").unanchored = 0;
  run_until([&] { return admin(fence)["done"] == true; });
}

TEST_F(Clients, AFenceWaitsForAPairThatWasEvictedTogether) {
  add_server("s3");  // The directory must go on hearing half of the servers.
  run_for(1s);
  create("r", 100);
  enrol({"a", 7});
  for (const char* name : {"s0", "s1"}) set_state(name, FakeShard::State::kPaused);
  run_until([&] { return evictions() == 2; });
  const Json fence{{"command", "fence"}, {"host", 1}};
  admin(fence);
  run_for(1s);
  EXPECT_EQ(admin(fence)["done"], false);
  for (const char* name : {"s0", "s1"}) set_state(name, FakeShard::State::kRunning);
  run_until([&] { return admin(fence)["done"] == true; });
}

TEST_F(Clients, LayoutsWaitForSlowReaders) {
  create("r", 1ULL << 28U);
  std::vector<LinkId> links;
  for (uint64_t nonce = 0; nonce < 100; ++nonce) links.push_back(enrol({"a", nonce}));
  FakeNetwork& network = leader().network;
  for (const LinkId link : links) {
    network.link(link).backlog = 4 << 20;
    deliver(leader().directory, link, RegionCall{1, RegionVerb::kOpen, "r"}, now);
  }
  run_for(100ms);
  EXPECT_TRUE(network.take<RegionReply>(links.back()).empty());
  for (const LinkId link : links) network.link(link).backlog = 0;
  run_for(100ms);
  EXPECT_EQ(network.take_one<RegionReply>(links.back()).layout.size(), 1024);
}

TEST_F(Clients, EachKeyOpensOnlyItsOwnDoor) {
  const AdminCall drain{R"({"command": "drain", "server": "s0"})"};
  const Join join{{"new", "zone", 0, 1, {"new", 1}, 100}, 99};
  EXPECT_TRUE(is_dropped_for(Role::kClient, drain));
  EXPECT_TRUE(is_dropped_for(Role::kServer, drain));
  EXPECT_TRUE(is_dropped_for(Role::kClient, join));
  EXPECT_TRUE(is_dropped_for(Role::kOperator, join));
  EXPECT_TRUE(is_dropped_for(Role::kServer, Report{}));
  EXPECT_EQ(table().servers().size(), 3);
  EXPECT_FALSE(server("s0").is_draining());
}

TEST_F(Clients, BadInputIsNamedAndChangesNothing) {
  create("r", 100);
  const uint64_t index = table().position().index;
  for (const char* text :
       {"", "[]", R"({"command": 1})", R"({"command": "dance"})", R"({"command": "drain"})",
        R"({"command": "drain", "server": "s0", "rate": -1})",
        R"({"command": "drain", "server": "s0", "rat": 1})", R"({"command": "rebalance", "now": "yes"})",
        R"({"command": "locate", "region": "r", "page": 100})", R"({"command": "fence", "host": 9})"}) {
    const Json reply =
        Json::parse(ask<AdminReply>(leader().connect(Role::kOperator, now), AdminCall{text}).json);
    EXPECT_EQ(reply["ok"], false) << text;
    EXPECT_FALSE(reply["error"].get<std::string>().empty());
  }
  EXPECT_EQ(create("two\nlines", 1).status, Status::invalid);
  EXPECT_EQ(create("empty", 0).status, Status::invalid);
  EXPECT_EQ(create("vast", UINT64_MAX).status, Status::invalid);
  EXPECT_EQ(table().position().index, index);
  add_server("roomless", {.capacity_pages = 0});
  run_for(50ms);
  EXPECT_FALSE(shard("roomless").refusal.empty());
  EXPECT_EQ(table().position().index, index + 2) << "the event and its mark";
  EXPECT_EQ(table().events().at("server_refused").size(), 1);
}

}  // namespace
}  // namespace pagepool
