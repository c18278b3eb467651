// The links between partners in a pool with so many shards that they rest.
#include "server/links/partners.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

constexpr Duration kBeat = kStageSettings.heartbeat;
/// In which each link has one turn.
constexpr Duration kRound = kStageSettings.host_lease / 2;
constexpr ShardId kSibling{100};

/// A shard's links to one partner. The test plays that partner, and the shard's sibling.
class RestingLinks : public ShardStage {
 protected:
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    View view{.self = kSelf, .position = {1, 2}, .horizon = Epoch{1}, .newest = ShardId{100}};
    for (uint32_t id = 4; id <= 100; ++id) view.members.push_back({ShardId{id}, address_of(ShardId{id})});
    tell(directory(), view);
    context_ = std::make_unique<ShardContext>(*shard_.context());
    partners_ = std::make_unique<Partners>(
        *context_, &siblings_, Partners::Hooks{[](ShardId) {}, [](ShardId) {}, [](ShardId) { return 1; }});
    partners_->meet(kThird);
    writes_ = partner(kThird);
    heartbeats_ = network_.link_to(address_of(kThird));
    answered_ = {writes_, heartbeats_};
    pings_in(1s);
  }

  size_t pings_in(Duration span) {
    size_t pings = 0;
    for (const Instant end = context_->now + span; context_->now < end;) {
      context_->now += kBeat;
      if (sibling_hears_) server_->heard = context_->now - 1ms;
      if (sibling_hears_ && sibling_gets_pongs_) server_->answered = context_->now - 1ms;
      siblings_.on_named_hung(named_, context_->now - 1ms);
      partners_->on_heartbeat({kThird});
      partners_->on_turn();
      for (const LinkId link : {writes_, heartbeats_}) {
        for (const auto& [ping, none] : network_.take<Ping>(link)) {
          ++pings;
          if (answered_.contains(link)) answer_ping(link, {ping.number, ping.asked - delay_});
        }
      }
    }
    return pings;
  }

  void answer_ping(LinkId link, const Pong& pong) {
    partners_->on_heard(kThird, link);
    link == writes_ ? partners_->on_pong(kThird, pong) : partners_->on_heartbeat_answered(kThird, pong);
  }

  [[nodiscard]] bool is_suspected() const { return partners_->is_suspected(kThird); }

  Siblings siblings_;
  std::shared_ptr<Siblings::OtherServer> server_ = siblings_.other_server(0);
  std::unique_ptr<ShardContext> context_;
  std::unique_ptr<Partners> partners_;
  LinkId writes_{};
  LinkId heartbeats_{};
  std::set<LinkId> answered_;
  Duration delay_{};
  std::vector<ShardId> named_;  ///< As hung, in the Pongs that the sibling gets.
  bool sibling_hears_ = true;
  bool sibling_gets_pongs_ = true;
};

TEST_F(RestingLinks, TakeTurnsWhileASiblingHearsTheServer) {
  EXPECT_EQ(pings_in(4 * kRound), 8);
  EXPECT_FALSE(partners_->take_news());
  sibling_hears_ = false;
  EXPECT_NEAR(pings_in(2s), 21, 1) << "one at every other heartbeat, and the turns";
  EXPECT_FALSE(partners_->take_news());
}

TEST_F(RestingLinks, LeaveTheQuestionToASiblingThatHasAskedIt) {
  sibling_hears_ = false;
  answered_.clear();
  size_t pings = 0;
  for (Duration passed{}; passed <= kStageSettings.silence; passed += kBeat) {
    server_->asked = context_->now + kBeat - 1ms;
    pings += pings_in(kBeat);
  }
  EXPECT_EQ(pings, 0);
  EXPECT_TRUE(is_suspected());
}

TEST_F(RestingLinks, TellOfAFinishedWriteAtTheNextHeartbeat) {
  partners_->on_heard(kThird, writes_);
  EXPECT_EQ(pings_in(kBeat), 1);
  EXPECT_EQ(pings_in(4 * kRound), 8);
}

TEST_F(RestingLinks, BehindAQueueOnlyManyFinishedWritesBringAPing) {
  pings_in(kRound);
  std::ignore = partners_->take_queued();
  delay_ = 10ms;
  const auto pings_after = [&](int writes) {
    answer_ping(heartbeats_, {.asked = context_->now - delay_});
    std::ignore = partners_->take_queued();
    for (int write = 0; write < writes; ++write) partners_->on_heard(kThird, writes_);
    return pings_in(kBeat);
  };
  size_t pings = 0;
  for (int beat = 0; beat < kRound / kBeat; ++beat) pings += pings_after(beat % 5 == 0 ? 1 : 0);
  EXPECT_EQ(pings, 2);
  for (int beat = 0; beat < 5; ++beat) EXPECT_GE(pings_after(16), 1) << "the backup may be full by now";
}

TEST_F(RestingLinks, ShowASilentServerAsSoon) {
  sibling_hears_ = false;
  answered_.clear();
  size_t pings = pings_in(kStageSettings.silence - kBeat);
  EXPECT_FALSE(is_suspected());
  pings += pings_in(kBeat);
  EXPECT_TRUE(is_suspected());
  EXPECT_EQ(pings + pings_in(1s), 2) << "one on each link, since more would only queue";
}

TEST_F(RestingLinks, AreTrustedAgainOnceASiblingHearsTheServer) {
  sibling_hears_ = false;
  answered_.clear();
  pings_in(kStageSettings.silence);
  ASSERT_TRUE(is_suspected());
  sibling_hears_ = true;
  pings_in(kBeat);
  EXPECT_FALSE(is_suspected());
}

// The three tests that follow have the steps by which a shard that hangs alone is found.
TEST_F(RestingLinks, NameASiblingThatHasHadNoHeartbeatForABriefSilence) {
  std::ignore = siblings_.beat(kSibling, context_->now, context_->now);
  pings_in(kStageSettings.brief_silence());
  EXPECT_TRUE(partners_->hung_siblings().empty());
  pings_in(kBeat);
  EXPECT_EQ(partners_->hung_siblings(), std::vector{kSibling});
  std::ignore = siblings_.beat(kSibling, context_->now, context_->now);
  context_->now += 1s;
  pings_in(kBeat);
  EXPECT_TRUE(partners_->hung_siblings().empty()) << "they were stopped together";
}

TEST_F(RestingLinks, AskForThoseNamesThoughTheServerIsHeard) {
  sibling_gets_pongs_ = false;
  for (int question = 0; question < 20; ++question)
    EXPECT_GE(pings_in(kStageSettings.brief_silence() + kBeat), 1);
  answer_ping(heartbeats_, {.asked = context_->now, .hung = {kSecond}});
  EXPECT_EQ(siblings_.named_hung_since(context_->now), std::vector{kSecond});
}

TEST_F(RestingLinks, ShowAShardThatHangsAlone) {
  answered_.clear();
  named_ = {kThird};
  EXPECT_EQ(pings_in(2 * kBeat), 1);
  EXPECT_FALSE(is_suspected());
  pings_in(kBeat);
  EXPECT_TRUE(is_suspected());
  pings_in(1s);
  EXPECT_TRUE(is_suspected());
  named_.clear();
  answer_ping(heartbeats_, {.asked = context_->now});
  EXPECT_FALSE(is_suspected());
}

TEST_F(RestingLinks, DoNotSuspectAShardThatIsNamedButAnswers) {
  named_ = {kThird};
  pings_in(2s);
  EXPECT_FALSE(partners_->take_news());
}

TEST_F(RestingLinks, ShowACutLinkForWritesAsSoonIfAWriteWaitsOnIt) {
  answered_.erase(writes_);
  partners_->on_write_sent(kThird);
  pings_in(1700ms);
  EXPECT_TRUE(is_suspected());
}

TEST_F(RestingLinks, ShowACutLinkForWritesAsSoonIfAReadWaitsOnIt) {
  answered_.erase(writes_);
  partners_->request_grant(kThird);
  pings_in(1700ms);
  EXPECT_TRUE(is_suspected());
}

TEST_F(RestingLinks, ShowACutLinkThatNobodyUsesAfterItsTurn) {
  answered_.erase(writes_);
  pings_in(kRound + kStageSettings.link_timeout);
  EXPECT_TRUE(is_suspected());
}

TEST_F(RestingLinks, ShowAShardThatRunsBehindTwoCutLinksOnceAWriteWaits) {
  answered_.clear();
  partners_->on_write_sent(kThird);
  pings_in(1700ms);
  EXPECT_TRUE(is_suspected());
}

TEST_F(RestingLinks, TakeNoWriteThatTheBackupDropsForACut) {
  for (int write = 0; write < 10; ++write) {
    partners_->on_write_sent(kThird);
    pings_in(1700ms);
  }
  EXPECT_FALSE(partners_->take_news());
}

TEST_F(RestingLinks, AreNotBlamedByAServerThatWasItselfStopped) {
  sibling_hears_ = false;
  context_->now += 1s;
  pings_in(kBeat);
  EXPECT_FALSE(partners_->take_news());
}

}  // namespace
}  // namespace pagepool
