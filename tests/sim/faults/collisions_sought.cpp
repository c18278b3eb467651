// Each trial seeks one meeting, so that no pair of activities is left to chance.
#include "faults/collisions.h"

namespace pagepool::sim {

void Collisions::seek() {
  if (world_.now() >= ends_) return;
  world_.after(random_.spread(200ms, 600ms), [this] { seek(); });
  const Region* region = referee_.table().table().region_named(kAimedRegion);
  if (region == nullptr) return make_region();
  // A region is sealed only once, and then cannot grow.
  if (referee_.table().table().regions().at(region->id).sealed) return begin(Activity::kMake);
  if (sought_.quicker == Activity::kCancel) begin(Activity::kDrain);
  if (sought_.quicker < Activity::kFailover) begin(sought_.quicker);
  begin(sought_.slower);
}

void Collisions::on_seen(Activity activity, uint32_t region) {
  if (activity != sought_.slower || world_.now() >= ends_ || world_.now() < next_answer_) return;
  const Table& table = referee_.table().table();
  const auto record = table.regions().find(region);
  const bool is_elsewhere = record != table.regions().end() && record->second.region.name != kAimedRegion;
  if (is_elsewhere && sought_.quicker != Activity::kStop && sought_.quicker != Activity::kUpgrade) return;
  next_answer_ = world_.now() + 300ms;
  world_.after(0ns, [this] { begin(sought_.quicker); });
}

void Collisions::begin(Activity activity) {
  const Table& table = referee_.table().table();
  const Region* region = table.region_named(kAimedRegion);
  const bool has_region = region != nullptr;
  if (!has_region) region = table.region_named("r0");
  if (region == nullptr) return;
  const Aim aim = aim_at(keys_of(*region).end - 1).value();
  const Server* holder = holder_of(aim.run);
  world_.trace("== activity #{} is sought", raw(activity));
  use_pages(aim.range);
  switch (activity) {
    case Activity::kExpiry:
      return expire_slowly(aim);
    case Activity::kFold:
      if (holder != nullptr) admin_.drain_with(holder->name(), {{"batch", 1}, {"rate", 50 * kPageSize}});
      return grow(*region);
    case Activity::kTakeBack:
      return act(Act::kGrowUnheard, aim);
    case Activity::kReturn:
    case Activity::kFailover:
      return holder != nullptr ? kills_.kill_on(*holder->computer) : void();
    case Activity::kMake:
      act(Act::kDrop, aim);
      return make_region();
    case Activity::kReplace:
      return act(Act::kReplace, aim);
    case Activity::kRebalance:
      return act(Act::kRebalance, aim);
    case Activity::kRestart:
      return holder != nullptr ? restart(*holder) : void();
    case Activity::kDrain:
      if (holder != nullptr) admin_.drain_with(holder->name(), {{"rate", 10 * kPageSize}, {"paused", false}});
      return;
    case Activity::kStop:
      return pool_.admin().call({{"command", "stop"}});
    case Activity::kNewLeader:
      return act(Act::kKillLeader, aim);
    case Activity::kGrow:
      return act(random_.one_of({Act::kGrow, Act::kGrowUnheard}), aim);
    case Activity::kMove:
      return act(Act::kMove, aim);
    case Activity::kSeal:
      return act(Act::kSeal, aim);
    case Activity::kDrop:
      return act(Act::kDrop, aim);
    case Activity::kCancel:
      for (const Server& server : pool_.servers()) {
        if (admin_.is_draining(server)) admin_.drain_with(server.name(), {{"paused", true}});
      }
      return;
    case Activity::kUpgrade:
      return pool_.admin().call({{"command", "upgrade"}, {"level", kLevels.newest}});
  }
}

// A region stays closed for as long as one server has not heard of that.
void Collisions::expire_slowly(const Aim& aim) {
  if (referee_.table().table().regions().at(aim.region.id).expires_s != 0) {
    const Placement& elsewhere = referee_.table().placement(keys_of(aim.region).first);
    return hide_from_leader(elsewhere.backup, 500ms);
  }
  act(Act::kExpire, aim);
}

}  // namespace pagepool::sim
