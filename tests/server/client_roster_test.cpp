#include "server/client_roster.h"

#include <gtest/gtest.h>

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
                 .timed_out = {kAbsent}});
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
  using Clients = std::vector<ClientId>;
  ClientRoster roster;
  roster.follow(
      {.complete = true, .enrolled = {{kEarly, 1}, {kAbsent, 2}, {kLate, 3}}, .newest_client = kLate});
  View view{.newest_client = kLate};
  view.retired = {kAbsent};
  EXPECT_EQ(roster.follow(view), Clients{kAbsent});
  EXPECT_EQ(roster.follow(view), Clients{});
  EXPECT_EQ(roster.follow({.complete = true, .enrolled = {{kEarly, 1}}, .newest_client = kLate}),
            Clients{kLate});
}

TEST(ClientRoster, ItsDigestDependsOnWhatItHoldsAndNotOnHowThatCame) {
  ClientRoster gradual;
  gradual.follow({.complete = true, .enrolled = {{kEarly, 1}, {kAbsent, 2}, {kLate, 3}}});
  gradual.follow({.retired = {kAbsent, kLate}, .timed_out = {kAbsent}});
  ClientRoster at_once;
  at_once.follow({.complete = true, .enrolled = {{kEarly, 1}}, .timed_out = {kAbsent}});
  EXPECT_EQ(gradual.digest().parts(), at_once.digest().parts());

  at_once.follow({.complete = true, .enrolled = {{kEarly, 9}}, .timed_out = {kAbsent}});
  EXPECT_NE(gradual.digest().parts(), at_once.digest().parts()) << "another process has that id";
}

}  // namespace
}  // namespace pagepool
