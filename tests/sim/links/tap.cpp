#include "links/tap.h"

#include "base/check.h"
#include "world/describe.h"

namespace pagepool::sim {

size_t Flow::pages_between(Time from, Time to) const {
  return static_cast<size_t>(std::ranges::lower_bound(times_, to) - std::ranges::lower_bound(times_, from));
}

double Flow::steady_rate() const {
  const size_t fifth = times_.size() / 5;
  return static_cast<double>(3 * fifth) / seconds(times_.at(4 * fifth) - times_.at(fifth));
}

double Flow::peak_rate(Duration span) const {
  size_t most = 0;
  for (const Time time : times_) most = std::max(most, pages_between(time, time + span));
  return static_cast<double>(most) / seconds(span);
}

const Flow& Tap::busiest(Priority priority) const {
  const auto& ports = ports_.at(raw(priority));
  POOL_CHECK(!ports.empty(), "nothing is copied at priority {}", raw(priority));
  return std::ranges::max_element(ports, {}, [](const auto& port) { return port.second.pages(); })->second;
}

void Tap::on_sent(Socket& from, const Frame& frame) {
  if_holds<Ask>(frame, [&](const Ask& ask) {
    priorities_[{from.owner, ask.transfer}] = ask.priority;
    auto& senders = asked_[from.peer->computer];
    senders[from.owner] += ask.pages;
    most_senders_ = std::max(most_senders_, senders.size());
  });
  if_holds<Credit>(frame, [&](const Credit& credit) {
    auto& senders = asked_[from.computer];
    if ((senders[from.peer->owner] -= credit.pages) <= 0) senders.erase(from.peer->owner);
  });
  if_holds<Pages>(frame, [&](const Pages& chunk) {
    // A move of pages that were never written asks for no credit.
    if (chunk.pages.empty() && !priorities_.contains({from.owner, chunk.transfer})) return;
    const auto priority = raw(priorities_.at({from.owner, chunk.transfer}));
    const Time now = from.owner->world().now();
    sent_.at(priority).add(now, chunk.pages.size());
    if (chunk.purpose == Purpose::kMove) count_frozen(*as_shard(*from.owner), chunk);
  });
}

void Tap::on_delivered(Socket& to, const Frame& frame) {
  if (frame.type == View::kType) sources_[to.owner].has_news = true;
  if_holds<Pages>(frame, [&](const Pages& chunk) {
    if (chunk.pages.empty() && !priorities_.contains({to.peer->owner, chunk.transfer})) return;
    auto& ports = ports_.at(raw(priorities_.at({to.peer->owner, chunk.transfer})));
    for (const std::string& port : {"from " + to.peer->computer->name, "to " + to.computer->name})
      ports[port].add(to.owner->world().now(), chunk.pages.size());
  });
}

void Tap::count_frozen(const ShardProcess& shard, const Pages& chunk) {
  Source& source = sources_[&shard];
  if (std::exchange(source.has_news, false)) {
    std::erase_if(source.frozen, [&](const auto& page) {
      const Placement* placement = shard.placement(page.first);
      return placement == nullptr || placement->target == kNoShard || placement->since != page.second;
    });
  }
  for (const PageHeader& page : chunk.pages) source.frozen[page.key] = chunk.epoch;
  most_frozen_ = std::max(most_frozen_, source.frozen.size());
}

}  // namespace pagepool::sim
