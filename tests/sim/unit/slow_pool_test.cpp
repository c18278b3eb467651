// A pool whose machines are short of packets must not add to its own load.
#include <gtest/gtest.h>

#include "checks/referee.h"
#include "faults/gray_failures.h"
#include "overload/load.h"
#include "pool/agents.h"

namespace pagepool::sim {
namespace {

class SlowPool : public testing::Test, Observer {
 protected:
  SlowPool() {
    for (int count = 0; count < 8; ++count) servers.push_back(pool.add_server().computer);
    world.run_for(1s);
    for (int index = 0; index < 4; ++index) {
      Computer& computer = pool.add_computer(fmt::format("h{}", index));
      if (index % 2 == 1) agents.start(computer);
      Client& client = *clients.emplace_back(&pool.add_client(computer));
      const RegionVerb verb = index == 0 ? RegionVerb::kCreate : RegionVerb::kOpen;
      client.post([&client, verb] { client.call(verb, "r", kPages, [](const CallResult& /*result*/) {}); });
      world.run_for(500ms);
    }
    pool.wire().watch(*this);
    std::vector<PageKey> pages;
    const Range keys = keys_of(table().regions().begin()->second.region);
    for (PageKey key = keys.first; key < keys.end; key += kPages / 2048) pages.push_back(key);
    load.emplace(world, referee, clients, pages);
    load->fill();
  }

  [[nodiscard]] const Table& table() const { return referee.table().table(); }
  [[nodiscard]] uint64_t evictions() const { return table().totals().evictions; }
  void offer(double rate) {
    load->set({.read_percent = 80, .timeout = 100ms, .rate = rate, .most_open = SIZE_MAX, .retries = true});
  }
  void cut(const Computer& one, const Computer& other, Duration length) {
    pool.wire().cut(one, other, world.now() + length);
    pool.wire().cut(other, one, world.now() + length);
  }

  /// One server after another is silent, loses a partner or stutters, and is then well. Returns the failures.
  uint64_t starve_in_turn(int spells) {
    uint64_t failed = 0;
    for (int spell = 0; spell < spells; ++spell) {
      Computer& victim = *servers[spell % servers.size()];
      const Duration length = spell % 3 == 2 ? 7s : random.spread(700ms, 3s);
      if (spell % 3 == 0) victim.paused_until = world.now() + length;
      if (spell % 3 == 1) cut(victim, *servers[(spell + 1) % servers.size()], 2 * length);
      if (spell % 3 == 2) stutter(world, victim, 100ms, world.now() + length);
      failed += load->measure(2 * length + 1s).failed;
    }
    return failed;
  }

  static constexpr uint64_t kPages = 1U << 18U;
  Random random{1};  ///< Not the world's, so the spells do not depend on the traffic.
  World world{1, false};
  Pool pool{world,
            {.settings = {.clock_drift_percent = 1}, .most_shards = 1, .shard_capacity_pages = kPages}};
  Referee referee{pool, false};
  Agents agents{pool};
  std::vector<Computer*> servers;
  std::vector<Client*> clients;
  std::optional<overload::Load> load;
  uint64_t attempts = 0;  ///< That reach shards.

 private:
  void on_delivered(Socket& to, const Frame& frame) override;
};

void SlowPool::on_delivered(Socket& to, const Frame& frame) {
  if (to.owner->job() != Job::kShard) return;
  std::ignore = dispatch<Access>(frame, [&](const Access& /*access*/, Bytes /*payload*/) { ++attempts; });
}

TEST_F(SlowPool, ServersThatStarveInTurnAreSoonLeftAloneButACrashIsNot) {
  offer(50);
  const uint64_t failed = starve_in_turn(12);
  const uint64_t at_first = evictions();
  const uint64_t failed_later = starve_in_turn(12);
  fmt::print("{} and {} evictions, {} and {} calls fail\n", at_first, evictions() - at_first, failed,
             failed_later);
  EXPECT_LE(evictions() - at_first, 1U);

  const uint64_t before = evictions();
  pool.stop(pool.servers().front(), Server::State::kKilled);
  world.run_for(50ms);
  EXPECT_EQ(evictions(), before + 1);
}

TEST_F(SlowPool, CallsThatAreMadeAgainThinOutAsOneLongCallWould) {
  // So many cuts evict nobody for 18 s.
  for (const Computer* one : servers) {
    for (const Computer* other : servers) {
      if (one < other) cut(*one, *other, 12s);
    }
  }
  constexpr double kWaiting = 200;
  offer(kWaiting);
  world.run_for(1s);
  offer(1e-3);
  world.run_for(5s);
  attempts = 0;
  world.run_for(5s);
  const double each_second = static_cast<double>(attempts) / kWaiting / 5;
  world.run_for(1s);
  Duration outage{};
  while (load->measure(100ms).failed > 0) outage += 100ms;
  fmt::print("{:.1f} attempts a second for each access, served {} ms after\n", each_second, outage / 1ms);
  EXPECT_LE(each_second, 3);
  EXPECT_LE(outage, 2s);
}

}  // namespace
}  // namespace pagepool::sim
