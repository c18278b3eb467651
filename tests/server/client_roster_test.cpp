#include "server/client_roster.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "protocol/directory_messages.h"

namespace pagepool {
namespace {

constexpr ClientId kEarly{1};
constexpr ClientId kAbsent{2};
constexpr ClientId kLate{1000};
constexpr ClientId kLater{1001};

TEST(ClientRoster, ACompleteViewReplacesOnlyThePartsThatItDoesNotKeep) {
  ClientRoster roster;
  roster.follow({.complete = true,
                 .enrolled = {{kEarly, 1}, {kLate, 2}},
                 .newest_client = kLate,
                 .ranges = {.timed_out = {raw(kAbsent), 1}}});
  roster.follow({.complete = true,
                 .enrolled = {{kLater, 3}},
                 .newest_client = kLater,
                 .kept_client_parts = uint64_t{1} << part_of(kEarly)});
  EXPECT_TRUE(roster.is_live(kEarly, 1));
  EXPECT_TRUE(roster.has_timed_out(kAbsent));
  EXPECT_TRUE(roster.is_retired(kLate));
  EXPECT_TRUE(roster.is_live(kLater, 3));
}

TEST(ClientRoster, ItNamesEachRetiredClientOnce) {
  using Clients = std::vector<Range>;
  ClientRoster roster;
  roster.follow(
      {.complete = true, .enrolled = {{kEarly, 1}, {kAbsent, 2}, {kLate, 3}}, .newest_client = kLate});
  View view{.newest_client = kLate};
  view.ranges.retired = {raw(kAbsent), 1};
  EXPECT_EQ(roster.follow(view), Clients{ids_of(kAbsent)});
  EXPECT_EQ(roster.follow(view), Clients{});
  EXPECT_EQ(roster.follow({.complete = true, .enrolled = {{kEarly, 1}}, .newest_client = kLate}),
            Clients{ids_of(kLate)});
}

TEST(ClientRoster, ItsDigestDependsOnWhatItHoldsAndNotOnHowThatCame) {
  ClientRoster gradual;
  gradual.follow({.complete = true, .enrolled = {{kEarly, 1}, {kAbsent, 2}, {kLate, 3}}});
  gradual.follow({.ranges = {.retired = pack_ids(std::vector{ids_of(kAbsent), ids_of(kLate)}),
                             .timed_out = {raw(kAbsent), 1}}});
  ClientRoster at_once;
  at_once.follow({.complete = true, .enrolled = {{kEarly, 1}}, .ranges = {.timed_out = {raw(kAbsent), 1}}});
  EXPECT_EQ(gradual.digest().parts(), at_once.digest().parts());

  at_once.follow({.complete = true, .enrolled = {{kEarly, 9}}, .ranges = {.timed_out = {raw(kAbsent), 1}}});
  EXPECT_NE(gradual.digest().parts(), at_once.digest().parts()) << "another process has that id";
}

constexpr TicketKey kKey{1, 2};

/// It enrols `ids` with tickets.
View news_of(Range ids, TicketKey key = kKey) {
  return {.newest_client = ClientId{ids.end - 1}, .ranges = {{{ids, key}}, pack_ids({&ids, 1})}};
}

TEST(ClientRoster, ATicketProvesOnlyItsOwnIdUnderItsOwnKey) {
  ClientRoster roster;
  roster.follow({.enrolled = {{kEarly, 9}}});
  roster.follow(news_of({2, 2000}));
  const uint64_t ticket = ticket_of(kLate, kKey);
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(roster.is_live(kLate, ticket_of(kLate, {1, 3})));
    EXPECT_FALSE(roster.is_live(kLate, 0));
    EXPECT_TRUE(roster.is_live(kLate, ticket));
    for (uint64_t other = 0; other < 2100; ++other)
      ASSERT_EQ(roster.is_live(ClientId{other}, ticket), ClientId{other} == kLate) << other;
  }
  EXPECT_TRUE(roster.is_live(kEarly, 9));
  EXPECT_FALSE(roster.is_live(kEarly, ticket_of(kEarly, kKey)));
  ASSERT_TRUE(roster.is_live(kLate, ticket));
  roster.follow({.newest_client = kLater, .ranges = {.retired = {raw(kLate), 1}}});
  EXPECT_FALSE(roster.is_live(kLate, ticket));
}

TEST(ClientRoster, ACompleteViewReplacesTheKeysOfThePartsThatItKeeps) {
  ClientRoster roster;
  roster.follow(news_of({1, 2000}));
  ASSERT_TRUE(roster.is_live(kLate, ticket_of(kLate, kKey)));
  const TicketKey other{3, 4};
  roster.follow({.complete = true, .kept_client_parts = UINT64_MAX, .ranges = {{{{1, 2000}, other}}}});
  EXPECT_FALSE(roster.is_live(kLate, ticket_of(kLate, kKey)));
  EXPECT_TRUE(roster.is_live(kLate, ticket_of(kLate, other)));
}

TEST(ClientRoster, ACompleteViewWithNoKeyForAnIdEndsItsTicket) {
  ClientRoster roster;
  roster.follow(news_of({1, 2000}));
  ASSERT_TRUE(roster.is_live(kLate, ticket_of(kLate, kKey)));
  roster.follow({.complete = true, .enrolled = {{kLate, 7}}, .newest_client = kLate});
  EXPECT_FALSE(roster.is_live(kLate, ticket_of(kLate, kKey)));
  EXPECT_TRUE(roster.is_live(kLate, 7));
}

TEST(ClientRoster, AJobComesAndGoesWithNoWorkForEachOfItsIds) {
  const Range job{5, 128'005};
  const uint64_t before = items_worked_on;
  ClientRoster roster;
  roster.follow(news_of(job));
  EXPECT_EQ(roster.follow({.ranges = {.retired = pack_ids({&job, 1})}}), std::vector{job});
  EXPECT_LT(items_worked_on - before, job.size() / 16);
  EXPECT_EQ(roster.digest().parts(), ClientDigest().parts());
}

TEST(ClientRoster, ItFollowsAnyRangesAsASetOfIdsWould) {
  constexpr uint64_t kIds = 1500;
  std::minstd_rand random(kIds);
  const auto draw = [&] {
    const uint64_t first = 1 + random() % (kIds - 200);
    return Range{first, first + 1 + random() % (random() % 2 == 0 ? 3 : 200)};
  };
  ClientRoster roster;
  std::set<uint64_t> live;
  for (int round = 0; round < 500; ++round) {
    const Range came = draw();
    const Range went = draw();
    View view = news_of(came);
    view.newest_client = ClientId{kIds};
    view.ranges.retired = pack_ids({&went, 1});
    view.complete = round % 10 == 0;
    view.kept_client_parts = random();

    std::set<uint64_t> gone = live;
    if (view.complete)
      std::erase_if(live,
                    [&](uint64_t id) { return (view.kept_client_parts >> part_of(ClientId{id}) & 1U) == 0; });
    for (uint64_t id = came.first; id < came.end; ++id) gone.insert(*live.insert(id).first);
    std::erase_if(live, [&](uint64_t id) { return went.contains(id); });
    std::erase_if(gone, [&](uint64_t id) { return live.contains(id); });

    std::set<uint64_t> named;
    for (const Range ids : roster.follow(view)) {
      for (uint64_t id = ids.first; id < ids.end; ++id) named.insert(id);
    }
    ASSERT_EQ(named, gone) << round;
    ClientDigest digest;
    for (uint64_t id = 1; id <= kIds; ++id) {
      ASSERT_EQ(roster.is_retired(ClientId{id}), !live.contains(id)) << round;
      if (live.contains(id)) digest.flip_live({id, id + 1});
    }
    ASSERT_EQ(roster.digest().parts(), digest.parts()) << round;
  }
}

}  // namespace
}  // namespace pagepool
