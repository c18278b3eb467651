#include "directory/balancing/balancer.h"

#include "directory/balancing/primaries.h"
#include "directory/planning/capacity.h"

namespace pagepool::directory {

void Balancer::set_order(const RebalanceOrder& order) {
  const bool halts = order.paused || (!order.enabled && term_.table.rebalance().enabled);
  term_.record(order);
  ++orders_;
  if (!halts) return;
  working_ = false;
  set_asked(false);
  round_.call_off();
}

void Balancer::run_now() {
  set_asked(true);
  hot_spots_.hurry();
  ++orders_;
}

void Balancer::set_asked(bool asked) {
  asked_ = asked;
  RebalanceOrder order = term_.table.rebalance();
  if (std::exchange(order.now, asked) != asked) term_.record(order);
}

void Balancer::run(bool draining) {
  if (std::exchange(shard_changes_, term_.shard_changes()) != term_.shard_changes())
    members_changed_ = term_.now();
  // Accesses are waiting, so this goes on whatever the order says, and beside a drain.
  if (relief_.fires(term_.now(), term_.watch.tick(), round_.mover.endings() + round_.throttling.findings()))
    relieve_throttled(round_);
  const Duration period = working_ ? term_.watch.tick() : term_.settings.grace();
  if (!trigger_.fires(term_.now(), period, round_.mover.endings() + orders_)) return;
  round_.expire_holds();
  if (!may_run(draining) || !round_.begin()) {
    hot_spots_.forget();
    working_ = false;
    return;
  }
  // Each waits for the one before it to have nothing left, so that none undoes another's moves half way.
  // Zones come first, because they decide what a failure costs, and a busy pool may always have hot spots.
  // Swaps come before those, because they may even out the load with nothing copied.
  const bool has_plans = tidier_.part_zones() || even_out_primaries(round_) || hot_spots_.run() ||
                         fullness_.run() || tidier_.gather_extents();
  working_ = has_plans || !term_.table.moves().empty();
  if (asked_ && !working_ && sees_every_server()) set_asked(false);
}

// A round leaves out the others, as it does most servers when a term has just begun.
bool Balancer::sees_every_server() const {
  return round_.chooser.takers().size() == servers_that_take_copies(term_.table, nullptr).size();
}

bool Balancer::may_run(bool draining) const {
  const RebalanceOrder& order = term_.table.rebalance();
  const auto is_repairing = [](const auto& listed) { return listed.second.repairing > 0; };
  if (draining || order.paused) return false;
  if (term_.table.damaged_pages() > 0 && std::ranges::any_of(term_.table.shards(), is_repairing))
    return false;
  // The delay lets an operator claim a new server as a replacement.
  return asked_ || (order.enabled && term_.now() - members_changed_ >= term_.settings.rebalance_delay);
}

}  // namespace pagepool::directory
