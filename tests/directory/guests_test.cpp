// Clients whose links to the directory are carried within an agent's.
#include "protocol/agent_messages.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Guests : public Stage {
 protected:
  void SetUp() override {
    settings.host_retirement = 10s;
    start(3, {.overcommit = true});
    enrol_agent();
  }

  void enrol_agent() {
    link = leader().connect(Role::kClient, now);
    agent = ask<Enrolled>(link, Enrol{"agent", 1}).client;
  }

  /// What comes back on the channel. An empty one is its end.
  template <typename Message>
  std::vector<std::vector<std::byte>> carry(uint64_t channel, const Message& message) {
    deliver(leader().directory, link, Carried{channel, kLevels}, now,
            framed(leader().network.pool(), message));
    run_for(50ms);
    std::vector<std::vector<std::byte>> replies;
    for (auto& sent : leader().network.take<Carried>(link)) {
      if (sent.message.channel == channel) replies.push_back(std::move(sent.payload));
    }
    return replies;
  }

  template <typename Reply, typename Message>
  Reply ask_through(uint64_t channel, const Message& message) {
    const auto replies = carry(channel, message);
    EXPECT_EQ(replies.size(), 1);
    const ParsedFrame parsed = parse_frame(replies.at(0), leader().network.pool(), SIZE_MAX);
    return codec::decode<Reply>(parsed.frame.value_or(Frame{}).fields).value_or(Reply{});
  }

  Json clients() { return admin({{"command", "hosts"}})["hosts"]; }

  LinkId link{};
  ClientId agent{};
};

TEST_F(Guests, EachIsAClientOfItsOwnAndIsFencedAlone) {
  const ClientId first = ask_through<Enrolled>(1, Enrol{"first", 2}).client;
  ask_through<Enrolled>(2, Enrol{"second", 3});
  ASSERT_EQ(clients().size(), 3);
  EXPECT_EQ(clients()[1]["agent"], raw(agent));
  EXPECT_FALSE(clients()[0].contains("agent"));

  admin({{"command", "fence"}, {"host", raw(first)}});
  EXPECT_EQ(clients().size(), 2);
  EXPECT_TRUE(ask_through<Presence>(2, Presence{true}).expired);
}

TEST_F(Guests, ABadMessageEndsOnlyItsChannelWhichNeverOpensAgain) {
  ask_through<Enrolled>(1, Enrol{"first", 2});
  EXPECT_TRUE(carry(1, Carried{7}).at(0).empty());
  EXPECT_TRUE(carry(1, Enrol{"first", 2}).empty());
  EXPECT_TRUE(leader().network.is_open(link));
  EXPECT_EQ(clients()[1]["state"], "silent");
}

TEST_F(Guests, OnlyThoseThatTheirAgentListsArePresent) {
  ask_through<Enrolled>(1, Enrol{"listed", 2});
  ask_through<Enrolled>(2, Enrol{"silent", 3});
  for (int second = 0; second < 12; ++second) {
    deliver(leader().directory, link, GuestsPresent{{{1, now}, {77, now}}}, now);
    ask<Presence>(link, Presence{});
    run_for(1s);
  }
  ASSERT_EQ(clients().size(), 2);
  EXPECT_EQ(clients()[1]["name"], "listed");
  EXPECT_EQ(ask_through<RegionReply>(1, RegionCall{1, RegionVerb::kCreate, "r", 1}).status, Status::ok);
}

TEST_F(Guests, AListWithAnOldStampLetsNoCallThrough) {
  ask_through<Enrolled>(1, Enrol{"paused", 2});
  const Instant stamp = now;
  for (int second = 0; second < 6; ++second) {
    deliver(leader().directory, link, GuestsPresent{{{1, stamp}}}, now);
    run_for(1s);
  }
  EXPECT_TRUE(carry(1, RegionCall{1, RegionVerb::kCreate, "r", 1}).at(0).empty());
  EXPECT_TRUE(table().regions().empty());
}

TEST_F(Guests, AListCanSayThatALeaseHasLapsed) {
  ask_through<Enrolled>(1, Enrol{"lapsed", 2});
  deliver(leader().directory, link, GuestsPresent{{{1, now, true}}}, now);
  EXPECT_EQ(clients()[1]["state"], "expired");
  EXPECT_TRUE(carry(1, RegionCall{1, RegionVerb::kCreate, "r", 1}).at(0).empty());
  EXPECT_TRUE(table().regions().empty());
}

TEST_F(Guests, AnAgentGetsALayoutOnce) {
  create("r", 1000);
  ask_through<Enrolled>(1, Enrol{"first", 2});
  ask_through<Enrolled>(2, Enrol{"second", 3});
  const RegionCall open{1, RegionVerb::kOpen, "r"};
  EXPECT_FALSE(ask_through<RegionReply>(1, open).layout.empty());
  const auto again = ask_through<RegionReply>(2, open);
  EXPECT_TRUE(again.layout.empty());
  EXPECT_EQ(again.regions.at(0).pages, 1000);
}

TEST_F(Guests, AreKeptWhileTheirAgentIsCutOffButHasALease) {
  ask_through<Enrolled>(1, Enrol{"guest", 2});
  kill_leader();
  const auto pass_time = [&](bool agent_is_heard) {
    for (int second = 0; second < 30; ++second) {
      deliver(leader().directory, shard("s1").link, Report{.leased_clients = {agent}}, now);
      if (agent_is_heard) ask<Presence>(link, Presence{});
      run_for(1s);
    }
  };
  pass_time(false);
  EXPECT_EQ(clients().size(), 2);
  enrol_agent();
  pass_time(true);
  EXPECT_EQ(clients().size(), 1);
}

}  // namespace
}  // namespace pagepool
