#include "agent/guest_leases.h"

namespace pagepool::agent {
namespace {

/// A guest can carry its lease over to a new link, or a new agent, as long as one of this many nodes answers.
constexpr size_t kMostVouchers = 8;
/// A renewal waits this fraction of a term for the machine's own renewals, before it costs one more.
constexpr int kPatienceFraction = 16;
constexpr size_t kAskedInHaste = 3;

}  // namespace

void GuestLeases::on_hello(Guest& guest, bool machine_has_lease, Instant now) {
  guest.dropped_at = now + settings_.host_lease;
  if (machine_has_lease) return welcome(guest, now);
  waiting_.insert(guest.link);
}

// Whether it has a lease to continue is for its first Renew to show. Until then its accesses are refused.
void GuestLeases::welcome(Guest& guest, Instant now) {
  guest.welcomed = true;
  guest.stamped = clocks_.mark();
  network_.send(guest.link, HostWelcome{Standing::kContinued, settings_.host_lease, now});
}

bool GuestLeases::on_renew(Guest& guest, Renew request, Instant now) {
  if (guest.renewal || !is_plausible(request.lease_end) || request.vouchers.size() > kMostVouchers)
    return false;
  const GuestLease wanted{std::min(request.lease_end, now + settings_.host_lease), guest.stamped};
  guest.renewal = {std::move(request), wanted, nodes_.order()};
  waiting_.insert(guest.link);
  const bool hurries = !guest.lease || guest.hurried > 0;
  seek_at_ = std::min(seek_at_, hurries ? now : now + settings_.host_lease / kPatienceFraction);
  return true;
}

void GuestLeases::on_renewed(NodeId node, uint64_t asked, Instant stamp, Instant now) {
  clocks_.observe(node, stamp, now);
  std::erase(answered_, node);
  answered_.push_front(node);
  if (answered_.size() > kMostVouchers) answered_.pop_back();

  absl::erase_if(waiting_, [&](LinkId link) {
    Guest* guest = guests_.find(link);
    if (guest == nullptr) return true;
    if (!guest->renewal) {
      welcome(*guest, now);
      return true;
    }
    const Guest::Renewal& renewal = *guest->renewal;
    // A lease that this node's clock cannot express might have no voucher for the next renewal.
    if (asked <= renewal.arrived || !clocks_.end_at(node, renewal.wanted)) return false;
    if (!is_vouched_for(*guest, renewal, node, stamp)) return false;
    grant(*guest, renewal, now);
    return true;
  });
  if (waiting_.empty()) seek_at_ = kNever;
}

bool GuestLeases::is_vouched_for(const Guest& guest, const Guest::Renewal& renewal, NodeId node,
                                 Instant stamp) const {
  if (renewal.request.anew) return true;
  if (guest.lease) return stamp < clocks_.end_at(node, *guest.lease).value_or(Instant::min());
  // A guest that lies here gains no more than its program would by calling renew().
  return std::ranges::any_of(renewal.request.vouchers, [&](const Voucher& voucher) {
    return voucher.node == node && stamp < voucher.lease_end;
  });
}

void GuestLeases::grant(Guest& guest, const Guest::Renewal& renewal, Instant now) {
  if (!guest.lease && !renewal.request.anew) network_.note("guest_lease_carried_over");
  if (!guest.lease || renewal.wanted.end >= guest.lease->end) guest.lease = renewal.wanted;
  const GuestLease& lease = *guest.lease;
  guest.dropped_at = std::max(guest.dropped_at, lease.end);
  Renewed renewed{renewal.request.sent, now};
  for (const NodeId node : answered_) {
    if (const auto end = clocks_.end_at(node, lease)) renewed.vouchers.push_back({node, *end});
  }
  network_.send(guest.link, renewed);
  guest.stamped = clocks_.mark();
  guest.hurried -= std::min(guest.hurried, 1U);
  guest.renewal.reset();
}

std::optional<Instant> GuestLeases::end_at(NodeId node, Guest& guest, Instant now) {
  const auto end = guest.lease ? clocks_.end_at(node, *guest.lease) : std::nullopt;
  // One renewal brings a stamp that is late enough, and the next counts from it.
  if (!end && std::exchange(guest.hurried, 2) == 0 && guest.renewal) seek_at_ = now;
  return end;
}

void GuestLeases::seek_vouchers(Instant now) {
  seek_at_ = kNever;
  absl::btree_set<NodeId> wanted;
  for (const NodeId node : answered_) {
    if (wanted.size() < kAskedInHaste) wanted.insert(node);
  }
  for (const LinkId link : waiting_) {
    const Guest* guest = guests_.find(link);
    if (guest == nullptr || guest->lease || !guest->renewal) continue;
    for (const Voucher& voucher : guest->renewal->request.vouchers) wanted.insert(voucher.node);
  }
  for (const NodeId node : wanted) {
    if (NodeLink* link = nodes_.find(node); link != nullptr && link->ready()) nodes_.renew(*link, now);
  }
}

Instant GuestLeases::on_turn(Instant now) {
  if (now >= seek_at_) seek_vouchers(now);
  if (now >= sweep_at_) {
    sweep_at_ = now + settings_.host_lease / 5;
    clocks_.forget_if([&](NodeId node) { return nodes_.find(node) == nullptr; });
    guests_.for_each([&](const Guest& guest) {
      if (now < guest.dropped_at) return;
      network_.note("guest_lease_lapsed");
      guests_.drop(guest.link);
    });
    absl::erase_if(waiting_, [&](LinkId link) { return guests_.find(link) == nullptr; });
  }
  return std::min(seek_at_, sweep_at_);
}

}  // namespace pagepool::agent
