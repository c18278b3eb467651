// Who gets a ticket, and what shards are told about them.
#include <gmock/gmock.h>

#include "tests/directory/listed_clients.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

using testing::ElementsAre;

class Tickets : public MixedStage {
 protected:
  Enrolled enrol(uint64_t nonce, ClientId client = {}) {
    return ask<Enrolled>(leader().connect(Role::kClient, now), Enrol{"task", nonce, client});
  }
  /// The test takes over a shard, and returns its complete View. It is not for long, since it sends no
  /// Report.
  View join() {
    run_for(100ms);
    shard("s0").reaches_directory = false;
    link_ = leader().connect(Role::kServer, now);
    return ask<View>(link_, shard("s0").join);
  }
  std::vector<Sent<View>> news() {
    std::vector<Sent<View>> views;
    run_until([&] { return !(views = leader().network.take<View>(link_)).empty(); });
    return views;
  }
  static bool fits(const View& view, const Enrolled& enrolled) {
    return std::ranges::any_of(view.ranges.keys, [&](const KeyOfTickets& some) {
      return some.ids.contains(raw(enrolled.client)) &&
             ticket_of(enrolled.client, some.key) == enrolled.ticket;
    });
  }

  LinkId link_{};
};

TEST_F(Tickets, OutlastTheirLeaderAndTheNextHasAnotherKey) {
  start(3);
  const Enrolled first = enrol(1);
  kill_leader();
  const Enrolled second = enrol(2);
  EXPECT_EQ(enrol(1, first.client).ticket, first.ticket);
  const View view = join();
  EXPECT_TRUE(fits(view, first) && fits(view, second));
  ASSERT_EQ(view.ranges.keys.size(), 2);
  EXPECT_NE(view.ranges.keys[0].key, view.ranges.keys[1].key);
}

TEST_F(Tickets, AJobsStartAndItsFenceEachTakeOneRange) {
  constexpr uint64_t kTasks = 500;
  start(24, {.shards = 3});
  std::ignore = join();
  for (uint64_t nonce = 1; nonce <= kTasks; ++nonce) {
    deliver(leader().directory, leader().connect(Role::kClient, now),
            Enrol{.name = "task", .nonce = nonce, .job = "j"}, now);
  }
  const View started = news().at(0).message;
  EXPECT_THAT(started.ranges.enrolled, ElementsAre(1, kTasks));
  admin({{"command", "fence"}, {"job", "j"}, {"newest", kTasks}});
  const View fenced = news().at(0).message;
  EXPECT_THAT(fenced.ranges.retired, ElementsAre(1, kTasks));
  EXPECT_FALSE(fenced.is_unhurried);
  EXPECT_TRUE(started.enrolled.empty());
}

}  // namespace
}  // namespace pagepool
