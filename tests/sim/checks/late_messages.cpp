#include "checks/late_messages.h"

#include "pool/client.h"

namespace pagepool::sim {

void LateMessages::on_sent(Socket& from, const Frame& frame) {
  if (from.owner->job() == Job::kHost) on_host_sent(from, frame);
  if (from.peer->owner == nullptr || from.peer->owner->job() != Job::kHost) return;
  // The promise assumes that the node's clock runs.
  if (from.owner->job() == Job::kNode && from.computer->clock.stopped_until() == Time{})
    on_node_sent(from, frame);
}

void LateMessages::on_host_sent(const Socket& from, const Frame& frame) {
  const LinkId link = from.peer->id;
  if (frame.type == Renew::kType) asked_[link] = from.owner->world().now() + term_;
  if_holds<Access>(frame, [&](const Access& access) { sent_under_[{link, access.tag}] = asked_.at(link); });
}

void LateMessages::on_node_sent(const Socket& from, const Frame& frame) {
  const Actor& node = *from.owner;
  const Time now = node.world().now();
  const auto& host = static_cast<const Client&>(*from.peer->owner);
  const std::pair<const Actor*, uint64_t> pair{&node, host.first_id()};
  if_holds<HostWelcome>(frame, [&](const HostWelcome& welcome) {
    if (welcome.standing == Standing::kNew) granted_[pair] = now + term_;
  });
  if (frame.type == Renewed::kType) {
    Time& granted = granted_.at(pair);
    POOL_CHECK(now <= granted, "P4: {} renews the lease of {} after it should have ended", node.name(),
               host.name());
    granted = std::max(granted, asked_.at(from.id));
  }
  arrivals_.if_served(from, frame, [&](const Arrivals::Arrival& arrival, const Answer& answer) {
    // A write that was taken in time may be answered later.
    const Time taken = is_write(arrival.access.operation) ? arrival.time : now;
    POOL_CHECK(taken <= sent_under_.at(std::pair{from.id, answer.tag}),
               "P4: {} serves {} after the end of the lease that the access was sent under", node.name(),
               host.name());
  });
}

}  // namespace pagepool::sim
