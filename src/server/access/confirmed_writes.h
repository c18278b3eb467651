#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <optional>

#include "protocol/agent_messages.h"
#include "protocol/peer_messages.h"
#include "server/links/partners.h"
#include "server/shard_context.h"

namespace pagepool {

/// Which writes their clients will never send again. Those are refused, and only then are their records
/// dropped.
class ConfirmedWrites {
 public:
  ConfirmedWrites(ShardContext& context, WriteRecords& records) : context_(context), records_(records) {}

  [[nodiscard]] bool contains(ClientId client, uint64_t sequence) const;
  void learn(ClientId client, Confirmation confirmation);
  /// As learn(), and remembers to pass it on to the backups.
  void learn_from_client(ClientId client, Confirmation confirmation);
  /// An agent tells the backups itself, unless it says that it cannot. It is told which guests are retired.
  void learn_from_agent(LinkId agent, GuestConfirmations& news);
  /// Starts to tell `shards` what is new, and everything on a link that is new. A client may be unable to
  /// reach them.
  void pass_on(Partners& partners, const absl::btree_set<ShardId>& shards);

  void on_retired(Range clients) { retired_.push_back(clients); }
  /// Starts a pass over the write records.
  void start_sweep();
  /// Does the next slice of what those three have started.
  void on_turn();

 private:
  void forget_some();
  void send_some_news();
  /// False if no link lacks anything.
  bool catch_up_a_link();

  ShardContext& context_;
  WriteRecords& records_;
  ClientMap<Confirmation> by_client_;
  std::deque<Range> retired_;  ///< Those that have yet to be forgotten.
  absl::btree_set<ClientId> news_;
  absl::btree_set<ClientId> news_under_way_;
  absl::btree_map<ClientId, Confirmation> passed_on_;
  /// For each partner's link, the client from which it has yet to be sent `passed_on_`, if there is one.
  absl::btree_map<LinkId, std::optional<ClientId>> links_;
  bool sweeping_ = false;
};

}  // namespace pagepool
