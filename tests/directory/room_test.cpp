// Whatever the pool has accepted, it repairs after the loss of any one server, and drains from it.
#include <random>

#include "directory/planning/capacity.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Room : public Stage {
 protected:
  /// With rebalancing off, so that nothing but the repair moves a copy.
  void start_with(const std::vector<ServerOptions>& servers) {
    add_directory();
    for (size_t index = 0; const ServerOptions& options : servers)
      add_server("s" + std::to_string(index++), options);
    run_for(1s);
    admin({{"command", "rebalance"}, {"enabled", false}});
  }

  /// Creates regions of up to `pages` until the pool refuses even a single page.
  void fill(uint64_t pages) {
    while (pages > 0) {
      if (create("r" + std::to_string(table().regions().size()), pages).status != Status::ok) pages /= 2;
    }
  }

  bool is_last_of_two_zones(const ServerEntry& lost) {
    std::set<std::string> zones;
    for (const ServerEntry* other : directory::servers_that_take_copies(table(), nullptr))
      zones.insert(other->zone());
    return zones.size() == 1 && !zones.contains(lost.zone());
  }

  void give_up(const std::string& name) {
    run_for(5s);
    EXPECT_EQ(status()["pages_in_one_zone"], 0);
    EXPECT_EQ(status()["zone_bound_servers"], Json::array({name}));
    ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", name}})["ok"], true);
  }

  void lose(const std::string& name) {
    kill(name);
    run_until([&] { return server(name).members.empty(); });
    if (is_last_of_two_zones(server(name))) give_up(name);
    run_until_whole();
    for (const auto& [range, run] : all_runs()) EXPECT_NE(name_of(run.primary), name_of(run.backup));
    for (const auto& [id, shard] : table().shards())
      EXPECT_LE(shard.usage.copies, shard.record.capacity_pages);
    run_for(2 * settings.grace());  // Until the pieces have been folded.
    expect_views_agree();
  }
};

TEST_F(Room, OtherPagesMoveAsideWhenTheOnlyRoomIsBesideTheSurvivingCopy) {
  constexpr uint64_t kMebibyte = 256;
  const ServerOptions small{.capacity_pages = 512 * kMebibyte};
  const ServerOptions large{.capacity_pages = 1024 * kMebibyte};
  start_with({small, small, large, large});
  ASSERT_EQ(create("r", 1000 * kMebibyte).status, Status::ok);
  const uint64_t lost = server("s3").usage.copies;
  lose("s3");
  EXPECT_GT(copies_moved, lost);
  // No more has moved than had to: every place that was cleared is taken.
  for (const char* name : {"s0", "s1"}) EXPECT_EQ(server(name).usage.copies, small.capacity_pages);
}

TEST_F(Room, APoolThatHasUsedItsReserveRepairsWhatFitsAndThenRests) {
  start_with(std::vector<ServerOptions>(4, {.capacity_pages = 1000}));
  ASSERT_EQ(create("r", 1400).status, Status::ok);
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "s0"}, {"use_reserve", true}})["ok"], true);
  run_until([&] { return status_of("s0")["state"] == "drained"; });
  kill("s1");
  run_for(3s);
  EXPECT_EQ(status()["pages_short_of_copies"], 800);
  EXPECT_EQ(server("s0").usage.copies, 0);
  const uint64_t moved = copies_moved;
  run_for(10s);
  EXPECT_EQ(copies_moved, moved);
}

class AnyPool : public Room, public testing::WithParamInterface<uint64_t> {
 protected:
  uint64_t draw(uint64_t least, uint64_t most) { return least + random_() % (most - least + 1); }

  /// Equal servers, or ones of very different sizes, in up to three zones or each in its own.
  void start_at_random() {
    std::vector<ServerOptions> servers(draw(0, 3) == 0 ? draw(8, 16) : draw(3, 6));
    const uint64_t zones = draw(0, 3);
    const bool equal = draw(0, 3) == 0;
    for (size_t index = 0; ServerOptions & server : servers) {
      server = {.capacity_pages = equal ? 1000 : draw(100, 3000),
                .shards = equal ? 2 : static_cast<uint32_t>(draw(1, 3)),
                .zone = "z" + std::to_string(zones == 0 ? index++ : draw(1, zones))};
    }
    start_with(servers);
    fill(draw(1000, 20'000));
  }

  std::string draw_victim() {
    const auto servers = directory::servers_that_take_copies(table(), nullptr);
    return (draw(0, 1) == 0 ? std::ranges::max(servers, {}, &ServerEntry::capacity)
                            : servers[draw(0, servers.size() - 1)])
        ->name();
  }

 private:
  std::mt19937_64 random_{GetParam()};
};

TEST_P(AnyPool, RepairsAllThatItAccepted) {
  start_at_random();
  lose(draw_victim());
}

TEST_P(AnyPool, EndsADrainThatItAcceptedAndKeepsZonesApartUnlessAllowed) {
  start_at_random();
  const std::string name = draw_victim();
  const uint64_t in_one_zone = status()["pages_in_one_zone"];
  Json drain{{"command", "drain"}, {"server", name}, {"use_reserve", true}};
  if (admin(drain)["ok"] == true) {
    run_until([&] {
      return server(name).usage.copies == 0 ||
             (table().moves().empty() && !status_of(name)["drain"]["blocked"].is_null());
    });
    EXPECT_LE(status()["pages_in_one_zone"], in_one_zone);
  }
  drain["allow_same_zone"] = true;
  ASSERT_EQ(admin(drain)["ok"], true);
  run_until([&] { return server(name).usage.copies == 0; });
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnyPool, testing::Range<uint64_t>(0, 100));

}  // namespace
}  // namespace pagepool
