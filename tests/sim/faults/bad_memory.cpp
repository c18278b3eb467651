#include "faults/bad_memory.h"

#include "faults/damage.h"

namespace pagepool::sim {

BadMemory::BadMemory(Pool& pool, Referee& referee, Faults& faults, AdminWork& admin,
                     std::deque<Program>& programs)
    : pool_(pool),
      referee_(referee),
      faults_(faults),
      admin_(admin),
      programs_(programs),
      world_(pool.world()),
      random_(world_.random()) {}

void BadMemory::start(PageKey key) {
  key_ = key;
  const ShardProcess* any = &pool_.shards()[random_.below(pool_.shards().size())];
  const ShardProcess* bad = random_.percent(85) ? holder() : any;
  if (bad == nullptr) return;
  bad_ = &bad->computer();
  ends_ = faults_.until(random_.between(4, 14) * pool_.settings().grace());
  strikes_left_ = random_.between(1, 8);

  // Most of the rare moments follow a change of the placement closely.
  referee_.table().listen([this](Range range, const Placement& /*before*/, const Placement& /*after*/) {
    if (!range.contains(key_) || is_over()) return;
    const auto soon = [&] { return random_.spread(20us, 30ms); };
    if (random_.percent(50)) world_.after(soon(), [this] { flip(); });
    if (random_.percent(60)) world_.after(soon(), [this] { poke(); });
    if (random_.percent(30)) world_.after(soon(), [this] { strike(); });
  });
  for (uint64_t count = random_.below(4); count > 0; --count)
    world_.after(random_.up_to(ends_ - world_.now()), [this] { strike(); });
  for (uint64_t count = random_.below(60); count > 0; --count)
    world_.after(random_.up_to(ends_ - world_.now()), [this] { poke(); });
  if (random_.percent(70)) return evict_under_writes();
  flip();
  strike();
}

ShardProcess* BadMemory::holder() const {
  const Placement& run = referee_.table().placement(key_);
  std::vector<ShardId> shards{run.primary, run.backup,         run.incoming,
                              run.target,  run.lineage.former, run.lineage.survivor};
  std::erase(shards, kNoShard);
  return shards.empty() ? nullptr : pool_.shard(random_.pick(shards));
}

void BadMemory::flip() {
  if (is_over()) return;
  const uint32_t percent = random_.one_of({0U, 10U, 60U});
  for (const ShardProcess& shard : pool_.shards()) {
    if (!shard.alive() || &shard.computer() != bad_) continue;
    referee_.table().for_each_followed(kEverything, [&](PageKey key) {
      if (!random_.percent(key == key_ ? 90 : percent)) return;
      for (const StoredPage& copy : shard.copies_of(key)) flip_stored_bit(world_, referee_, shard, copy);
    });
  }
}

void BadMemory::poke() {
  for (Program& program : programs_) {
    if (random_.percent(70)) program.poke(only(key_));
  }
}

void BadMemory::stall(Computer& computer) {
  // A kill must cost no more than a stall.
  if (random_.percent(20)) return kills_.kill_on(computer);
  const Duration grace = pool_.settings().grace();
  const Time end = faults_.until(random_.percent(25) ? random_.spread(1ms, grace)
                                                     : grace + random_.up_to(random_.between(1, 6) * grace));
  world_.trace("== {} stalls", computer.name);
  computer.paused_until = std::max(computer.paused_until, end);
}

void BadMemory::strike() {
  ShardProcess* shard = holder();
  if (is_over() || strikes_left_ == 0 || shard == nullptr || !shard->alive()) return;
  --strikes_left_;
  const uint64_t choice = random_.below(100);
  if (choice < 35) return stall(shard->computer());
  if (choice < 45) return evict_under_writes();
  if (choice < 57) return faults_.strike(Fault::kKill, *bad_);
  if (choice < 67) return admin_.take_out(shard->server().name());
  if (choice < 72) return admin_.move_page(key_);
  if (choice < 76) return fence_all();
  if (choice < 84) {
    world_.trace("== {} runs short of memory", shard->name());
    return shard->run_short_of_memory(random_.between(0, 3),
                                      faults_.until(random_.up_to(4 * pool_.settings().grace())));
  }
  faults_.strike(random_.one_of({Fault::kReset, Fault::kDeafLink, Fault::kSlow, Fault::kCutDirectories}),
                 shard->computer());
}

// Only some of them have a write that is held.
void BadMemory::fence_all() {
  for (const Program& program : programs_) admin_.fence(program);
}

void BadMemory::evict_under_writes() {
  const Placement& run = referee_.table().placement(key_);
  const ShardProcess* primary = pool_.shard(run.primary);
  const ShardProcess* backup = pool_.shard(location_of(run).backup);
  if (primary == nullptr || backup == nullptr) return;
  const Duration lag = random_.spread(2ms, 40ms);
  backup->computer().slowness = lag;
  backup->computer().slow_until = faults_.until(3 * lag);
  poke();
  world_.after(random_.up_to(2 * lag), [this, &victim = random_.one_of({primary, backup})->computer()] {
    flip();
    stall(victim);
  });
}

}  // namespace pagepool::sim
