// How the shards of one server share a heartbeat to the directory.
#include <gmock/gmock.h>

#include <deque>

#include "server/shard.h"
#include "tests/server/heap_blocks.h"
#include "tests/support/fake_network.h"

namespace pagepool {
namespace {

using testing::ElementsAre;

/// Three real shards, with the leader played by the test. Shard 0 is the first to speak.
class OneHeartbeat : public testing::Test {
 protected:
  static constexpr uint32_t kShards = 3;
  static constexpr ClientId kClient{1};

  struct Thread {
    explicit Thread(const ShardConfig& config) : shard(network, blocks, config) {}
    LinkId link() const { return network.link_to({"directory", 1}); }

    FakeNetwork network;
    HeapBlocks blocks;
    Shard shard;
    uint64_t serial = 0;
    bool hangs = false;
    bool is_answered = true;
  };

  static ShardId id_of(uint32_t index) { return ShardId{index + 1}; }

  void start(uint32_t members = kShards) {
    const ShardConfig config{settings, {.shards = kShards, .capacity_pages = 1000}, {{"directory", 1}}, 1};
    for (uint32_t index = 0; index < kShards; ++index) {
      std::ignore = threads.emplace_back(config).shard.on_turn(now);
      View view{.complete = true, .enrolled = {{kClient}}};
      for (uint32_t other = 0; other < members; ++other) view.members.push_back({id_of(other), {"shard", 1}});
      tell(index, view);
    }
    beat(4);
  }

  View completed(uint32_t index, View view) {
    view.self = id_of(index);
    view.position = position;
    view.newest_client = kClient;
    view.serial = threads[index].serial = ++serials_;
    return view;
  }
  void tell(uint32_t index, View view = {}) {
    deliver(threads[index].shard, threads[index].link(), completed(index, std::move(view)), now);
  }

  View for_siblings_of(uint32_t speaker) {
    View view;
    for (uint32_t other = 0; other < kShards; ++other) {
      if (other != speaker) view.siblings.push_back({id_of(other), threads[other].serial});
    }
    return view;
  }

  /// Each Report is answered at once. `reporters` and `lines` are those of the last heartbeat.
  void beat(int count = 1) {
    for (; count > 0; --count) {
      now += settings.heartbeat;
      reporters.clear();
      lines.clear();
      for (uint32_t index = 0; index < kShards; ++index) run(index);
    }
  }

  uint64_t applied(uint32_t index) { return threads[index].shard.context()->table.applied; }

  const Settings settings;
  Instant now{1h};
  Position position{1, 10};
  std::deque<Thread> threads;
  std::vector<uint32_t> reporters;
  std::vector<uint32_t> lines;
  uint64_t settled_in_line = 0;

 private:
  void run(uint32_t index) {
    Thread& thread = threads[index];
    if (thread.hangs) return;
    std::ignore = thread.shard.on_turn(now);
    if (thread.link() == kNoLink) return;
    for (const auto& [report, none] : thread.network.take<Report>(thread.link())) {
      reporters.push_back(index);
      for (const SiblingLine& line : report.siblings) {
        lines.push_back(raw(line.shard) - 1);
        settled_in_line = line.settled;
      }
      if (thread.is_answered) tell(index, report.siblings.empty() ? View{} : for_siblings_of(index));
    }
  }

  uint64_t serials_ = 0;
};

TEST_F(OneHeartbeat, InALargePoolAPongNamesASiblingThatHangs) {
  start(70);
  Thread& asked = threads[0];
  const LinkId partner = asked.network.accept();
  asked.shard.on_accept(partner, Role::kServer, now);
  deliver(asked.shard, partner, PeerHello{id_of(50), id_of(0)}, now);
  const auto named = [&] {
    deliver(asked.shard, partner, Ping{.asked = now}, now);
    return asked.network.take_one<Pong>(partner).hung;
  };
  EXPECT_THAT(named(), ElementsAre());
  threads[2].hangs = true;
  const Duration to_name = settings.brief_silence() + settings.heartbeat;
  beat(static_cast<int>(to_name / settings.heartbeat));
  EXPECT_THAT(named(), ElementsAre(id_of(2)));
  // RestingLinks holds the other two steps to their times: a partner asks as often, and then suspects.
  EXPECT_LE(2 * to_name + 3 * settings.heartbeat, settings.silence + 250ms);
  threads[2].hangs = false;
  beat(2);
  EXPECT_THAT(named(), ElementsAre());
}

TEST_F(OneHeartbeat, ServesAServerInWhichNothingHappens) {
  start();
  for (int count = 0; count < 10; ++count) {
    beat();
    EXPECT_THAT(reporters, ElementsAre(0));
    EXPECT_THAT(lines, ElementsAre(1, 2));
  }
}

TEST_F(OneHeartbeat, LeavesOutAShardThatHangs) {
  start();
  threads[2].hangs = true;
  beat(2);
  EXPECT_THAT(lines, ElementsAre(1));
}

TEST_F(OneHeartbeat, GoesOnWhenTheSpeakerHangs) {
  start();
  threads[0].hangs = true;
  beat(2);
  EXPECT_THAT(reporters, testing::Contains(1)) << "well within `silence`";
  beat(3);
  EXPECT_THAT(reporters, ElementsAre(1));
  EXPECT_THAT(lines, ElementsAre(2));
}

TEST_F(OneHeartbeat, EndsWhenTheSpeakerIsNotAnswered) {
  start();
  threads[0].is_answered = false;
  beat(3);
  EXPECT_THAT(reporters, ElementsAre(0, 1, 2));
}

TEST_F(OneHeartbeat, GoesOnWhileTheLeaderIsLateForAll) {
  start();
  for (Thread& thread : threads) thread.is_answered = false;
  beat(6);
  EXPECT_THAT(reporters, ElementsAre(0));
  EXPECT_THAT(lines, ElementsAre(1, 2));
}

TEST_F(OneHeartbeat, DoesNotHideAShardWhoseOwnLinkIsDead) {
  start();
  threads[2].is_answered = false;
  const LinkId dead = threads[2].link();
  beat(static_cast<int>((1s + settings.takeover) / settings.heartbeat));
  EXPECT_FALSE(threads[2].network.is_open(dead));
  EXPECT_THAT(lines, ElementsAre(1));
}

TEST_F(OneHeartbeat, DoesNotHoldBackAChangeOfState) {
  start();
  threads[1].shard.set_stopping(Stopping{1});
  beat();
  EXPECT_THAT(reporters, ElementsAre(0, 1));
  beat();
  EXPECT_THAT(reporters, ElementsAre(0));
}

TEST_F(OneHeartbeat, TakesNoShardIntoAnotherHistory) {
  position.mark = kMarkBit + 1;
  start();
  position = {1, 11, kMarkBit + 2};
  tell(1, {.earlier_marks = {kMarkBit + 1}});
  View answer = for_siblings_of(0);
  answer.earlier_marks = {kMarkBit + 1};
  position = {1, 12, kMarkBit + 3};
  tell(0, answer);
  for (const uint32_t index : {1, 2}) std::ignore = threads[index].shard.on_turn(now);
  EXPECT_EQ(applied(1), 11);
  EXPECT_EQ(applied(2), 12);
}

/// A shard that is not the speaker, and whose every Report is answered.
class InTrouble : public testing::Test {
 protected:
  static constexpr ShardId kPartner{9};

  void join() {
    ASSERT_TRUE(link.redial_if_due(now));
    link.on_view({.self = ShardId{2}}, now);
  }
  std::vector<Report> beat_for(Duration span, const Report& report) {
    std::vector<Report> sent;
    for (const Instant end = now + span; now < end; now += settings.heartbeat) {
      EXPECT_TRUE(siblings.is_speaker(ShardId{1}, now, settings.heartbeat));
      link.on_heartbeat(report, now);
      for (const auto& [each, none] : network.take<Report>(link.link())) sent.push_back(each);
      link.on_view({.self = ShardId{2}}, now);
    }
    return sent;
  }

  const Settings settings;
  Instant now{1h};
  FakeNetwork network;
  Siblings siblings;
  DirectoryLink link{network, settings, {{"directory", 1}}, &siblings};
};

TEST_F(InTrouble, AShardTellsEachLeaderOfASuspectOnce) {
  join();
  EXPECT_EQ(beat_for(1s, {.suspects = {kPartner}}).size(), 1);
  link.rejoin(now);
  join();
  EXPECT_EQ(beat_for(1s, {.suspects = {kPartner}}).size(), 1);
  EXPECT_EQ(beat_for(1s, {}).size(), 1);
}

TEST_F(InTrouble, AShardAddsUpItsStallsButTellsOfALostPathAtOnce) {
  join();
  std::vector<Report> sent = beat_for(1s, {.troubles = {{kPartner, 40ms}}});
  std::ranges::move(beat_for(500ms, {}), std::back_inserter(sent));
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(sent[0].troubles.at(0).stalled + sent[1].troubles.at(0).stalled, 20 * 40ms);
  EXPECT_EQ(beat_for(settings.heartbeat, {.troubles = {{.shard = kPartner, .unreachable = true}}}).size(), 1);
}

TEST_F(OneHeartbeat, BringsNewsOfClientsToEveryShardAndSaysThatItHas) {
  start();
  position.index = 11;
  View news = for_siblings_of(0);
  news.ranges.retired = {raw(kClient), 1};
  news.is_unhurried = true;
  tell(0, news);
  std::ignore = threads[2].shard.on_turn(now);
  EXPECT_TRUE(threads[2].shard.context()->table.roster.is_retired(kClient));
  beat(2);
  EXPECT_THAT(reporters, ElementsAre(0));
  EXPECT_EQ(settled_in_line, 11);
}

TEST_F(OneHeartbeat, TellsEveryShardOfRangesOfClients) {
  start();
  position.index = 11;
  const ClientId newcomer{raw(kClient) + 1};
  const TicketKey key{1, 2};
  View news = for_siblings_of(0);
  news.ranges = {{{ids_of(newcomer), key}}, {raw(newcomer), 1}, {raw(kClient), 1}};
  tell(0, news);
  std::ignore = threads[2].shard.on_turn(now);
  const ClientRoster& roster = threads[2].shard.context()->table.roster;
  EXPECT_TRUE(roster.is_retired(kClient));
  EXPECT_TRUE(roster.is_live(newcomer, ticket_of(newcomer, key)));
}

TEST_F(OneHeartbeat, TakesNoShardPastAViewThatIsStillOnItsWay) {
  start();
  position.index = 11;
  const View late = completed(1, {.closed_region = 1});
  position.index = 12;
  tell(0, for_siblings_of(0));
  for (const uint32_t index : {1, 2}) std::ignore = threads[index].shard.on_turn(now);
  EXPECT_EQ(applied(1), 10);
  EXPECT_EQ(applied(2), 12);
  deliver(threads[1].shard, threads[1].link(), late, now);
  EXPECT_EQ(applied(1), 11);
}

TEST_F(OneHeartbeat, BringsNothingFromALeaderThatAShardHasNotJoined) {
  start();
  position = {2, 11};
  tell(0, for_siblings_of(0));
  std::ignore = threads[1].shard.on_turn(now);
  EXPECT_EQ(applied(1), 10);
}

TEST_F(OneHeartbeat, AShardKeepsTheMembersThatANewLeaderLeavesOut) {
  start();
  Thread& thread = threads[0];
  const ShardId far{100};
  tell(0, {.members = {{far, {"far", 1}}}, .is_probed = true});
  thread.network.close(thread.link());
  thread.shard.on_close(LinkId{1}, CloseReason::kBroken, now);
  std::ignore = thread.shard.on_turn(now += settings.heartbeat);
  const Join join = thread.network.take_one<Join>(thread.link());
  EXPECT_TRUE(join.is_probed);
  EXPECT_NE(join.member_digest.at(part_of(far)), 0);

  tell(0, {.complete = true, .kept_member_parts = ~(uint64_t{1} << part_of(far))});
  const LocalTable& table = thread.shard.context()->table;
  EXPECT_EQ(table.members.size(), kShards);
  EXPECT_EQ(table.member_digest.parts()[part_of(far)], 0);
}

}  // namespace
}  // namespace pagepool
