// What a shard tells the directory of its partners, and of itself.
#include "protocol/setting_entries.h"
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

TEST_F(Heartbeats, APartnerIsReportedTheMomentThatItIsMissed) {
  pass(kStageSettings.heartbeat / 2);
  answer_heartbeats();
  pass(kStageSettings.heartbeat / 2);
  EXPECT_TRUE(beat_for(kStageSettings.brief_silence() - kStageSettings.heartbeat, [] {}).missed.empty());
  pass(kStageSettings.heartbeat / 2);
  const Report report = network_.take_one<Report>(directory());
  EXPECT_EQ(report.missed, std::vector{kSecond});
  EXPECT_TRUE(report.suspects.empty());
  answer_heartbeats();
  EXPECT_TRUE(beat_for(kStageSettings.heartbeat, [] {}).missed.empty());
}

TEST_F(Heartbeats, AShardThatWasItselfStoppedMissesNobody) {
  answer_heartbeats();
  pass(1s);
  EXPECT_TRUE(network_.take<Report>(directory()).back().message.missed.empty());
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

/// An idle shard in a large pool.
class RestingHeartbeats : public Heartbeats {
 protected:
  struct Count {
    size_t beats = 0;
    size_t questions = 0;
  };

  void SetUp() override {
    Heartbeats::SetUp();
    View view{.self = kSelf, .position = {1, 2}, .horizon = Epoch{1}, .newest = ShardId{100}};
    view.newest_client = kNewestClient;
    for (uint32_t id = 4; id <= 100; ++id) view.members.push_back({ShardId{id}, address_of(ShardId{id})});
    tell(directory(), view);
    caller_ = connect_peer(kSecond);
    converse(2s, true);
  }

  /// The partner answers what it is asked. If it `calls`, it also sends heartbeats of its own.
  Count converse(Duration span, bool calls) {
    Count count;
    const Report last = beat_for(span, [&] {
      if (calls) tell(caller_, Ping{.asked = now_, .needs_no_answer = true});
      for (const LinkId link : {heartbeats_, partner(kSecond)}) {
        for (const auto& [ping, none] : network_.take<Ping>(link)) {
          count.beats += link == heartbeats_ ? 1 : 0;
          if (ping.needs_no_answer) continue;
          ++count.questions;
          tell(link, Pong{ping.number, ping.asked, ping.lease});
        }
      }
    });
    EXPECT_TRUE(last.suspects.empty());
    return count;
  }

  LinkId caller_{};
};

TEST_F(RestingHeartbeats, GoAsOftenButSeldomAskForAnAnswer) {
  const Count count = converse(2s, true);
  EXPECT_EQ(count.beats, 40);
  EXPECT_EQ(count.questions, 10);
  EXPECT_TRUE(network_.take<Pong>(caller_).empty());
}

TEST_F(RestingHeartbeats, AskAPartnerThatSendsNone) { EXPECT_GE(converse(2s, false).questions, 40); }

TEST_F(RestingHeartbeats, EndWithAnAccess) {
  write(connect_client(1), 1, 1, 0xaa);
  confirm_writes(kSecond);
  EXPECT_EQ(converse(500ms, true).questions, 20);
}

TEST_F(RestingHeartbeats, ShowASilentPartnerAsSoon) {
  EXPECT_EQ(beat_for(kStageSettings.silence + kStageSettings.heartbeat, [] {}).suspects,
            std::vector{kSecond});
}

TEST_F(RestingHeartbeats, ShowACutLinkForWritesAsSoon) {
  const auto only_heartbeats = [&] {
    tell(caller_, Ping{.asked = now_, .needs_no_answer = true});
    answer_heartbeats();
  };
  EXPECT_EQ(beat_for(1700ms, only_heartbeats).suspects, std::vector{kSecond});
}

}  // namespace
}  // namespace pagepool
