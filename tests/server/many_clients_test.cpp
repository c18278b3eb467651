// What a shard does for each of its clients comes in slices, and still reaches them all.
#include <set>

#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class ManyClients : public ShardStage {
 protected:
  static constexpr uint64_t kClients = raw(kNewestClient);

  /// Passes two sweeps, and returns whose confirmations went on `link`.
  std::set<ClientId> passed_on(LinkId link) {
    std::set<ClientId> clients;
    for (int beat = 0; beat < 8; ++beat) {
      pass(Settings{}.heartbeat);
      for (const auto& [ping, none] : network_.take<Ping>(link)) tell(link, Pong{ping.number, ping.asked});
      for (const auto& [news, none] : network_.take<Confirmations>(link)) {
        EXPECT_LE(news.clients.size(), kItemsInSlice);
        for (const ClientConfirmation& item : news.clients) clients.insert(item.client);
      }
    }
    return clients;
  }

  std::vector<LinkId> lease_all() {
    std::vector<LinkId> links;
    for (uint64_t client = 1; client <= kClients; ++client) {
      links.push_back(connect_client(client));
      tell(links.back(), Renew{now_, {10}, now_ + Settings{}.host_lease});
    }
    return links;
  }

  void retire_from(uint64_t first) {
    View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{1}, .newest = kThird};
    view.newest_client = kNewestClient;
    view.ranges.retired = {first, kClients + 1 - first};
    tell(directory(), view);
  }
};

TEST_F(ManyClients, ConfirmationsReachEachNewLinkUntilTheirClientsAreRetired) {
  start(pair(kSelf, kSecond, 1));
  const std::vector<LinkId> clients = lease_all();
  LinkId link = partner(kSecond);
  EXPECT_EQ(passed_on(link).size(), kClients);

  retire_from(701);
  EXPECT_TRUE(network_.is_open(clients.at(699)));
  EXPECT_FALSE(network_.is_open(clients.at(700)));
  EXPECT_EQ(shard_.stats().clients, 700);
  network_.close(link);
  shard_.on_close(link, CloseReason::kBroken, now_);
  link = network_.link_to(address_of(kSecond));
  EXPECT_EQ(passed_on(link).size(), 700);
}

TEST_F(ManyClients, AFenceOfARangeEndsJustItsSessionsAndIsReportedAtOnce) {
  start(pair(kSelf, kSecond, 1));
  const std::vector<LinkId> clients = lease_all();
  const LinkId link = partner(kSecond);
  ASSERT_EQ(passed_on(link).size(), kClients);
  std::ignore = network_.take<Report>(directory());

  View view{.self = kSelf, .position = {1, 2}, .horizon = Epoch{1}, .newest = kThird};
  view.newest_client = kNewestClient;
  view.ranges.retired = {101, 600};
  tell(directory(), view);
  EXPECT_EQ(network_.take_one<Report>(directory()).settled, 2);
  for (uint64_t client = 1; client <= kClients; ++client)
    ASSERT_EQ(network_.is_open(clients.at(client - 1)), client <= 100 || client > 700) << client;
  network_.close(link);
  shard_.on_close(link, CloseReason::kBroken, now_);
  EXPECT_EQ(passed_on(network_.link_to(address_of(kSecond))).size(), 400);
}

TEST_F(ManyClients, TheDirectoryHearsOfEveryLease) {
  start(pair(kSelf, kSecond, 1));
  pass(Settings{}.host_retirement / 8 - 1s);
  lease_all();
  std::set<ClientId> listed;
  for (int beat = 0; beat < 60; ++beat) {
    pass(Settings{}.heartbeat);
    for (const auto& [report, none] : network_.take<Report>(directory())) {
      EXPECT_LT(report.leased_clients.size(), kClients);
      listed.insert(report.leased_clients.begin(), report.leased_clients.end());
    }
  }
  EXPECT_EQ(listed.size(), kClients);
}

TEST_F(ManyClients, EveryLapsedSessionEnds) {
  start(pair(kSelf, kSecond, 1));
  lease_all();
  pass(Settings{}.host_lease);
  for (int beat = 0; beat < 40; ++beat) pass(Settings{}.heartbeat);
  EXPECT_EQ(shard_.stats().clients, 0);
}

TEST_F(ManyClients, ARunThatComesBackBeforeItHasBeenErasedStartsEmpty) {
  start(pair(kSelf, kSecond, 1));
  const LinkId client = connect_client(1);
  write(client, 1, 1, 0xaa);
  confirm_writes(kSecond);
  View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{3}, .newest = kThird};
  view.newest_client = kNewestClient;
  view.runs = {{kRun, pair(kSecond, kThird, 2)}, {kRun, pair(kSelf, kSecond, 3)}};
  deliver(shard_, directory(), view, now_);
  EXPECT_EQ(shard_.stats().pages_held, 0);
  EXPECT_TRUE(shard_.context()->copies.unwanted.empty()) << "or what it stores next would be erased";
}

}  // namespace
}  // namespace pagepool
