// Cascades with a fixed course. Each leaves a primary acting on a placement that the table has replaced.
#include "faults/cascade.h"

namespace pagepool::sim {

void Cascade::direct(Course course) {
  const ShardProcess* primary = pool_.shard(table_.placement(key_).primary);
  if (primary == nullptr) return;
  keep_reading();
  if (course == Course::kSoloSurvivor) strand_solo_survivor(*primary);
  if (course == Course::kReplacedTwice) replace_twice(*primary);
  if (course == Course::kStoppedClocks) sleep_through_failover(*primary);
  if (course == Course::kDrainedBackup) drain_behind_primary(*primary);
  if (course == Course::kUnheardAppointment) move_backup_under_a_write();
  if (course == Course::kReaderAcrossTheCut) depose_between_reader_and_backup(*primary);
  if (course == Course::kOutdatedAttester) outdate_attester(*primary);
  if (course == Course::kPauseAndCrashWithNoRoom) pause_and_crash_with_no_room();
  if (course == Course::kPartnersWithoutDirectory) cut_pair_from_directories(*primary);
}

// For so long that they take detours, on which they then hear of a fence and of a move.
void Cascade::cut_pair_from_directories(const ShardProcess& primary) {
  const ShardProcess* backup = pool_.shard(table_.placement(key_).backup);
  if (backup == nullptr) return;
  const Duration grace = pool_.settings().grace();
  const Time mended = faults_.until(44 * grace);
  for (DirectoryProcess* directory : pool_.directories())
    faults_.cut(directory->computer(), {&primary.computer(), &backup->computer()}, mended, false);
  world_.after(random_.between(30, 38) * grace, [this] {
    admin_.fence(programs_.back());
    admin_.move_page(key_);
  });
}

void Cascade::keep_reading() {
  if (world_.now() >= ends_) return;
  programs_.front().peek(key_);
  world_.after(random_.up_to(100ms), [this] { keep_reading(); });
}

// With no other server left, the survivor reads without a lease. Then it is cut off, and the others come
// back.
void Cascade::strand_solo_survivor(const ShardProcess& survivor) {
  const Time back = world_.now() + 2 * pool_.settings().grace();
  for (Server* server : pool_.running_servers()) {
    if (server != &survivor.server()) faults_.cut(*server->computer, faults_.computers(), back, false);
  }
  once([](const Placement& run) { return run.lineage.solo; },
       [this, &survivor](const Placement& /*run*/) {
         world_.after(10ms, [this, &survivor] {
           world_.count("sim_solo_survivor_marooned");
           maroon({&survivor.computer()}, ends_);
           if (pool_.running_servers().size() < 3) add_spare();
         });
       });
}

// A pool of two, most often beside a server that is drained or has next to no room, and so can only be a
// witness.
void Cascade::pause_and_crash_with_no_room() {
  ends_ = faults_.until(16 * pool_.settings().grace());
  if (random_.percent(35)) {
    add_spare();
    world_.after(100ms, [this, name = pool_.servers().back().name()] { admin_.take_out(name); });
  } else if (random_.percent(60)) {
    const Server& small = pool_.add_server(1);
    // The survivor is then solo at first, or loses its witness, and gets one later.
    if (random_.percent(40))
      world_.after(random_.up_to(1s), [this, &small] {
        faults_.cut(*small.computer, faults_.computers(), faults_.until(600ms), false);
      });
  }
  world_.after(500ms, [this] { lose_acknowledgements_and_primary(); });
}

// The backup has writes that the primary has not finished, and then misses some more.
void Cascade::lose_acknowledgements_and_primary() {
  const Placement& run = table_.placement(key_);
  const ShardProcess* primary = pool_.shard(run.primary);
  const ShardProcess* backup = pool_.shard(run.backup);
  if (primary == nullptr || backup == nullptr) return;
  const Time back = faults_.until(random_.between(3, 7) * pool_.settings().grace());
  pool_.wire().cut(backup->computer(), primary->computer(), back);
  world_.after(random_.up_to(30ms), [=, this] {
    pool_.wire().cut(primary->computer(), backup->computer(), back);
    world_.after(random_.up_to(20ms),
                 [=, this] { faults_.cut(primary->computer(), faults_.computers(), back, false); });
  });
  if (random_.percent(30))
    world_.after(random_.spread(30ms, 3s), [=, this] { kills_.kill_on(primary->computer()); });
  once([](const Placement& now) { return now.lineage.solo || now.lineage.witness != kNoShard; },
       [this](const Placement& /*now*/) {
         world_.after(random_.spread(1ms, 4s), [this] { lose_lone_survivor(table_.placement(key_)); });
       });
}

// It crashes, or is cut off with a reader. Then it may still reach its witness, which may lose the directory.
void Cascade::lose_lone_survivor(const Placement& run) {
  const ShardProcess* survivor = pool_.shard(run.primary);
  const ShardProcess* witness = pool_.shard(run.lineage.witness);
  if (survivor == nullptr || world_.now() >= ends_) return;
  world_.count("sim_lone_survivor_lost");
  world_.after(random_.up_to(2s), [this] { add_spare(); });
  if (random_.percent(15)) admin_.fence(programs_.back());
  if (random_.percent(30)) return faults_.strike(Fault::kKill, survivor->computer());
  if (witness == nullptr || random_.percent(40)) return maroon({&survivor->computer()}, ends_);
  Computer& reader = programs_.front().client().computer();
  std::vector<Computer*> others = faults_.computers();
  std::erase_if(others, [&](Computer* other) { return other == &reader || other == &witness->computer(); });
  faults_.cut(survivor->computer(), others, ends_, false);
  faults_.cut(survivor->computer(), {&witness->computer()}, soon(), false);
  faults_.cut(reader, others, ends_, false);
  if (random_.percent(50))
    world_.after(random_.up_to(3s), [=, this] { cut_from_directories({&witness->computer()}); });
}

// The first primary's read lease outlasts two changes of primary, and the third primary never granted it.
void Cascade::replace_twice(const ShardProcess& primary) {
  maroon({&primary.computer()}, ends_);
  once(
      [first = primary.id()](const Placement& run) { return run.primary != first && run.backup != kNoShard; },
      [this](const Placement& run) {
        const ShardProcess* second = pool_.shard(run.primary);
        if (second == nullptr) return;
        world_.count("sim_promoted_primary_replaced");
        if (random_.percent(25)) return faults_.strike(Fault::kKill, second->computer());
        for (const auto delay : {0ms, 50ms, 100ms}) world_.after(delay, [this] { admin_.move_page(key_); });
      });
}

// The primary wakes with time left on its read lease by its own clock, and perhaps by the client's too.
void Cascade::sleep_through_failover(const ShardProcess& primary) {
  const Settings& settings = pool_.settings();
  const Time wakes = std::min(ends_ - 100ms, world_.now() + 2 * settings.grace() + settings.read_lease);
  world_.count("sim_primary_slept_through_failover");
  maroon({&primary.computer()}, ends_);
  faults_.freeze(primary.computer(), wakes);
  if (random_.percent(60)) faults_.freeze(programs_.front().client().computer(), wakes);
}

// The primary loses the directory just before it would hear that its backup has moved.
void Cascade::drain_behind_primary(const ShardProcess& primary) {
  const ShardProcess* backup = pool_.shard(table_.placement(key_).backup);
  if (backup == nullptr) return;
  admin_.take_out(backup->server().name());
  once([old = backup->id()](const Placement& run) { return run.backup != old; },
       [this, &primary](const Placement& /*run*/) {
         faults_.strike(Fault::kCutDirectories, primary.computer());
       });
}

void Cascade::cut_from_directories(const std::vector<Computer*>& group) {
  for (DirectoryProcess* directory : pool_.directories())
    faults_.cut(directory->computer(), group, ends_, false);
}

// The primary is evicted, and then reaches its old backup again. Neither it nor the reader reaches a
// directory.
void Cascade::depose_between_reader_and_backup(const ShardProcess& primary) {
  Computer& reader = programs_.front().client().computer();
  std::vector<Computer*> others = faults_.computers();
  std::erase(others, &reader);
  faults_.cut(primary.computer(), others, soon(), false);
  cut_from_directories({&reader, &primary.computer()});
}

// The reader sleeps through a move of the backup, and a failover of which the old backup hears nothing.
void Cascade::outdate_attester(const ShardProcess& primary) {
  const ShardProcess* backup = pool_.shard(table_.placement(key_).backup);
  if (backup == nullptr) return;
  faults_.freeze(programs_.front().client().computer(),
                 std::min(ends_, world_.now() + 3 * pool_.settings().grace()));
  admin_.take_out(backup->server().name());
  once([old = backup->id()](const Placement& run) { return run.backup != old; },
       [this, &primary, backup](const Placement& /*run*/) {
         Computer& reader = programs_.front().client().computer();
         std::vector<Computer*> others = faults_.computers();
         std::erase_if(others,
                       [&](Computer* other) { return other == &reader || other == &backup->computer(); });
         faults_.cut(primary.computer(), others, ends_, false);
         cut_from_directories({&reader, &backup->computer()});
       });
}

// The move of a few pages takes under a millisecond, so the faults begin at the very commit that starts it.
void Cascade::move_backup_under_a_write() {
  const ShardProcess* backup = pool_.shard(table_.placement(key_).backup);
  if (backup == nullptr) return;
  admin_.take_out(backup->server().name());
  table_.listen(
      [this, struck = false](Range range, const Placement& /*before*/, const Placement& run) mutable {
        const bool moves = range.contains(key_) && run.backup != kNoShard && run.incoming != kNoShard;
        if (moves && world_.now() < ends_ && !std::exchange(struck, true)) drop_write_at_newcomer(run);
      });
}

// Only the newcomer takes the primary's last writes. It is evicted before it hears that it must discard them,
// comes back, and is filled.
void Cascade::drop_write_at_newcomer(const Placement& run) {
  const ShardProcess* primary = pool_.shard(run.primary);
  const ShardProcess* backup = pool_.shard(run.backup);
  const ShardProcess* newcomer = pool_.shard(run.incoming);
  if (primary == nullptr || backup == nullptr || newcomer == nullptr) return;
  const Duration grace = pool_.settings().grace();
  const Time last = faults_.until(3 * grace);
  pool_.wire().cut(primary->computer(), backup->computer(), last);
  for (const DirectoryProcess* directory : pool_.directories())
    pool_.wire().cut(primary->computer(), directory->computer(), last);
  for (const auto delay : {12ms, 14ms, 16ms, 18ms})
    world_.after(delay, [this] { programs_.front().poke(only(key_)); });
  world_.after(25ms, [=, this] {
    // A later write of the same client would hide the record of this one.
    Computer& client = programs_.front().client().computer();
    client.paused_until = std::max(client.paused_until, last);
    for (const DirectoryProcess* directory : pool_.directories())
      pool_.wire().cut(directory->computer(), newcomer->computer(), world_.now() + grace);
    faults_.cut(primary->computer(), faults_.computers(), last, false);
  });
  once([id = run.incoming](const Placement& now) { return now.lineage.is_partial_backup(id); },
       [=, this](const Placement& /*now*/) {
         world_.count("sim_appointment_unheard");
         faults_.cut(newcomer->computer(), faults_.computers(), world_.now() + grace, false);
       });
}

void Cascade::once(const std::function<bool(const Placement&)>& holds,
                   const std::function<void(const Placement&)>& act) {
  if (world_.now() >= ends_) return;
  if (const Placement& run = table_.placement(key_); holds(run)) return act(run);
  world_.after(1ms, [=, this] { once(holds, act); });
}

}  // namespace pagepool::sim
