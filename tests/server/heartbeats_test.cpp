// What a shard tells the directory of its partners, and of itself.
#include "protocol/setting_entries.h"
#include "server/links/partners.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Heartbeats : public ShardStage {
 protected:
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    pass(kStageSettings.heartbeat);
    heartbeats_ = network_.link_to(address_of(kSecond));
  }

  /// Calls `partner` after each heartbeat, and returns the last Report.
  Report beat_for(Duration span, const std::function<void()>& partner) {
    for (const Instant end = now_ + span; now_ < end;) {
      pass(kStageSettings.heartbeat);
      partner();
    }
    return network_.take<Report>(directory()).back().message;
  }
  void answer_heartbeats(Duration after = {}) {
    const auto pings = network_.take<Ping>(heartbeats_);
    pass(after);
    for (const auto& [ping, none] : pings) tell(heartbeats_, Pong{ping.number, ping.asked});
  }

  LinkId heartbeats_{};
};

TEST_F(Heartbeats, APartnerIsAliveWhileAnyLinkBringsAnything) {
  const LinkId caller = connect_peer(kSecond);
  EXPECT_TRUE(beat_for(1s, [&] { tell(caller, Confirmations{}); }).suspects.empty());
  EXPECT_EQ(beat_for(700ms, [] {}).suspects, std::vector{kSecond});
}

TEST_F(Heartbeats, ACallersLinkEndsWithTheViewThatEvictsIt) {
  const LinkId evicted = connect_peer(kThird);
  const LinkId member = connect_peer(kSecond);
  change(kRun, pair(kSelf, kSecond, 1), kThird);
  EXPECT_FALSE(network_.is_open(evicted));
  EXPECT_TRUE(network_.is_open(member));
  pass(kStageSettings.host_lease + kStageSettings.heartbeat);
  EXPECT_FALSE(network_.is_open(member));
}

TEST_F(Heartbeats, APartnerIsSuspectedAtTheFirstHeartbeatAfterAWholeSilenceAndUntilItAnswers) {
  pass(kStageSettings.heartbeat / 2);
  answer_heartbeats();
  pass(kStageSettings.heartbeat / 2);
  EXPECT_TRUE(beat_for(kStageSettings.silence - kStageSettings.heartbeat, [] {}).suspects.empty());
  EXPECT_EQ(beat_for(kStageSettings.heartbeat, [] {}).suspects, std::vector{kSecond});
  answer_heartbeats();
  EXPECT_TRUE(beat_for(kStageSettings.heartbeat, [] {}).suspects.empty());
}

TEST_F(Heartbeats, AShardThatWasItselfStoppedSuspectsNobody) {
  answer_heartbeats();
  pass(1s);
  EXPECT_TRUE(network_.take<Report>(directory()).back().message.suspects.empty());
}

TEST_F(Heartbeats, ALinkForWritesThatStaysSilentIsSuspectedAllTheSame) {
  EXPECT_TRUE(beat_for(1s, [&] { answer_heartbeats(); }).suspects.empty());
  EXPECT_EQ(beat_for(700ms, [&] { answer_heartbeats(); }).suspects, std::vector{kSecond});
}

TEST_F(Heartbeats, AShardThatGetsNoTurnForItsWorkStillReports) {
  const LinkId caller = connect_peer(kSecond);
  std::ignore = network_.take<Report>(directory());
  for (const Instant end = now_ + 350ms; now_ < end; now_ += 5ms)
    deliver(shard_, caller, Confirmations{}, now_);
  EXPECT_EQ(network_.take<Report>(directory()).size(), 3);
}

TEST_F(Heartbeats, LateAnswersShowAQueueButNotToAShardThatWasStopped) {
  EXPECT_FALSE(beat_for(200ms, [&] { answer_heartbeats(); }).queued);
  EXPECT_TRUE(beat_for(200ms, [&] { answer_heartbeats(5ms); }).queued);
  const LinkId caller = connect_peer(kSecond);
  for (const Instant end = now_ + 200ms; now_ < end; now_ += 5ms)
    deliver(shard_, caller, Confirmations{}, now_);
  pass(0s);
  EXPECT_TRUE(network_.take<Report>(directory()).back().message.queued) << "a long turn is work";
  pass(200ms);
  EXPECT_FALSE(network_.take<Report>(directory()).back().message.queued);
}

TEST_F(Heartbeats, WorkThatKeepsAHeartbeatWaitingIsAQueueHoweverQuickTheLastAnswers) {
  const LinkId caller = connect_peer(kSecond);
  EXPECT_FALSE(beat_for(200ms, [&] { answer_heartbeats(); }).queued);
  for (const Instant end = now_ + 90ms; now_ < end; now_ += 5ms)
    deliver(shard_, caller, Confirmations{}, now_);
  pass(0s);
  EXPECT_TRUE(network_.take<Report>(directory()).back().message.queued);
}

TEST_F(Heartbeats, AShorterIntervalHoldsAtOnce) {
  Settings slow = kStageSettings;
  slow.heartbeat = 10 * kStageSettings.heartbeat;
  for (const Settings& settings : {slow, kStageSettings}) {
    tell(directory(),
         View{.self = kSelf, .position = {1, 1}, .newest = kThird, .settings = pool_values(settings)});
    std::ignore = network_.take<Ping>(heartbeats_);
    pass(kStageSettings.heartbeat);
    EXPECT_EQ(network_.take<Ping>(heartbeats_).size(), 1);
  }
}

TEST_F(Heartbeats, AnswersThatComeSteadilyButVeryLateAreAStall) {
  const auto stalls_at = [&](Duration delay) {
    return beat_for(1s, [&] { tell(heartbeats_, Pong{.asked = now_ - delay}); }).troubles;
  };
  EXPECT_TRUE(stalls_at(90ms).empty());
  const std::vector<Trouble> troubles = stalls_at(110ms);
  ASSERT_EQ(troubles.size(), 1);
  EXPECT_EQ(troubles[0].stalled / 1ms, kStageSettings.heartbeat / 1ms);
}

/// A shard that is primary of one run for each of 20 backups.
class ManyPartners : public ShardStage {
 protected:
  static constexpr uint32_t kPartners = 20;

  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    View view{.self = kSelf, .position = {1, 2}, .horizon = Epoch{1}, .newest = ShardId{kPartners + 1}};
    for (uint32_t id = 3; id <= kPartners + 1; ++id) {
      view.members.push_back({ShardId{id}, address_of(ShardId{id})});
      Placement placement = pair(kSelf, ShardId{id}, 1);
      placement.extent = page_key(id, 0);
      view.runs.push_back({only(placement.extent), placement});
    }
    tell(directory(), view);
    pass(kStageSettings.heartbeat);
    std::ignore = take_pings();
  }

  size_t take_pings() {
    size_t pings = 0;
    for (uint32_t id = 2; id <= kPartners + 1; ++id) {
      for (const LinkId link : {partner(ShardId{id}), network_.link_to(address_of(ShardId{id}))})
        pings += network_.take<Ping>(link).size();
    }
    return pings;
  }
  size_t pings_of_turn_after(Duration wait) {
    shard_.on_turn(now_ += wait);
    return take_pings();
  }
};

TEST_F(ManyPartners, EachIsPingedInATurnOfItsOwnSoThatAccessesGoBetween) {
  EXPECT_EQ(pings_of_turn_after(kStageSettings.heartbeat), 2);
  for (uint32_t turn = 1; turn < kPartners; ++turn) EXPECT_EQ(pings_of_turn_after(20us), 2);
  EXPECT_EQ(pings_of_turn_after(20us), 0);
}

TEST_F(ManyPartners, AllArePingedWithinATenthOfTheIntervalHoweverFewTheTurns) {
  EXPECT_EQ(pings_of_turn_after(kStageSettings.heartbeat), 2);
  EXPECT_EQ(pings_of_turn_after(kStageSettings.heartbeat / 20), kPartners - 2);
  EXPECT_EQ(pings_of_turn_after(kStageSettings.heartbeat / 20), kPartners);
}

TEST_F(ManyPartners, AHeartbeatThatIsLatePingsAllAtOnce) {
  EXPECT_EQ(pings_of_turn_after(kStageSettings.heartbeat + kStageSettings.heartbeat / 10), 2 * kPartners);
}

}  // namespace
}  // namespace pagepool
