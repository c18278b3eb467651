// What clients are told of changes to the layouts that they hold.
#include <gmock/gmock.h>

#include "protocol/layout_messages.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class LayoutFeeds : public Stage {
 protected:
  void SetUp() override {
    start(6);
    opened = create("r", 1U << 20U);
    create("other", 1U << 16U);
    known = {opened.regions.at(0).id, opened.position.index};
    learn(opened.layout);
  }

  LinkId enrol() {
    const LinkId link = leader().connect(Role::kClient, now);
    std::ignore = ask<Enrolled>(link, Enrol{"idle", ++nonces});
    return link;
  }

  void follow(LinkId link) { deliver(leader().directory, link, FollowLayouts{1, {known}}, now); }

  void learn(const std::vector<LocatedRun>& runs) {
    for (const auto& [range, location] : runs) held.assign(range, location);
  }

  /// Returns how many runs it is told of.
  size_t catch_up() {
    const auto news = ask<LayoutNews>(enrol(), FollowLayouts{1, {known}});
    learn(news.runs);
    known.index = news.position.index;
    return news.runs.size();
  }

  void expect_current() {
    table().runs().for_each(keys_of(opened.regions.at(0)), [&](Range range, const Placement& run) {
      held.for_each(range, [&](Range /*part*/, const Location& at) { EXPECT_EQ(at, location_of(run)); });
    });
    EXPECT_EQ(held.first_from(keys_of(opened.regions.at(0)).end), nullptr) << "it did not ask for the other";
  }

  void lose(const std::string& name) {
    kill(name);
    run_until([&] { return server(name).members.empty(); });
    run_until_whole();
  }

  RegionReply opened;
  KnownLayout known;
  RangeMap<Location> held;
  uint64_t nonces = 0;
};

TEST_F(LayoutFeeds, AClientHearsOnlyWhatHasChangedEvenFromANewLeader) {
  lose("s0");
  kill_leader();
  EXPECT_LT(catch_up(), opened.layout.size());
  expect_current();
}

class LayoutFeedsWithSnapshots : public LayoutFeeds {
 protected:
  LayoutFeedsWithSnapshots() { settings.snapshot_log_bytes = 4096; }
};

TEST_F(LayoutFeedsWithSnapshots, ALeaderThatBeganFromALaterSnapshotSendsTheWholeLayout) {
  lose("s0");
  for (const uint64_t before = leader().directory.counters().snapshots;
       leader().directory.counters().snapshots < before + 2;)
    std::ignore = enrol();
  for (FakeProcess& process : processes) process.running = false;
  add_directory();
  run_until([&] { return find_leader() != nullptr; });
  catch_up();
  expect_current();
}

TEST_F(LayoutFeeds, ClientsAreToldBeforeAServerIsCalledSafeToSwitchOff) {
  const LinkId link = enrol();
  follow(link);
  admin({{"command", "drain"}, {"server", "s0"}});
  const auto listen = [&] {
    for (const auto& news : leader().network.take<LayoutNews>(link)) {
      learn(news.message.runs);
      known.index = news.message.position.index;
    }
  };
  do {
    listen();
  } while (status_of("s0")["drain"]["safe_to_switch_off"] != true);
  listen();
  const ShardId gone = server("s0").members.at(0)->id();
  held.for_each(kEverything, [&](Range /*range*/, const Location& location) {
    EXPECT_NE(location.primary, gone);
    EXPECT_NE(location.backup, gone);
  });
}

TEST_F(LayoutFeeds, ADropIsNews) {
  const LinkId link = enrol();
  follow(link);
  run_for(2s);
  std::ignore = leader().network.take<LayoutNews>(link);
  ASSERT_EQ(ask<RegionReply>(enrol(), drop_of("r")).status, Status::ok);
  run_for(2s);
  EXPECT_THAT(leader().network.take_one<LayoutNews>(link).dropped, testing::ElementsAre(known.region));
  EXPECT_THAT(ask<LayoutNews>(enrol(), FollowLayouts{1, {known}}).dropped,
              testing::ElementsAre(known.region));
}

TEST_F(LayoutFeeds, ManyClientsAreAnsweredInTurn) {
  std::vector<LinkId> links(400);
  std::ranges::generate(links, [&] { return enrol(); });
  known.index = 0;
  for (const LinkId link : links) follow(link);
  size_t answered = 0;
  run_until([&] {
    const size_t before = answered;
    for (const LinkId link : links) answered += leader().network.take<LayoutNews>(link).size();
    EXPECT_LT(answered - before, links.size() / 2);
    return answered == links.size();
  });
}

TEST_F(LayoutFeeds, ChangesToOtherRegionsCostAClientOnlyAnOccasionalPosition) {
  const LinkId link = enrol();
  follow(link);
  run_for(2s);
  std::ignore = leader().network.take<LayoutNews>(link);
  ASSERT_EQ(ask<RegionReply>(enrol(), drop_of("other")).status, Status::ok);
  const uint64_t index = table().totals().index;
  for (int second = 0; second < 60; ++second) {
    deliver(leader().directory, link, Presence{}, now);
    run_for(1s);
  }
  const auto news = leader().network.take_one<LayoutNews>(link);
  EXPECT_TRUE(news.runs.empty() && news.dropped.empty());
  EXPECT_GE(news.position.index, index);
}

TEST(LayoutChangesTest, KnowsHowFarBackItGoes) {
  constexpr uint64_t kChanges = 300'000;
  LayoutChanges changes;
  for (uint64_t index = 1; index <= kChanges; ++index) changes.add(index, only(index));
  EXPECT_FALSE(changes.goes_back_to(1));
  for (uint64_t index = 1; index <= kChanges; ++index) {
    if (!changes.goes_back_to(index)) continue;
    ASSERT_EQ(changes.after(index).size(), kChanges - index);
  }
}

}  // namespace
}  // namespace pagepool
