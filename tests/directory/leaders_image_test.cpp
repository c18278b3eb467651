// A leader that has resumed an image of itself meets shards whose positions have its term and another mark.
#include <gmock/gmock.h>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Position of_another_history(Position position) {
  position.mark ^= 1U;
  return position;
}

class LeadersImage : public Stage {
 protected:
  void SetUp() override { start(4); }

  LinkId begin_enrolling(uint64_t nonce) {
    const LinkId link = leader().connect(Role::kClient, now);
    deliver(leader().directory, link, Enrol{"task", nonce}, now);
    return link;
  }
  template <typename Message>
  Message await(LinkId link) {
    std::vector<Sent<Message>> sent;
    run_until([&] { return !(sent = leader().network.take<Message>(link)).empty(); });
    return sent.front().message;
  }
  void expect_halt() {
    const FakeProcess& image = leader();
    run_until([&] { return image.directory.halted().has_value(); }, 1s);
    EXPECT_THAT(image.directory.halted().value_or(""), HasSubstr("has lost part"));
  }
  /// It stays a member, since its partners hear it, and the leader goes on hearing that it runs.
  void keep_from_vouching(FakeShard& laggard, Duration span) {
    laggard.reaches_directory = false;
    for (const Instant end = now + span; now < end; step())
      deliver(leader().directory, laggard.link, Report{.position = laggard.join.position}, now);
  }
};

TEST_F(LeadersImage, HaltsAtAJoinWhoseIndexItHasPassed) {
  Join join = shard("s0").join;
  join.position = of_another_history(join.position);
  create("r", 64);
  deliver(leader().directory, leader().connect(Role::kServer, now), join, now);
  expect_halt();
}

TEST_F(LeadersImage, SoDoesItsSuccessor) {
  Join join = shard("s0").join;
  join.position = of_another_history(join.position);
  kill_leader();
  deliver(leader().directory, leader().connect(Role::kServer, now), join, now);
  expect_halt();
}

TEST_F(LeadersImage, HaltsAtAReportOnALinkThatHasOutlastedTheImage) {
  deliver(leader().directory, shard("s0").link, Report{.position = of_another_history(table().position())},
          now);
  expect_halt();
}

TEST_F(LeadersImage, HaltsAtSuchALineToo) {
  const SiblingLine line{.shard = shard("s1").join.shard, .position = of_another_history(table().position())};
  deliver(leader().directory, shard("s0").link, Report{.siblings = {line}}, now);
  expect_halt();
}

TEST_F(LeadersImage, HaltsBeforeItsNextCommitIfItsHypervisorTellsIt) {
  uint64_t counter = 7;
  FakeProcess& image = leader();
  image.directory.set_generation(Generation(counter));
  run_for(1s);
  const LinkId link = image.connect(Role::kOperator, now);
  const uint64_t commits = image.directory.counters().commits;
  ++counter;
  deliver(image.directory, link, AdminCall{R"({"command": "rebalance", "enabled": false})"}, now);
  EXPECT_THAT(image.directory.halted().value_or(""), HasSubstr("resumed a snapshot"));
  run_for(2s);
  EXPECT_EQ(image.directory.counters().commits, commits);
  EXPECT_TRUE(table().rebalance().enabled);
}

TEST_F(LeadersImage, DisownsAClientOfTheOtherHistory) {
  const auto enrolled = await<Enrolled>(begin_enrolling(7));
  const Bookmark seen{enrolled.at.life, of_another_history(enrolled.at.position)};
  EXPECT_THAT(
      ask<Disowned>(leader().connect(Role::kClient, now), Enrol{"task", 7, enrolled.client, seen}).reason,
      HasSubstr("restored"));
}

TEST_F(LeadersImage, ATicketWaitsForEveryMember) {
  const LinkId link = begin_enrolling(7);
  const TicketKey key = table().clients().begin()->second.ticket_key;
  keep_from_vouching(shard("s0"), settings.grace() / 2);
  EXPECT_TRUE(leader().network.take<Enrolled>(link).empty());
  shard("s0").reaches_directory = true;
  const auto enrolled = await<Enrolled>(link);
  EXPECT_EQ(enrolled.ticket, ticket_of(enrolled.client, key));
}

TEST_F(LeadersImage, WithoutOneItHasAKeyOfItsOwnThatShardsAreTold) {
  const LinkId link = begin_enrolling(7);
  const TicketKey shared = table().clients().begin()->second.ticket_key;
  keep_from_vouching(shard("s0"), settings.grace() + 2 * settings.heartbeat);
  const auto enrolled = leader().network.take_one<Enrolled>(link);
  EXPECT_NE(enrolled.ticket, ticket_of(enrolled.client, shared));
  TicketKey told;
  for (const auto& [view, none] : leader().network.take<View>(shard("s0").link)) {
    for (const KeyOfTickets& some : view.ranges.keys) told = some.key;
  }
  EXPECT_EQ(enrolled.ticket, ticket_of(enrolled.client, told));
}

TEST_F(LeadersImage, AClientThatKnowsItsIdWaitsForNobodyAndKeepsItsTicket) {
  const auto first = await<Enrolled>(begin_enrolling(7));
  shard("s0").reaches_directory = false;
  kill_leader();
  const Instant asked = now;
  EXPECT_EQ(ask<Enrolled>(leader().connect(Role::kClient, now), Enrol{"task", 7, first.client}).ticket,
            first.ticket);
  EXPECT_LT(now - asked, settings.heartbeat);
}

TEST_F(LeadersImage, ARegionWaitsForItsShardsAndIsPlacedAgainIfOneFallsSilent) {
  const LinkId link = leader().connect(Role::kOperator, now);
  deliver(leader().directory, link, RegionCall{1, RegionVerb::kCreate, "r", 64}, now);
  keep_from_vouching(shard("s0"), 2 * settings.grace());
  EXPECT_TRUE(leader().network.take<RegionReply>(link).empty());
  EXPECT_EQ(table().region_named("r"), nullptr);
  EXPECT_EQ(await<RegionReply>(link).status, Status::ok);
  EXPECT_EQ(leader().network.noted("region_placed_again"), 1);
  EXPECT_EQ(server("s0").usage.copies, 0);
  EXPECT_EQ(table().pages(), 64);
}

TEST_F(LeadersImage, AClientThatIsFencedWhileItsRegionWaitsMakesNone) {
  const LinkId link = begin_enrolling(7);
  const ClientId client = await<Enrolled>(link).client;
  deliver(leader().directory, link, RegionCall{1, RegionVerb::kCreate, "r", 64}, now);
  keep_from_vouching(shard("s0"), settings.heartbeat);
  ASSERT_EQ(table().regions().size(), 1);
  admin({{"command", "fence"}, {"host", raw(client)}});
  shard("s0").reaches_directory = true;
  run_for(1s);
  EXPECT_TRUE(table().regions().empty());
}

TEST_F(LeadersImage, KeepsTheMarksThatAnAbsentShardMayHave) {
  create("r", 64);
  Join join = shard("s0").join;
  join.position = of_another_history(join.position);
  copying = false;
  set_state("s0", FakeShard::State::kPaused);
  for (size_t count = 0; count < Marks::kKept + 500; ++count)
    admin({{"command", "rebalance"}, {"enabled", count % 2 == 0}});
  ASSERT_TRUE(server("s0").members.empty());
  deliver(leader().directory, leader().connect(Role::kServer, now), join, now);
  expect_halt();
}

TEST_F(LeadersImage, LetsThemGoOnceNobodyIsAway) {
  for (size_t count = 0; count < Marks::kKept + 500; ++count)
    admin({{"command", "rebalance"}, {"enabled", count % 2 == 0}});
  EXPECT_LT(table().marks().in_order().size(), Marks::kKept + 50);
}

/// s0 and s1 have every page and are away, so nothing is repaired.
class LongAbsence : public Stage {
 protected:
  void SetUp() override {
    start(2);
    create("r", 4096);
    ASSERT_EQ(admin({{"command", "rebalance"}, {"enabled", false}})["ok"], true);
    for (const char* name : {"s2", "s3", "s4"}) add_server(name);
    run_for(1s);
    copying = false;
  }

  void leave(const char* name) { set_state(name, FakeShard::State::kPaused); }
  bool comes_back(const char* name) {
    set_state(name, FakeShard::State::kRunning);
    run_for(5s);
    return shard(name).process != nullptr && table().member(shard(name).join.shard) != nullptr &&
           shard(name).join.position.index + 10 > table().position().index;
  }
  /// Each has a mark. `between` runs after every 16th.
  void commit(
      size_t count, const std::function<void()>& between = [] {}) {
    const LinkId link = leader().connect(Role::kOperator, now);
    for (size_t done = 0; done < count; ++done) {
      const Json call{{"command", "rebalance"}, {"enabled", false}, {"rate", 1'000'000 + done}};
      ask<AdminReply>(link, AdminCall{call.dump()});
      if (done % 16 == 0) between();
    }
  }
  /// Whether the leader takes a Join at that position.
  bool takes(const char* name, Position position) {
    Join join = shard(name).join;
    join.position = position;
    const LinkId link = leader().connect(Role::kServer, now);
    FakeProcess& asked = leader();
    deliver(asked.directory, link, join, now);
    run_for(100ms);
    return !asked.network.take<View>(link).empty() || !asked.network.take<Evicted>(link).empty();
  }
};

TEST_F(LongAbsence, ItsMarksOutlastAnyNumberOfCommits) {
  for (const char* name : {"s0", "s1"}) leave(name);
  FakeProcess& image = leader();
  commit(Marks::kMost + 100);
  EXPECT_LT(table().marks().in_order().size(), 3 * Marks::kKept);
  EXPECT_FALSE(takes("s0", of_another_history(shard("s0").join.position)));
  EXPECT_TRUE(image.directory.halted().has_value());
}

TEST_F(LongAbsence, AShardThatWentOnLongerInALostHistoryWaits) {
  for (const char* name : {"s0", "s1"}) leave(name);
  commit(2 * Marks::kKept);
  const Position middle = table().position();
  commit(3 * Marks::kKept);
  kill_leader();
  EXPECT_FALSE(takes("s0", of_another_history(middle)));
  EXPECT_THAT(admin({{"command", "events"}}).dump(), HasSubstr("declare-current s0"));
  ASSERT_EQ(admin({{"command", "declare_current"}, {"server", "s0"}})["ok"], true);
  EXPECT_TRUE(takes("s0", middle));
}

TEST_F(LongAbsence, ThoseThatLeaveAtAnyTimeComeBackUnderAnyLeader) {
  leave("s0");
  commit(3 * Marks::kKept);
  leave("s1");
  commit(3 * Marks::kKept);
  kill_leader();
  commit(3 * Marks::kKept);
  ASSERT_LT(table().marks().in_order().size(), 3 * Marks::kKept);
  EXPECT_TRUE(comes_back("s1"));
  EXPECT_TRUE(comes_back("s0"));
}

TEST_F(LongAbsence, MembersThatMayNotBeEvictedHoldNoLaterMarks) {
  for (const char* name : {"s0", "s1"}) leave(name);
  step();
  for (const char* name : {"s2", "s3", "s4"}) leader().network.close(shard(name).link);
  commit(6 * Marks::kKept);
  ASSERT_EQ(evictions(), 0);
  EXPECT_LT(table().marks().in_order().size(), 4 * Marks::kKept);
  EXPECT_TRUE(comes_back("s0"));
}

TEST_F(LongAbsence, TheOldestStayWhileLinksKeepBreaking) {
  for (const char* name : {"s0", "s1"}) leave(name);
  FakeProcess& image = leader();
  commit(Marks::kMost + 100,
         [&] { deliver(image.directory, image.connect(Role::kServer, now), shard("s2").join, now); });
  EXPECT_GT(table().marks().in_order().size(), Marks::kMost / 2);
  EXPECT_FALSE(takes("s0", of_another_history(shard("s0").join.position)));
  EXPECT_TRUE(image.directory.halted().has_value());
}

TEST(KeptMarks, AGapHasOnlyTheIndexesThatWereForgotten) {
  Marks marks;
  for (uint32_t index = 10; index <= 100; index += 10) marks.take({index, index, 0});
  const auto gaps = [&] {
    std::vector<uint64_t> starts;
    for (uint64_t index = 10; index <= 100; index += 10) {
      if (marks.is_in_gap({1, index + 9, 1})) starts.push_back(index);
    }
    return starts;
  };
  marks.forget({21, 49});
  marks.forget({60, 80});
  EXPECT_THAT(gaps(), ElementsAre(30, 60, 70));
  EXPECT_TRUE(marks.agree_with({1, 30, 1}));
  EXPECT_FALSE(marks.agree_with({1, 40, 1}));
  marks.forget({40, 60});
  EXPECT_THAT(gaps(), ElementsAre(30, 40, 50, 60, 70));
  EXPECT_EQ(marks.in_order().size(), 6);
}

TEST(KeptMarks, GoOnlyOnceAMemberHasVouchedForLaterOnes) {
  Marks marks;
  uint32_t index = 1;
  for (; index <= 2 * Marks::kKept; ++index) marks.take({index, index, 0});
  EXPECT_TRUE(marks.agree_with({1, 1, 1}));
  EXPECT_FALSE(marks.agree_with({1, 1, 2}));
  marks.take({index, index, index - 1});
  EXPECT_EQ(marks.in_order().size(), Marks::kKept + 1);
  EXPECT_TRUE(marks.agree_with({1, 1, 1}));
  EXPECT_THAT(marks.earlier_from(index - 2), ElementsAre(index - 2, index - 1));
}

}  // namespace
}  // namespace pagepool
