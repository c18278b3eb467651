#include "host/host.h"

#include <fmt/core.h>

#include "base/check.h"

namespace pagepool {
namespace {

constexpr const char* kRetired = "the pool has retired this client; only a new one can go on";

bool is_valid(const RegionReply& reply) {
  return reply.tag != 0 && reply.status <= Status::sealed &&
         std::ranges::all_of(reply.regions,
                             [](const Region& region) { return MappingCache::is_valid(region); }) &&
         std::ranges::all_of(reply.layout, [](const LocatedRun& run) {
           return MappingCache::is_valid(run.range, run.location);
         });
}

std::string list_of(const std::vector<Address>& addresses) {
  std::string text;
  for (const Address& address : addresses) text += (text.empty() ? "" : ", ") + format_address(address);
  return text;
}

}  // namespace

Host::Host(Network& network, const Settings& settings, HostProfile profile)
    : network_(network),
      settings_(settings),
      profile_(std::move(profile)),
      writes_(profile_.nonce),
      nodes_(network, settings_, profile_, lease_, writes_),
      directory_(network, settings_, profile_, lease_, waits_, nodes_),
      calls_(directory_, mappings_, results_),
      locator_(network, settings_, directory_, mappings_),
      sealed_(network, settings_, profile_, lease_, directory_, mappings_),
      accesses_({routes(), settings_, writes_, waits_, sealed_}, profile_.timeout) {
  POOL_CHECK(!profile_.directories.empty(), "a host needs a directory's address");
}

void Host::submit(Request& request, Instant now, uint64_t cookie, FailedPages* batch) {
  check_lease(now);
  accesses_.submit(request, cookie, batch, now);
}

CallId Host::renew(Instant now) {
  check_lease(now);
  if (lease_.state() == Lease::State::kExpired) lease_.enter(Lease::State::kRenewing);
  const CallId id{++calls_made_};
  renewals_.push_back({id, now + profile_.directory_timeout});
  return id;
}

CallId Host::call(RegionCall message, Instant now) {
  const CallId id{++calls_made_};
  calls_.start(id, std::move(message), now + profile_.directory_timeout);
  return id;
}

void Host::leave(Instant now) { retire(now, true); }

bool Host::holds_grant(NodeId node, PageKey key) const {
  const NodeLink* link = nodes_.find(node);
  return link != nullptr && link->grants.find(key) != nullptr;
}

void Host::check_lease(Instant now) {
  if (now < lease_.end()) return;
  network_.note("host_lease_expired");
  expire(now);
}

void Host::expire(Instant now) {
  lease_.enter(Lease::State::kExpired);
  nodes_.close_all(now);
  accesses_.refuse_all(now);
}

// Nodes have dropped the records of the old id's writes, so one that was sent again could land twice.
void Host::come_back(Instant now) {
  network_.note("host_came_back");
  if (lease_.held()) expire(now);
  writes_.abandon_doubts();
  nodes_.change_id(id(), now);
}

void Host::retire(Instant now, bool leaves) {
  lease_.enter(Lease::State::kRetired);
  sealed_.follow_lease();
  // This also tells a fence that it need not wait for the cache's permit to run out.
  if ((leaves || sealed_.has_asked()) && directory_.enrolled_link() != kNoLink)
    network_.send(directory_.id(), Leave{});
  nodes_.close_all(now);
  directory_.close();
  accesses_.refuse_all(now);
}

void Host::fail_calls(Status status, const std::string& message) {
  calls_.fail_all(status, message);
  // Once it knows the members, a host renews without the directory.
  if (status == Status::denied && nodes_.knows_members()) return;
  for (const Renewal& renewal : std::exchange(renewals_, {}))
    results_.push_back({renewal.call, status, message});
}

// When renew() may return, as things stand. Once one node has answered, the others get only a moment: an
// access waits for a link that is opening, and a server that has stopped must not hold the program up.
Instant Host::joined_at() const {
  if (!nodes_.knows_members()) return kNever;
  if (lease_.state() != Lease::State::kRenewing && nodes_.all_tried()) return Instant::min();
  return lease_.held() ? lease_.began() + settings_.heartbeat : kNever;
}

Instant Host::settle_renewals(Instant now) {
  if (renewals_.empty()) return kNever;
  // In an empty pool the lease begins with the first server, as it does for a host that has just joined.
  if (lease_.state() == Lease::State::kRenewing && nodes_.empty()) lease_.enter(Lease::State::kAwaited);
  const Instant joined = joined_at();
  std::erase_if(renewals_, [&](const Renewal& renewal) {
    if (now < std::min(joined, renewal.deadline)) return false;
    CallResult& result = results_.emplace_back(CallResult{.call = renewal.call});
    if (now >= joined || lease_.held()) return true;
    result.status = Status::unavailable;
    result.message = nodes_.knows_members() ? "no memory server answered"
                                            : "no directory answered at " + list_of(profile_.directories);
    return true;
  });
  if (!renewals_.empty()) return std::min(joined, renewals_.front().deadline);
  if (lease_.state() == Lease::State::kRenewing) expire(now);
  return kNever;
}

void Host::on_accept(LinkId link, Role /*role*/, Instant /*now*/) { network_.close(link); }

void Host::on_frame(LinkId link, const Frame& frame, Instant now) {
  check_lease(now);
  if (NodeLink* node = nodes_.find(link)) {
    if (on_node_frame(*node, frame, now)) return nodes_.on_heard(*node, now);
    nodes_.fail(*node, now);
  } else if (link == directory_.id()) {
    if (on_directory_frame(frame, now)) return;
    directory_.fail(CloseReason::kBroken, now);
  } else {
    return;
  }
  network_.note("host_refused_frame");
}

bool Host::on_node_frame(NodeLink& link, const Frame& frame, Instant now) {
  bool accepted = true;
  const auto on_answer = [&](const Answer& answer, Bytes payload) {
    accepted = accepted && link.ready() && accesses_.on_answer(link, answer, payload, now);
  };
  const auto on_other = [&](const auto& message) {
    accepted = frame.payload.empty() && receive(link, message, now);
  };
  const auto on_probe = [&](const Probe& probe) {
    const ProbeTrain::Echo echo = nodes_.on_echo(link, probe, frame.payload, now);
    accepted = echo != ProbeTrain::Echo::kWrong;
    if (echo == ProbeTrain::Echo::kFirst && directory_.enrolled_link() != kNoLink)
      network_.send(directory_.id(), Echoed{link.node});
  };
  return (dispatch<Answer>(frame, on_answer) || dispatch<Probe>(frame, on_probe) ||
          dispatch<HostWelcome, Renewed, Mapping, Revoke, Bounced>(frame, on_other)) &&
         accepted;
}

bool Host::receive(NodeLink& link, const HostWelcome& welcome, Instant now) {
  if (welcome.standing == Standing::kTimedOut) {
    nodes_.fail(link, now);
    if (lease_.held()) expire(now);
    return true;
  }
  if (welcome.standing != Standing::kRetired) return nodes_.on_welcome(link, welcome, now);
  retire(now);
  return true;
}

bool Host::receive(NodeLink& link, const Renewed& renewed, Instant now) {
  return nodes_.on_renewed(link, renewed, now);
}

bool Host::receive(NodeLink& link, const Mapping& mapping, Instant /*now*/) {
  if (!link.ready() || !MappingCache::is_valid(mapping.range, mapping.location)) return false;
  mappings_.learn(mapping.range, mapping.location);
  link.named = mapping.range;
  if (mapping.granted) link.grants.assign(mapping.range, true);
  return true;
}

bool Host::receive(NodeLink& link, const Revoke& revoke, Instant /*now*/) {
  if (!link.ready()) return false;  // It has no grants, and an answer would start a lease.
  link.grants.erase(revoke.range);
  network_.send(link.id, Revoked{revoke.id});
  return true;
}

bool Host::receive(NodeLink& link, const Bounced& bounced, Instant now) {
  return link.ready() && accesses_.on_bounced(link, bounced, now);
}

bool Host::on_directory_frame(const Frame& frame, Instant now) {
  if (!frame.payload.empty()) return false;
  if (dispatch<Disowned>(frame, [&](const Disowned& word) { directory_.on_disowned(word); })) return true;
  // The link is then dropped, as for any other answer that does not enrol the host.
  std::ignore =
      dispatch<Refused>(frame, [&](const Refused& word) { fail_calls(Status::denied, word.reason); });
  if (directory_.enrolled_link() == kNoLink && frame.type != Enrolled::kType) return false;
  bool accepted = false;
  return dispatch<Enrolled, Members, Presence, Examine, RegionReply, Permit, Recall>(
             frame, [&](auto& message) { accepted = receive(message, now); }) &&
         accepted;
}

bool Host::receive(const Enrolled& enrolled, Instant now) {
  if (enrolled.retired) {
    retire(now);
    return true;
  }
  const HostId before = id();
  if (!directory_.on_enrolled(enrolled, now)) return false;
  if (before != HostId{} && before != id()) come_back(now);
  return true;
}

bool Host::receive(const Members& members, Instant now) {
  if (std::ranges::find(members.members, kNoNode, &Member::id) != members.members.end()) return false;
  directory_.on_told(members.position);
  for (const uint32_t region : members.sealed_regions) mappings_.seal(region);
  nodes_.update(directory_.life(), id(), members, now);
  return true;
}

bool Host::receive(const Presence& /*echo*/, Instant /*now*/) {
  directory_.on_echo();
  return true;
}

bool Host::receive(const Examine& examine, Instant now) {
  nodes_.examine(examine, now);
  return true;
}

bool Host::receive(RegionReply& reply, Instant now) {
  if (!is_valid(reply)) return false;
  directory_.on_told(reply.position);
  if (locator_.on_reply(reply, now)) accesses_.reroute(now);
  return calls_.on_reply(reply);
}

bool Host::receive(Permit& permit, Instant /*now*/) { return sealed_.on_permit(std::move(permit)); }

bool Host::receive(const Recall& recall, Instant /*now*/) {
  sealed_.on_recall(recall);
  return true;
}

void Host::on_close(LinkId link, CloseReason reason, Instant now) {
  check_lease(now);
  if (NodeLink* node = nodes_.find(link)) {
    nodes_.fail(*node, now);
  } else if (link == directory_.id() && directory_.fail(reason, now)) {
    fail_calls(Status::denied, fmt::format("the directory at {} has another key, pool id or protocol version",
                                           list_of(profile_.directories)));
  }
}

Instant Host::on_turn(Instant now) {
  check_lease(now);
  if (const auto& reason = directory_.disowned()) {
    calls_.fail_all(Status::fenced, *reason);
    // While a server of its own pool gives it a lease, the program can still save its data.
    if (lease_.wanted() && nodes_.all_tried()) retire(now);
  }
  if (lease_.state() == Lease::State::kRetired) {
    fail_calls(Status::fenced, directory_.disowned().value_or(kRetired));
    return kNever;
  }
  const Instant directory = directory_.on_turn(now);
  const Instant calls = calls_.on_turn(now);
  (void)nodes_.on_turn(now);
  if (nodes_.take_changed()) accesses_.reroute(now);
  const Instant renewals = settle_renewals(now);
  const Instant accesses = accesses_.on_turn(now);
  network_.send_packs();
  const Instant permit = sealed_.on_turn(now);
  const Instant look = nodes_.look_for_stalls(accesses_.in_flight() > 0, now);
  // Asked again, because a write just sent may have brought a Renew with it.
  return std::min({directory, calls, renewals, accesses, look, permit, nodes_.on_turn(now), lease_.end()});
}

}  // namespace pagepool
