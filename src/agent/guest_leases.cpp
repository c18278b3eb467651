#include "agent/guest_leases.h"

#include "base/check.h"
#include "protocol/agent_messages.h"

namespace pagepool::agent {
namespace {

/// A guest can carry its lease over to a new link, or a new agent, as long as one of this many shards
/// answers.
constexpr size_t kMostVouchers = 8;
/// A renewal waits this fraction of a lease for the machine's own renewals, before it costs one more.
constexpr int kPatienceFraction = 16;
constexpr size_t kAskedInHaste = 3;
constexpr ShardId kLeadersClock = kNoShard;

}  // namespace

void GuestLeases::on_hello(Guest& guest, bool machine_has_lease, Instant now) {
  guest.dropped_at = now + settings_.host_lease;
  if (machine_has_lease) return welcome(guest, now);
  waiting_.insert(guest.link);
}

// Whether it has a lease to continue is for its first Renew to show. Until then its accesses are refused.
void GuestLeases::welcome(Guest& guest, Instant now) {
  POOL_CHECK(!guest.welcomed, "guest {} is welcomed twice", raw(guest.client));
  guest.welcomed = true;
  guest.stamped = clocks_.mark();
  network_.send(guest.link, ClientWelcome{Standing::kContinued, settings_.host_lease, now});
}

bool GuestLeases::on_renew(Guest& guest, Renew request, Instant now) {
  if (guest.renewal || !is_plausible(request.lease_end) || request.vouchers.size() > kMostVouchers)
    return false;
  const GuestLease wanted{std::min(request.lease_end, now + settings_.host_lease), guest.stamped};
  guest.renewal = {std::move(request), wanted, shards_.order()};
  waiting_.insert(guest.link);
  for (size_t at = 0; guest.renewal->request.anew && at < std::min(answered_.size(), kAskedInHaste); ++at) {
    if (const ShardLink* link = shards_.find(answered_[at]); link != nullptr && link->ready())
      check_standing(guest, *guest.renewal, *link);
  }
  const bool hurries = !guest.lease || guest.hurried > 0;
  seek_at_ = std::min(seek_at_, hurries ? now : now + settings_.host_lease / kPatienceFraction);
  return true;
}

// Where the machine's lease has lapsed, so has each guest's, until another shard has vouched for it.
void GuestLeases::on_welcome(ShardId shard, const ClientWelcome& welcome, Instant now) {
  if (welcome.standing == Standing::kNew) clocks_.forget_if([&](ShardId read) { return read == shard; });
  clocks_.observe(shard, welcome.stamp, now);
}

void GuestLeases::on_leaders_stamp(LeadersWord::Stamp stamp, Instant now) {
  if (std::exchange(leaders_term_, stamp.term) != stamp.term)
    clocks_.forget_if([](ShardId read) { return read == kLeadersClock; });
  if (stamp.time != Instant{}) clocks_.observe(kLeadersClock, stamp.time, now);
  for (const ShardId shard : shards_.take_vouched())
    clocks_.borrow(shard, shards_.find(shard)->stamp, kLeadersClock, stamp.time);
}

void GuestLeases::on_renewed(ShardId shard, uint64_t asked, Instant stamp, Instant now) {
  clocks_.observe(shard, stamp, now);
  for (const ShardId vouched : shards_.take_vouched()) {
    // Borrowed readings lose the time since the welcome. After a long one, hurried renewals serve better.
    if (const ShardLink& link = *shards_.find(vouched); now - link.stamp_read < length() / 4)
      clocks_.borrow(vouched, link.stamp, shard, stamp);
  }
  std::erase(answered_, shard);
  answered_.push_front(shard);
  if (answered_.size() > kMostVouchers) answered_.pop_back();

  absl::erase_if(waiting_, [&](LinkId link) {
    Guest* guest = guests_.find(link);
    if (guest == nullptr) return true;
    if (!guest->renewal) {
      welcome(*guest, now);
      return true;
    }
    Guest::Renewal& renewal = *guest->renewal;
    if (ShardLink& answering = *shards_.find(shard); renewal.request.anew) {
      if (!renewal.checked.contains(answering.id)) {
        check_standing(*guest, renewal, answering);
        shards_.renew(answering, now);
      }
      if (asked <= renewal.checked.at(answering.id)) return false;
    }
    // A lease that this shard's clock cannot express might have no voucher for the next renewal.
    if (asked <= renewal.arrived || !clocks_.end_at(shard, renewal.wanted)) return false;
    if (!is_vouched_for(*guest, renewal, shard, stamp)) return false;
    grant(*guest, renewal, now);
    return true;
  });
  if (waiting_.empty()) seek_at_ = kNever;
}

void GuestLeases::check_standing(const Guest& guest, Guest::Renewal& renewal, const ShardLink& link) {
  renewal.checked[link.id] = shards_.order();
  network_.send(link.id, GuestConfirmations{{{guest.client, guest.proof}}});
}

std::vector<ShardLink*> GuestLeases::ready_links() const {
  std::vector<ShardLink*> links;
  for (const Member& member : shards_.members()) {
    if (ShardLink* link = shards_.find(member.id); link->ready()) links.push_back(link);
  }
  return links;
}

Duration GuestLeases::shortest_length() const {
  const std::vector<ShardLink*> links = ready_links();
  Duration shortest = links.empty() ? std::min(pool_.host_lease, length()) : pool_.host_lease;
  for (const ShardLink* link : links) shortest = std::min(shortest, link->lease_length);
  return shortest;
}

void GuestLeases::follow_settings(Instant now) {
  const Duration told = length();
  settings_ = pool_;
  settings_.host_lease = told;
  if (shortest_length() == told) return;
  bool any_counts = false;
  guests_.for_each([&](const Guest& guest) { any_counts = any_counts || guest.welcomed; });
  if (any_counts && change_at_ != kNever) return;
  // Under a long lease, the readings of the shards' clocks may be too old to express a short one.
  if (shortest_length() < told) {
    for (ShardLink* link : ready_links()) {
      if (now - link->stamp_read > settings_.heartbeat) shards_.renew(*link, now);
    }
  }
  change_at_ = now + settings_.heartbeat;
  if (!any_counts) settings_.host_lease = shortest_length();
}

void GuestLeases::change_length() {
  change_at_ = kNever;
  const Duration shortest = shortest_length();
  if (std::exchange(settings_.host_lease, shortest) == shortest) return;
  for (const ShardLink* link : ready_links()) clocks_.observe(link->shard, link->stamp, link->stamp_read);
  // A guest counts by the length in its welcome. It dials again, and its vouchers carry its lease over.
  network_.note("guests_welcomed_anew");
  guests_.for_each([&](const Guest& guest) { guests_.drop(guest.link); });
}

bool GuestLeases::is_vouched_for(const Guest& guest, const Guest::Renewal& renewal, ShardId shard,
                                 Instant stamp) const {
  if (renewal.request.anew) return true;
  if (guest.lease) return stamp < clocks_.end_at(shard, *guest.lease).value_or(Instant::min());
  // Every shard that its vouchers name may have gone.
  if (!renewal.request.vouchers.empty() && remembers_lease(guest, shard, stamp)) return true;
  // A guest that lies here gains no more than its program would by calling renew().
  return std::ranges::any_of(renewal.request.vouchers, [&](const Voucher& voucher) {
    return voucher.shard == shard && stamp < voucher.lease_end;
  });
}

bool GuestLeases::remembers_lease(const Guest& guest, ShardId shard, Instant stamp) const {
  const auto found = granted_.find(guest.nonce);
  return found != granted_.end() && found->second.client == guest.client &&
         found->second.length == length() &&
         stamp < clocks_.end_at(shard, found->second.lease).value_or(Instant::min());
}

void GuestLeases::grant(Guest& guest, const Guest::Renewal& renewal, Instant now) {
  POOL_CHECK(guest.welcomed, "guest {} gets a lease before its first stamp", raw(guest.client));
  POOL_CHECK(renewal.wanted.end <= now + settings_.host_lease, "guest {} gets more than a lease",
             raw(guest.client));
  if (!guest.lease && !renewal.request.anew) network_.note("guest_lease_carried_over");
  if (!guest.lease || renewal.wanted.end >= guest.lease->end) guest.lease = renewal.wanted;
  const GuestLease& lease = *guest.lease;
  guest.dropped_at = std::max(guest.dropped_at, lease.end);
  granted_[guest.nonce] = {guest.client, lease, length()};
  Renewed renewed{renewal.request.sent, now};
  for (const ShardId shard : answered_) {
    // The next agent would not know that the lease has lapsed there meanwhile.
    if (const ShardLink* link = shards_.find(shard); link == nullptr || !link->ready()) continue;
    if (const auto end = clocks_.end_at(shard, lease)) renewed.vouchers.push_back({shard, *end});
  }
  network_.send(guest.link, renewed);
  guest.stamped = clocks_.mark();
  guest.hurried -= std::min(guest.hurried, 1U);
  guest.renewal.reset();
}

std::optional<Instant> GuestLeases::end_at(ShardId shard, Guest& guest, Instant now) {
  const auto end = guest.lease ? clocks_.end_at(shard, *guest.lease) : std::nullopt;
  // One renewal brings a stamp that is late enough, and the next counts from it.
  if (!end && std::exchange(guest.hurried, 2) == 0 && guest.renewal) seek_at_ = now;
  return end;
}

void GuestLeases::seek_vouchers(Instant now) {
  seek_at_ = kNever;
  absl::btree_set<ShardId> wanted;
  for (const ShardId shard : answered_) {
    if (wanted.size() < kAskedInHaste) wanted.insert(shard);
  }
  for (const LinkId link : waiting_) {
    const Guest* guest = guests_.find(link);
    if (guest == nullptr || guest->lease || !guest->renewal) continue;
    for (const Voucher& voucher : guest->renewal->request.vouchers) wanted.insert(voucher.shard);
  }
  for (const ShardId shard : wanted) {
    if (ShardLink* link = shards_.find(shard); link != nullptr && link->ready()) shards_.renew(*link, now);
  }
}

Instant GuestLeases::on_turn(Instant now) {
  if (now >= change_at_) change_length();
  if (now >= seek_at_) seek_vouchers(now);
  if (now >= sweep_at_) {
    sweep_at_ = now + settings_.host_lease / 5;
    clocks_.forget_if(
        [&](ShardId shard) { return shard != kLeadersClock && shards_.find(shard) == nullptr; });
    guests_.for_each([&](const Guest& guest) {
      if (now < guest.dropped_at) return;
      network_.note("guest_lease_lapsed");
      guests_.drop(guest.link);
    });
    absl::erase_if(waiting_, [&](LinkId link) { return guests_.find(link) == nullptr; });
    absl::erase_if(granted_, [&](const auto& entry) { return now >= entry.second.lease.end; });
  }
  return std::min({seek_at_, sweep_at_, change_at_});
}

}  // namespace pagepool::agent
