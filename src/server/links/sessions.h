#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "protocol/client_messages.h"
#include "server/links/client_clock.h"
#include "server/scheduling/admission.h"
#include "server/shard_context.h"

namespace pagepool {

/// One client's link to this shard, and its lease here.
struct Session {
  LinkId link{};
  ClientId client{};
  TenantKeyId tenant_key;  ///< An agent's guests have the same.
  Instant lease_end{};
  Duration lease_length{};  ///< What the client was last told, which is what its next Renew counts by.
  bool leased = false;      ///< False while a client that had no lease here has yet to ask for one.
  /// The revocation of everything that the client must acknowledge before it is served.
  uint64_t barred_by = 0;
  uint64_t announcements_told = 0;
  ClientClock clock;
  Admission::Need need;
};

/// The clients that are linked to this shard. A client has at most one session.
class Sessions {
 public:
  explicit Sessions(ShardContext& context) : context_(context) {}
  ~Sessions();
  Sessions(const Sessions&) = delete;
  Sessions& operator=(const Sessions&) = delete;

  /// Answers the hello, or closes the link.
  void open(LinkId link, const ClientHello& hello);
  /// Extends the lease, and answers.
  void renew(Session& session, const Renew& request);
  /// The link's session if its lease holds. One that has lapsed is ended. The pointer is good until a session
  /// opens.
  [[nodiscard]] Session* find(LinkId link);
  /// The same, for the client's link of that generation.
  [[nodiscard]] Session* find(ClientId client, uint64_t generation);
  [[nodiscard]] bool has(LinkId link) const { return sessions_.contains(link); }
  [[nodiscard]] bool is_running(Instant lease_end) const;
  void end(LinkId link);
  /// Ends its session, if it has one.
  void on_retired(Range clients);
  /// Ends those of the next few sessions that have lapsed.
  void prune();

  /// Starts the list of the clients that hold a lease here, which comes in slices.
  void start_list() { listed_to_ = ClientId{}; }
  [[nodiscard]] std::vector<ClientId> next_of_list();
  [[nodiscard]] Admission& admission() { return admission_; }
  [[nodiscard]] size_t size() const { return sessions_.size(); }

 private:
  /// Outlives sessions, so that a hello which was overtaken by a later one is refused.
  struct KnownClient {
    uint64_t generation = 0;
    LinkId link = kNoLink;
    Instant lease_end = Instant::min();
  };

  [[nodiscard]] Allowance review_allowance(Session& session);

  ShardContext& context_;
  Admission admission_;
  absl::flat_hash_map<LinkId, Session> sessions_;
  absl::btree_map<ClientId, KnownClient> clients_;
  ClientId pruned_to_{};
  std::optional<ClientId> listed_to_;
};

}  // namespace pagepool
