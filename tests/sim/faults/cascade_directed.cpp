// Cascades with a fixed course. Each leaves a primary acting on a placement that the table has replaced.
#include "faults/cascade.h"

namespace pagepool::sim {

void Cascade::direct(Course course) {
  const Node* primary = pool_.node(table_.placement(key_).primary);
  if (primary == nullptr) return;
  keep_reading();
  if (course == Course::kSoloKeeper) strand_solo_keeper(*primary);
  if (course == Course::kReplacedTwice) replace_twice(*primary);
  if (course == Course::kStoppedClocks) sleep_through_failover(*primary);
  if (course == Course::kDrainedBackup) drain_behind_primary(*primary);
}

void Cascade::keep_reading() {
  if (world_.now() >= ends_) return;
  programs_.front().peek(key_);
  world_.after(random_.up_to(100ms), [this] { keep_reading(); });
}

// With no other server left, the keeper reads without a lease. Then it is cut off, and the others come back.
void Cascade::strand_solo_keeper(const Node& keeper) {
  const Time back = world_.now() + 2 * pool_.settings().grace();
  for (Server* server : pool_.running_servers()) {
    if (server != &keeper.server()) faults_.cut(*server->computer, faults_.computers(), back, false);
  }
  once([](const Placement& run) { return run.lineage.solo; },
       [this, &keeper](const Placement& /*run*/) {
         world_.after(10ms, [this, &keeper] {
           world_.count("sim_solo_keeper_marooned");
           maroon({&keeper.computer()}, ends_);
           if (pool_.running_servers().size() < 3) add_spare();
         });
       });
}

// The first primary's read lease outlasts two changes of primary, and the third primary never granted it.
void Cascade::replace_twice(const Node& primary) {
  maroon({&primary.computer()}, ends_);
  once([first = primary.id()](const Placement& run) { return run.primary != first && run.backup != kNoNode; },
       [this](const Placement& run) {
         const Node* second = pool_.node(run.primary);
         if (second == nullptr) return;
         world_.count("sim_promoted_primary_replaced");
         if (random_.percent(25)) return faults_.strike(Fault::kKill, second->computer());
         for (const auto delay : {0ms, 50ms, 100ms}) world_.after(delay, [this] { admin_.move_page(key_); });
       });
}

// The primary wakes with time left on its read lease by its own clock, and perhaps by the host's too.
void Cascade::sleep_through_failover(const Node& primary) {
  const Settings& settings = pool_.settings();
  const Time wakes = std::min(ends_ - 100ms, world_.now() + 2 * settings.grace() + settings.read_lease);
  world_.count("sim_primary_slept_through_failover");
  maroon({&primary.computer()}, ends_);
  faults_.freeze(primary.computer(), wakes);
  if (random_.percent(60)) faults_.freeze(programs_.front().client().computer(), wakes);
}

// The primary loses the directory just before it would hear that its backup has moved.
void Cascade::drain_behind_primary(const Node& primary) {
  const Node* backup = pool_.node(table_.placement(key_).backup);
  if (backup == nullptr) return;
  admin_.take_out(backup->server().name());
  once([old = backup->id()](const Placement& run) { return run.backup != old; },
       [this, &primary](const Placement& /*run*/) {
         faults_.strike(Fault::kCutDirectories, primary.computer());
       });
}

void Cascade::once(const std::function<bool(const Placement&)>& holds,
                   const std::function<void(const Placement&)>& act) {
  if (world_.now() >= ends_) return;
  if (const Placement& run = table_.placement(key_); holds(run)) return act(run);
  world_.after(1ms, [=, this] { once(holds, act); });
}

}  // namespace pagepool::sim
