#include "faults/damage.h"

namespace pagepool::sim {

void flip_stored_bit(World& world, Referee& referee, const ShardProcess& shard, const StoredPage& copy) {
  world.trace("== a bit flips in version {} of page {} on {}", copy.stamp.version.count,
              describe_page(copy.key), shard.name());
  // The bytes are in one of the simulator's own blocks. Small operations work on the first words.
  flip_bit({const_cast<std::byte*>(copy.data.data()), world.random().one_of<size_t>({16, kPageSize})},
           world.random());
  referee.damage(copy.key, shard.server());
}

void flip_stored_bit(World& world, Referee& referee, const ShardProcess& shard, PageKey key) {
  if (const StoredPage copy = shard.find(key); !copy.data.empty())
    flip_stored_bit(world, referee, shard, copy);
}

namespace {

void flip_and_stall(Pool& pool, Referee& referee, Faults& faults, PageKey key, uint32_t percent_on_primary) {
  World& world = pool.world();
  Random& random = world.random();
  const Placement& run = referee.table().placement(key);
  ShardProcess* sound = pool.shard(run.primary);
  ShardProcess* damaged = pool.shard(run.backup);
  if (sound == nullptr || damaged == nullptr) return;
  if (random.percent(percent_on_primary)) std::swap(sound, damaged);
  referee.table().for_each_followed(kEverything, [&](PageKey other) {
    if (random.percent(60)) flip_stored_bit(world, referee, *damaged, other);
  });

  const Duration grace = pool.settings().grace();
  const auto stall = [&](const ShardProcess& shard, Duration delay, Duration length) {
    world.after(delay, [&world, &computer = shard.computer(), end = faults.until(delay + length)] {
      world.trace("== {} stalls until {:.6f}", computer.name, seconds(end));
      computer.paused_until = std::max(computer.paused_until, end);
    });
  };
  stall(*sound, 0s, 2 * grace + random.up_to(8 * grace));
  stall(*damaged, random.percent(30) ? 0s : random.up_to(4 * grace), grace + random.up_to(2 * grace));
  for (uint64_t more = random.below(4); more > 0; --more) {
    const ShardProcess& any = pool.shards()[random.below(pool.shards().size())];
    stall(*random.one_of<const ShardProcess*>({sound, damaged, &any}), random.up_to(10 * grace),
          grace + random.up_to(2 * grace));
  }
}

void await_unfinished_write(Pool& pool, Referee& referee, Faults& faults, PageKey key, Time deadline) {
  const ShardProcess* primary = pool.shard(referee.table().placement(key).primary);
  if (primary == nullptr || primary->shard().stats().unfinished_writes > 0 || pool.world().now() >= deadline)
    return flip_and_stall(pool, referee, faults, key, 60);
  pool.world().after(50us,
                     [&, key, deadline] { await_unfinished_write(pool, referee, faults, key, deadline); });
}

}  // namespace

void stall_around_damage(Pool& pool, Referee& referee, Faults& faults, PageKey key) {
  if (pool.world().random().percent(50)) return flip_and_stall(pool, referee, faults, key, 30);
  await_unfinished_write(pool, referee, faults, key, pool.world().now() + 100ms);
}

}  // namespace pagepool::sim
