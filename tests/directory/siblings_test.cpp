// What the leader makes of one heartbeat for a whole server, and what it sends once to each.
#include <gmock/gmock.h>

#include "protocol/member_digest.h"
#include "tests/directory/listed_clients.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The test plays the three shards of s0. Shard 0 is the speaker.
class Speaker : public Stage {
 protected:
  void start_with(size_t servers) {
    start(servers, {.shards = 3});
    for (size_t index = 0; index < 3; ++index) {
      shards[index].reaches_directory = false;
      report(index);
      last_[index] = views_for(index).back();
    }
  }

  std::vector<View> views_for(size_t index) {
    std::vector<View> views;
    for (auto& [view, none] : leader().network.take<View>(shards[index].link)) views.push_back(view);
    return views;
  }
  SiblingLine line_of(size_t index) {
    const View& last = last_.at(index);
    return {last.self, last.serial, last.position, last.position.index};
  }
  void report(size_t index, std::vector<SiblingLine> lines = {}) {
    deliver(leader().directory, shards[index].link, Report{.siblings = std::move(lines)}, now);
    run_for(4 * kStep);
  }
  /// Returns the answer.
  View speak(std::vector<SiblingLine> lines) {
    report(0, std::move(lines));
    return views_for(0).back();
  }
  bool is_missed() { return !status()["missing_servers"].empty(); }
  ClientId enrol() {
    client_link = leader().connect(Role::kClient, now);
    return ask<Enrolled>(client_link, Enrol{"task", ++nonce_}).client;
  }

  LinkId client_link{};

 private:
  std::array<View, 3> last_;
  uint64_t nonce_ = 0;
};

TEST_F(Speaker, KeepsItsSiblingsInTouchButNotOneThatHangs) {
  start_with(3);
  for (const Instant end = now + 2 * settings.grace(); now < end;) speak({line_of(1), line_of(2)});
  EXPECT_FALSE(is_missed());
  EXPECT_THAT(views_for(1), IsEmpty());
  for (const Instant end = now + settings.grace(); now <= end;) speak({line_of(1)});
  EXPECT_TRUE(is_missed());
  EXPECT_EQ(speak({line_of(1)}).siblings.size(), 1);
}

TEST_F(Speaker, DoesNotCountForAShardOfAnotherTermLinkOrServer) {
  start_with(3);
  SiblingLine other_term = line_of(1);
  ++other_term.position.term;
  SiblingLine other_link = line_of(1);
  other_link.serial = 0;
  SiblingLine stranger = line_of(1);
  stranger.shard = shard("s1").join.shard;
  stranger.serial = UINT64_MAX;
  EXPECT_THAT(speak({other_term, other_link, stranger}).siblings, IsEmpty());
}

TEST_F(Speaker, IsToldOfAClientThatHasLeftForAllButEachIsToldOfAFence) {
  start_with(3);
  const ClientId leaver = enrol();
  const LinkId leaving = client_link;
  const ClientId fenced = enrol();
  for (const size_t index : {0, 1, 2}) std::ignore = views_for(index);
  deliver(leader().directory, leaving, Leave{}, now);
  run_for(4 * kStep);
  for (const size_t index : {0, 1, 2}) EXPECT_THAT(views_for(index), IsEmpty());
  const View answer = speak({line_of(1), line_of(2)});
  EXPECT_THAT(retired_by(answer), ElementsAre(leaver));
  EXPECT_TRUE(answer.is_unhurried);
  EXPECT_THAT(retired_by(speak({line_of(1), line_of(2)})), ElementsAre(leaver)) << "until they have followed";

  admin({{"command", "fence"}, {"host", raw(fenced)}});
  const View own = views_for(1).at(0);
  EXPECT_THAT(retired_by(own), ElementsAre(leaver, fenced));
  EXPECT_FALSE(own.is_unhurried);
}

TEST_F(Speaker, ThatNeverSpeaksAgainCostsItsSiblingsNoNews) {
  start_with(3);
  const ClientId leaver = enrol();
  std::ignore = views_for(1);
  deliver(leader().directory, client_link, Leave{}, now);
  run_for(1s);
  EXPECT_THAT(retired_by(views_for(1).at(0)), ElementsAre(leaver));
}

TEST_F(Speaker, IsNotAnsweredForASiblingThatHasAViewOfItsOwnComing) {
  start_with(3);
  deliver(leader().directory, shards[2].link, Report{}, now);
  const View answer = speak({line_of(1), line_of(2)});
  ASSERT_EQ(answer.siblings.size(), 1);
  EXPECT_EQ(answer.siblings[0].shard, line_of(1).shard);
}

TEST_F(Speaker, IsNotAnsweredForASiblingThatHasMissedAView) {
  start_with(3);
  leader().directory.on_close(shards[2].link, CloseReason::kBroken, now);
  std::ignore = enrol();
  EXPECT_EQ(speak({line_of(1), line_of(2)}).siblings.size(), 1);
}

TEST_F(Speaker, InALargePoolIsAllThatHearsOfANewClientBeforeThatGetsItsId) {
  start_with(24);
  speak({line_of(1), line_of(2)});
  const LinkId link = leader().connect(Role::kClient, now);
  deliver(leader().directory, link, Enrol{"task", 100}, now);
  run_for(2 * kStep);
  EXPECT_THAT(leader().network.take<Enrolled>(link), IsEmpty());
  const View news = speak({line_of(1), line_of(2)});
  EXPECT_EQ(enrolled_by(news).size(), 1);
  Report vouching{.siblings = {line_of(1), line_of(2)}, .position = news.position};
  for (SiblingLine& line : vouching.siblings) line.position = news.position;
  deliver(leader().directory, shards[0].link, vouching, now);
  run_until([&] { return !leader().network.take<Enrolled>(link).empty(); }, 2 * settings.heartbeat);
  EXPECT_THAT(views_for(1), IsEmpty());

  const ClientId second = enrol();
  EXPECT_THAT(enrolled_by(views_for(1).at(0)), ElementsAre(second))
      << "its server was silent, so it is told itself";
}

using NewLeader = Stage;

TEST_F(NewLeader, SendsOnlyTheMembersThatDiffer) {
  start(24, {.shards = 3});
  MemberDigest known;
  for (const auto& [id, listed] : table().shards()) {
    Member member = listed.record.member;
    member.process = listed.record.process;
    member.stalled = id == ShardId{40};
    known.flip(member);
  }
  Enrol enrol{.name = "agent", .nonce = 1, .member_digest = known.parts()};
  enrol.client = ask<Enrolled>(leader().connect(Role::kClient, now), enrol).client;
  shards[0].reaches_directory = false;
  kill_leader();
  Join join = shards[0].join;
  join.member_digest = known.parts();
  const View view = ask<View>(leader().connect(Role::kServer, now), join);
  EXPECT_EQ(view.members.size(), 8);
  EXPECT_EQ(~view.kept_member_parts, uint64_t{1} << part_of(ShardId{40}));

  const auto members = ask<Members>(leader().connect(Role::kClient, now), enrol);
  EXPECT_EQ(members.members.size(), 8);
  EXPECT_EQ(members.kept_parts, view.kept_member_parts);
}

TEST_F(NewLeader, DoesNotProbeAnEmptyServerThatHasPassed) {
  start(3);
  shards[0].reaches_directory = shards[1].reaches_directory = shards[2].reaches_directory = false;
  kill_leader();
  Join passed = shards[0].join;
  passed.is_probed = true;
  EXPECT_TRUE(ask<View>(leader().connect(Role::kServer, now), passed).is_probed);
  EXPECT_FALSE(ask<View>(leader().connect(Role::kServer, now), shards[1].join).is_probed);
}

}  // namespace
}  // namespace pagepool
