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
