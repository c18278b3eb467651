// Servers are killed or stall one after another, and healthy clients keep their leases.
#include <gtest/gtest.h>

#include "pool/pool.h"

namespace pagepool::sim {
namespace {

class FaultsInTurn {
 public:
  explicit FaultsInTurn(uint64_t seed) : world_(seed, false) {
    for (uint32_t left = random_.between(2, 4); left > 0; --left) servers_.push_back(&pool_.add_server());
    world_.run_for(1s);
    for (const char* name : {"h0", "h1", "h2"}) {
      Client& client = *clients_.emplace_back(&pool_.add_client(pool_.add_computer(name)));
      const RegionVerb verb = clients_.size() == 1 ? RegionVerb::kCreate : RegionVerb::kOpen;
      client.post([&client, verb] { client.call(verb, "r", 1024, [](const CallResult& /*result*/) {}); });
      world_.run_for(500ms);
    }
  }

  /// Returns what it did, once that server runs again.
  std::string strike_next() {
    Server*& server = servers_[turn_++ % servers_.size()];
    const bool kills = random_.percent(50);
    const Duration length = random_.spread(10ms, 3s);
    const std::string story = fmt::format("{} of {} is {} for {} ms; ", server->name(), servers_.size(),
                                          kills ? "dead" : "stalled", length / 1ms);
    if (kills) {
      pool_.stop(*server, Server::State::kKilled);
    } else {
      server->computer->paused_until = world_.now() + length;
    }
    world_.run_for(length);
    if (kills) server = &pool_.revive(*server);
    world_.run_for(random_.spread(100us, 1s));
    return story;
  }

  [[nodiscard]] bool all_have_leases() const {
    return std::ranges::all_of(clients_,
                               [](const Client* client) { return client->client().lease().held(); });
  }

 private:
  World world_;
  Random& random_ = world_.random();
  Pool pool_{world_, {.most_shards = 2}};
  std::vector<Server*> servers_;
  std::vector<Client*> clients_;
  size_t turn_ = 0;
};

TEST(Leases, OutlastServersThatFailInTurn) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    FaultsInTurn faults(seed);
    ASSERT_TRUE(faults.all_have_leases());
    std::string story;
    for (int left = 12; left > 0 && faults.all_have_leases(); --left) story += faults.strike_next();
    EXPECT_TRUE(faults.all_have_leases()) << "seed " << seed << ": " << story;
  }
}

}  // namespace
}  // namespace pagepool::sim
