#include "agent/agent.h"

#include <fmt/core.h>

#include "base/overloaded.h"
#include "protocol/access_rules.h"

namespace pagepool {
namespace {

/// How often the agent looks for regions that have been dropped, so that their layouts do not pile up.
constexpr Duration kListInterval = 1min;

}  // namespace

Agent::Agent(Network& network, const Settings& settings, HostProfile profile, const Address& address,
             const Handshakes& handshakes)
    : network_(network),
      settings_(settings),
      handshakes_(handshakes),
      host_(network, settings, std::move(profile)),
      tunnel_(network, settings_, routes_, address) {}

std::optional<std::string> Agent::end() const {
  if (routes_.directory.disowned()) return routes_.directory.disowned();
  if (host_.lease().state() == Lease::State::kRetired) return "the pool has retired this agent";
  return std::nullopt;
}

void Agent::on_accept(LinkId link, Role /*role*/, Instant now) {
  // Each guest has two links.
  if (callers_.size() >= 2 * kMostGuests) return network_.close(link);
  callers_[link] = {handshakes_.caller, now + settings_.handshake_timeout};
}

void Agent::on_frame(LinkId link, const Frame& frame, Instant now) {
  bool understood = true;
  if (NodeLink* node = routes_.nodes.find(link)) {
    from_node(*node, frame, now);
  } else if (agent::Guest* guest = guests_.find(link)) {
    understood = from_guest(*guest, frame, now);
  } else if (tunnel_.has(link)) {
    tunnel_.from_guest(link, frame, now);
  } else if (const auto caller = callers_.extract(link)) {
    understood = from_caller(link, caller.mapped().levels, frame, now);
  } else if (link != routes_.directory.enrolled_link() ||
             !dispatch<Carried>(
                 frame, [&](const Carried& carried) { tunnel_.from_directory(carried, frame.payload); })) {
    host_.on_frame(link, frame, now);
  }
  if (understood) return;
  network_.note("guest_refused");
  guests_.drop(link);
  network_.close(link);
}

bool Agent::from_caller(LinkId link, Levels levels, const Frame& frame, Instant now) {
  if (frame.type == Enrol::kType && tunnel_.size() >= kMostGuests) {
    network_.send(link, Refused{fmt::format("this machine's agent already has {} clients", kMostGuests)});
    return false;
  }
  if (frame.type == Enrol::kType) {
    tunnel_.open(link, levels, frame);
    return true;
  }
  const auto hello = frame.type == HostHello::kType ? codec::decode<HostHello>(frame.fields) : std::nullopt;
  // An access that named no guest would be taken as the agent's own.
  if (!hello || hello->host == HostId{} || guests_.size() >= kMostGuests) return false;
  leases_.on_hello(guests_.add(link, *hello), host_.lease().held(), now);
  return true;
}

bool Agent::from_guest(agent::Guest& guest, const Frame& frame, Instant now) {
  bool good = guest.welcomed;
  const Overloaded handle{
      [&](const Access& access, Bytes payload) {
        // A node would close the link that every guest uses.
        good = good && is_well_formed(access, payload);
        if (good) relay_.on_access(guest, access, payload, now);
        std::ignore = routes_.nodes.look_for_stalls(true, now);
      },
      [&](Renew& renew) {
        good = good && agent::Confirmer::on_confirmation(guest, std::exchange(renew.confirmation, {})) &&
               leases_.on_renew(guest, std::move(renew), now);
      },
  };
  return dispatch<Access, Renew>(frame, handle) && good;
}

void Agent::from_node(NodeLink& link, const Frame& frame, Instant now) {
  bool good = link.ready();
  const Overloaded handle{
      [&](const Answer& answer, Bytes payload) {
        good = good && relay_.on_answer(link, answer, payload, frame.packed, now);
      },
      [&](const GuestRetired& retired) {
        guests_.for_each([&](const agent::Guest& guest) {
          if (guest.host != retired.host) return;
          network_.send(guest.link, HostWelcome{retired.standing});
          guests_.drop(guest.link);
        });
      },
  };
  if (dispatch<Answer, GuestRetired>(frame, handle)) {
    link.window.on_heard(now);
    routes_.nodes.on_heard(link, now);
    if (!good) routes_.nodes.fail(link, now);
    return;
  }

  const LinkId id = link.id;
  const uint64_t asked = link.question ? link.question->order : 0;
  host_.on_frame(id, frame, now);
  if (link.id != id) return;  // The host has refused it.
  if (frame.type == HostWelcome::kType) leases_.on_stamp(link.node, link.stamp, now);
  if (frame.type != Renewed::kType) return;
  leases_.on_renewed(link.node, asked, link.stamp, now);
  confirmer_.tell(link, static_cast<uint64_t>(now.time_since_epoch() / (link.term / 5)) + raw(link.node));
}

void Agent::on_close(LinkId link, CloseReason reason, Instant now) {
  callers_.erase(link);
  guests_.drop(link);
  tunnel_.close(link);
  host_.on_close(link, reason, now);
}

void Agent::tend_host(Instant now) {
  // Nothing needs checking first, as it would for a program: guests have their own leases.
  if (host_.lease().state() == Lease::State::kExpired) std::ignore = host_.renew(now);
  if (now >= list_at_) {
    list_at_ = now + kListInterval;
    if (tunnel_.has_regions()) listing_ = host_.call({.verb = RegionVerb::kList}, now);
  }
  for (const CallResult& result : host_.take_results()) {
    if (result.call == listing_ && result.status == Status::ok) tunnel_.keep_only(result.regions);
  }
}

Instant Agent::on_turn(Instant now) {
  for (; !callers_.empty() && now >= callers_.begin()->second.deadline; callers_.erase(callers_.begin()))
    network_.close(callers_.begin()->first);
  tend_host(now);
  const Instant leases = leases_.on_turn(now);
  const Instant relay = relay_.on_turn(now);
  const Instant host = host_.on_turn(now);
  const Instant tunnel = tunnel_.on_turn(now);
  if (std::exchange(links_closed_, routes_.nodes.closed()) != routes_.nodes.closed())
    relay_.on_links_changed(now);
  network_.send_packs();
  return host_.lease().state() == Lease::State::kExpired ? now : std::min({leases, relay, host, tunnel});
}

}  // namespace pagepool
