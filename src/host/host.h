#pragma once

#include <vector>

#include "host/accesses.h"
#include "host/directory_session.h"
#include "host/lease.h"
#include "host/locator.h"
#include "host/mapping_cache.h"
#include "host/node_links.h"
#include "host/outcomes.h"
#include "host/region_calls.h"
#include "host/write_order.h"
#include "protocol/machine.h"
#include "protocol/settings.h"

namespace pagepool {

/// One host's side of the protocol. It joins the pool at its first turn.
///
/// It never calls its driver back. After any call that takes the time, the driver runs on_turn() and then
/// collects what has finished with take_completed() and take_results().
class Host final : public Machine {
 public:
  Host(Network& network, const Settings& settings, HostProfile profile);

  /// Starts an access. `request` and its buffer must stay in place until take_completed() returns them.
  /// The driver bounds the number in flight, at kMostInFlight or fewer.
  /// The requests of a batch share a `batch`, which must stay in place too.
  void submit(Request& request, Instant now, uint64_t cookie = 0, FailedPages* batch = nullptr);

  /// Ends once the host has joined and has its lease, and takes a new lease if the last has lapsed.
  CallId renew(Instant now);
  /// Creates, opens, drops or lists. `pages` is for a create only. Calls run one at a time, in order.
  CallId call(RegionVerb verb, std::string name, uint64_t pages, Instant now) {
    return call({.verb = verb, .name = std::move(name), .pages = pages}, now);
  }
  CallId call(RegionCall message, Instant now);
  /// Retires this host and closes its links. Whatever is unfinished ends as `fenced`.
  void leave(Instant now);

  /// Replaces the contents of `into` with the requests that have finished since the last call, in order.
  void take_completed(std::vector<Completed>& into) { accesses_.take_completed(into); }
  [[nodiscard]] std::vector<CallResult> take_results() { return std::exchange(results_, {}); }

  /// Zero until the directory has enrolled this host.
  [[nodiscard]] HostId id() const { return directory_.host(); }
  /// What programs and operators call it. Unlike id(), it stays the same when the host comes back from a
  /// timeout.
  [[nodiscard]] HostId first_id() const { return directory_.first(); }
  [[nodiscard]] const Lease& lease() const { return lease_; }
  [[nodiscard]] const MappingCache& mappings() const { return mappings_; }
  /// The one part that other threads may use without the driver's lock.
  [[nodiscard]] const SealedReads& sealed_reads() const { return sealed_; }
  /// For an agent, which sends its guests' accesses by them.
  [[nodiscard]] Routes routes() { return {network_, lease_, mappings_, nodes_, locator_, directory_}; }
  [[nodiscard]] size_t in_flight() const { return accesses_.in_flight(); }
  /// Whether `node` has granted this host the mapping of `key`, and not revoked it.
  [[nodiscard]] bool holds_grant(NodeId node, PageKey key) const;

  void on_accept(LinkId link, Role role, Instant now) override;
  void on_frame(LinkId link, const Frame& frame, Instant now) override;
  void on_close(LinkId link, CloseReason reason, Instant now) override;
  Instant on_turn(Instant now) override;

 private:
  struct Renewal {
    CallId call{};
    Instant deadline{};
  };

  // Each of these returns false if the message is not one that an honest peer could have sent.
  [[nodiscard]] bool on_node_frame(NodeLink& link, const Frame& frame, Instant now);
  [[nodiscard]] bool receive(NodeLink& link, const HostWelcome& welcome, Instant now);
  [[nodiscard]] bool receive(NodeLink& link, const Renewed& renewed, Instant now);
  [[nodiscard]] bool receive(NodeLink& link, const Mapping& mapping, Instant now);
  [[nodiscard]] bool receive(NodeLink& link, const Revoke& revoke, Instant now);
  [[nodiscard]] bool receive(NodeLink& link, const Bounced& bounced, Instant now);
  [[nodiscard]] bool on_directory_frame(const Frame& frame, Instant now);
  [[nodiscard]] bool receive(const Enrolled& enrolled, Instant now);
  [[nodiscard]] bool receive(const Members& members, Instant now);
  [[nodiscard]] bool receive(const Presence& echo, Instant now);
  [[nodiscard]] bool receive(const Examine& examine, Instant now);
  [[nodiscard]] bool receive(RegionReply& reply, Instant now);
  [[nodiscard]] bool receive(Permit& permit, Instant now);
  [[nodiscard]] bool receive(const Recall& recall, Instant now);

  void check_lease(Instant now);
  void expire(Instant now);
  void come_back(Instant now);
  void retire(Instant now, bool leaves = false);
  void fail_calls(Status status, const std::string& message);
  [[nodiscard]] Instant joined_at() const;
  [[nodiscard]] Instant settle_renewals(Instant now);

  Network& network_;
  Settings settings_;
  HostProfile profile_;
  Lease lease_;
  MappingCache mappings_;
  WriteOrder writes_;
  WaitHistogram waits_;
  std::vector<CallResult> results_;
  NodeLinks nodes_;
  DirectorySession directory_;
  RegionCalls calls_;
  Locator locator_;
  SealedReads sealed_;
  Accesses accesses_;
  std::vector<Renewal> renewals_;
  uint64_t calls_made_ = 0;
};

}  // namespace pagepool
