#include "agent/agent.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/overloaded.h"
#include "protocol/access_rules.h"

namespace pagepool {

Agent::Agent(Network& network, const Settings& settings, ClientProfile profile, const Address& address,
             const Handshakes& handshakes)
    : network_(network),
      handshakes_(handshakes),
      nonce_(profile.nonce),
      starts_(profile.starts),
      connection_(network, settings, std::move(profile), route_watcher_),
      tunnel_(network, settings_, routes_, address) {
  on_saved(0);
}

void Agent::resume(const agent::SavedState& saved, Instant now) {
  POOL_CHECK(saved.nonce == nonce_ && starts_ > 0, "an agent must resume as a later start of the last");
  network_.note("agent_resumed");
  routes_.directory.resume(saved.enrolled);
  routes_.directory.on_format_level(saved.members.format_level);
  connection_.take_settings(saved.members.settings, now);
  leases_.follow_settings(now);
  routes_.shards.update(routes_.directory.life(), connection_.id(), saved.members, now);
  for (const RegionReply& region : saved.regions) tunnel_.learn(region);
  guests_due_by_ = now + settings_.host_lease;
  for (const agent::GuestProcess& guest : saved.guests) processes_.add(guest);
}

void Agent::keep_up_with(Bookmark seen) {
  // Another leader's may be of another history, so it must not take the place of this thread's own.
  if (seen.position.term == routes_.directory.enrolment().at.position.term) {
    routes_.directory.on_told(seen.position);
  } else {
    routes_.directory.on_seen_by_others(seen);
  }
}

std::optional<agent::SavedState> Agent::state() const {
  return gather_state([this](const auto& look) { look(*this); });
}

// A layout is read after its position, so it has every change up to there.
std::optional<agent::SavedState> Agent::gather_state(const Visit& visit) {
  std::optional<agent::SavedState> state;
  visit([&](const Agent& agent) { state = agent.state_without_layouts(); });
  if (!state) return state;
  std::vector<RegionReply> still_open;
  for (RegionReply& reply : state->regions) {
    const Region region = reply.regions.front();
    bool is_open = true;
    for (Range left = keys_of(region); is_open && !left.empty();) {
      std::vector<LocatedRun> runs;
      visit([&](const Agent& agent) {
        is_open = agent.routes_.mappings.check(region.id, 0) != Status::no_region;
        runs = agent.routes_.mappings.first_runs(left);
      });
      left.first = runs.empty() ? left.end : runs.back().range.end;
      reply.layout.insert(reply.layout.end(), runs.begin(), runs.end());
    }
    if (is_open) still_open.push_back(std::move(reply));
  }
  state->regions = std::move(still_open);
  return state;
}

std::optional<agent::SavedState> Agent::state_without_layouts() const {
  if (!routes_.shards.knows_members() || connection_.lease().state() == Lease::State::kRetired)
    return std::nullopt;
  return agent::SavedState{nonce_,
                           starts_,
                           routes_.directory.enrolment(),
                           {.complete = true,
                            .members = routes_.shards.members(),
                            .position = {.index = routes_.directory.followed()},
                            .format_level = routes_.directory.format_level(),
                            .settings = connection_.pool_settings()},
                           routes_.mappings.open_regions(),
                           processes_.all()};
}

Agent::Stats Agent::stats() const {
  return {.id = connection_.id(),
          .in_touch = routes_.directory.enrolled_link() != kNoLink,
          .has_lease = connection_.lease().held(),
          .guests = std::max(guests_.size(), tunnel_.size()),
          .runs = routes_.mappings.runs(),
          .attempts = relay_.relayed(),
          .revision = memberships_ + routes_.mappings.revision() + processes_.additions(),
          .most_guests = most_guests(),
          .end = end(),
          .is_disowned = routes_.directory.disowned().has_value(),
          .can_relay = (guests_.size() > 0 || guests_due_by_ || !processes_.empty()) &&
                       connection_.lease().state() != Lease::State::kRetired,
          .seen = routes_.directory.enrolment().at};
}

std::optional<std::string> Agent::end_of_all(std::span<const Stats> threads) {
  const bool is_needed = std::ranges::any_of(threads, &Stats::can_relay);
  for (const Stats& thread : threads) {
    if (thread.end && !(thread.is_disowned && is_needed)) return thread.end;
  }
  return std::nullopt;
}

std::optional<std::string> Agent::end() const {
  if (routes_.directory.disowned()) return routes_.directory.disowned();
  if (connection_.lease().state() == Lease::State::kRetired) return "the pool has retired this agent";
  return std::nullopt;
}

void Agent::on_accept(LinkId link, Role /*role*/, Instant now) {
  // Each guest has two links.
  if (newcomers_.size() >= 2 * kMostGuests) return network_.close(link);
  newcomers_[link] = {handshakes_.caller, handshakes_.caller_process, now + settings_.handshake_timeout};
}

void Agent::on_frame(LinkId link, const Frame& frame, Instant now) {
  bool understood = true;
  if (ShardLink* shard = routes_.shards.find(link)) {
    from_shard(*shard, frame, now);
  } else if (agent::Guest* guest = guests_.find(link)) {
    understood = from_guest(*guest, frame, now);
  } else if (tunnel_.has(link)) {
    if (frame.type == Leave::kType) processes_.remove(tunnel_.nonce_of(link));
    tunnel_.from_guest(link, frame, now);
  } else if (const auto caller = newcomers_.extract(link)) {
    understood = from_caller(link, caller.mapped(), frame, now);
  } else if (link == routes_.directory.id()) {
    from_directory(link, frame, now);
  }
  if (understood) return;
  network_.note("guest_refused");
  guests_.drop(link);
  network_.close(link);
}

void Agent::from_directory(LinkId link, const Frame& frame, Instant now) {
  const auto on_carried = [&](const Carried& carried) { tunnel_.from_directory(carried, frame.payload); };
  if (link == routes_.directory.enrolled_link() && dispatch<Carried>(frame, on_carried)) return;
  if (frame.type == Members::kType) ++memberships_;
  if (frame.type == Enrolled::kType) refusal_.clear();
  std::ignore = dispatch<Refused>(frame, [&](const Refused& refused) {
    if (std::exchange(refusal_, refused.reason) != refused.reason) network_.log("cannot join: " + refusal_);
  });
  connection_.on_frame(link, frame, now);
  if (frame.type == Members::kType || frame.type == Presence::kType)
    leases_.on_leaders_stamp(routes_.directory.stamp(), now);
  if (link == routes_.directory.enrolled_link())
    std::ignore = dispatch<LayoutNews>(frame, [&](const LayoutNews& news) { tunnel_.pass_on_news(news); });
  if (frame.type == Enrolled::kType) {
    guests_.for_each([&](const agent::Guest& guest) {
      if (is_of_another_life(guest.life)) guests_.drop(guest.link);
    });
  }
  if (frame.type != Members::kType) return;
  tunnel_.pass_on_settings(connection_.pool_settings());
  leases_.follow_settings(now);
}

bool Agent::is_of_another_life(LifeId life) const {
  return connection_.id() != ClientId{} && life != routes_.directory.life();
}

size_t Agent::most_guests() const {
  // A quarter of the descriptors are for strangers. Its own links must have room to double.
  constexpr size_t kForEachGuest = 4;
  constexpr size_t kSpare = 32;
  const size_t usable = descriptors_ - descriptors_ / 4;
  const size_t own = kSpare + 2 * routes_.shards.size();
  return std::min(kMostGuests, (usable - std::min(usable, own)) / kForEachGuest);
}

bool Agent::from_caller(LinkId link, const Newcomer& caller, const Frame& frame, Instant now) {
  if (frame.type == Enrol::kType && !refusal_.empty()) {
    network_.send(link, Refused{"the directory refuses this machine's agent: " + refusal_});
    return false;
  }
  if (const auto& reason = routes_.directory.disowned(); frame.type == Enrol::kType && reason) {
    network_.send(link,
                  Refused{"this machine's agent only serves the clients that it has, because " + *reason});
    return false;
  }
  if (frame.type == Enrol::kType) {
    // A guest that enrols again, as all do with each new leader, keeps its place meanwhile.
    const bool is_new = codec::decode<Enrol>(frame.fields).value_or(Enrol{}).client == ClientId{};
    const size_t taken = is_new ? std::max(guests_.size(), tunnel_.size()) : tunnel_.size();
    if (taken >= (is_new ? most_guests() : kMostGuests)) {
      network_.note("guest_over_limit");
      network_.send(link, Refused{fmt::format(
                              "this machine's agent already has {} clients{}", taken,
                              taken < kMostGuests ? ", and its limit on open files allows no more" : "")});
      return false;
    }
    tunnel_.open(link, caller.levels, caller.process, frame);
    return true;
  }
  const auto hello =
      frame.type == ClientHello::kType ? codec::decode<ClientHello>(frame.fields) : std::nullopt;
  // An access that named no guest would be taken as the agent's own.
  if (!hello || hello->client == ClientId{} || guests_.size() >= kMostGuests) return false;
  if (is_of_another_life(hello->life)) return false;
  processes_.add({hello->nonce, caller.process});
  leases_.on_hello(guests_.add(link, *hello), connection_.lease().held(), now);
  return true;
}

bool Agent::from_guest(agent::Guest& guest, const Frame& frame, Instant now) {
  bool good = guest.welcomed;
  const Overloaded handle{
      [&](const Access& access, Bytes payload) {
        // A shard would close the link that every guest uses.
        good = good && is_well_formed(access, payload);
        if (good) relay_.on_access(guest, access, payload, now);
        std::ignore = routes_.shards.look_for_stalls(true, now);
      },
      [&](Renew& renew) {
        good = good && agent::Confirmer::on_confirmation(guest, std::exchange(renew.confirmation, {})) &&
               leases_.on_renew(guest, std::move(renew), now);
      },
  };
  return dispatch<Access, Renew>(frame, handle) && good;
}

void Agent::from_shard(ShardLink& link, const Frame& frame, Instant now) {
  bool good = link.ready();
  const Overloaded handle{
      [&](const Answer& answer, Bytes payload) {
        good = good && relay_.on_answer(link, answer, payload, frame.packed, now);
      },
      [&](const GuestRetired& retired) {
        guests_.for_each([&](const agent::Guest& guest) {
          if (guest.client != retired.client) return;
          processes_.remove(guest.nonce);
          network_.send(guest.link, ClientWelcome{retired.standing});
          guests_.drop(guest.link);
        });
      },
  };
  if (dispatch<Answer, GuestRetired>(frame, handle)) {
    routes_.shards.on_heard(link, now);
    if (!good) routes_.shards.fail(link, now);
    return;
  }

  const LinkId id = link.id;
  const uint64_t asked = link.question ? link.question->order : 0;
  connection_.on_frame(id, frame, now);
  if (link.id != id) return;  // The connection has refused it.
  if (link.ready() && link.lease_length != leases_.length()) leases_.follow_settings(now);
  std::ignore = dispatch<ClientWelcome>(
      frame, [&](const ClientWelcome& welcome) { leases_.on_welcome(link.shard, welcome, now); });
  if (frame.type != Renewed::kType) return;
  leases_.on_renewed(link.shard, asked, link.stamp, now);
  confirmer_.tell(link,
                  static_cast<uint64_t>(now.time_since_epoch() / (link.lease_length / 5)) + raw(link.shard));
}

void Agent::on_close(LinkId link, CloseReason reason, Instant now) {
  newcomers_.erase(link);
  guests_.drop(link);
  tunnel_.close(link, now);
  connection_.on_close(link, reason, now);
}

void Agent::tend_connection(Instant now) {
  // Nothing needs checking first, as it would for a program: guests have their own leases.
  if (connection_.lease().state() == Lease::State::kExpired) std::ignore = connection_.renew(now);
  std::ignore = connection_.take_results();  // Only those of renewals.
}

void Agent::await_guests(Instant now) {
  const bool has_guests = guests_.size() > 0;
  if (std::exchange(had_guests_, has_guests) || has_guests) guests_due_by_ = now + settings_.host_lease;
  if (guests_due_by_ && now >= *guests_due_by_) guests_due_by_.reset();

  if (now >= processes_checked_ + settings_.host_lease) {
    processes_checked_ = now;
    processes_.remove_ended();
  }
}

Instant Agent::on_turn(Instant now) {
  for (; !newcomers_.empty() && now >= newcomers_.begin()->second.deadline;
       newcomers_.erase(newcomers_.begin()))
    network_.close(newcomers_.begin()->first);
  await_guests(now);
  tend_connection(now);
  const Instant leases = leases_.on_turn(now);
  const Instant relay = std::min(relay_.on_turn(now), relay_.tend_cache(now));
  const Instant begun = connection_.begin_turn(now);
  network_.send_packs();
  const Instant connection = std::min(begun, connection_.end_turn(false, now));
  const Instant tunnel = tunnel_.on_turn(now);
  // The attempts that end with a link make room for others.
  const bool links_changed = std::exchange(links_closed_, routes_.shards.closed()) != routes_.shards.closed();
  if (links_changed) relay_.on_links_changed();
  if (std::exchange(route_watcher_.have_changed, false)) relay_.on_routes_changed();
  return links_changed || connection_.lease().state() == Lease::State::kExpired
             ? now
             : std::min({leases, relay, connection, tunnel});
}

}  // namespace pagepool
