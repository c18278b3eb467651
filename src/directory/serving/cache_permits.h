#pragma once

#include "directory/term/term.h"
#include "protocol/cache_messages.h"

namespace pagepool::directory {

/// Lets clients read sealed regions from their caches, for a `host_lease` at a time, and tells when they have
/// stopped.
///
/// Permits are not stored. A new leader takes it that anyone may hold one for each region that is sealed
/// already, until a whole lease has passed.
class CachePermits {
 public:
  explicit CachePermits(Term& term);

  /// False if the message is malformed.
  [[nodiscard]] bool on_ask(LinkId link, ClientId client, AskPermit ask);
  void on_recalled(ClientId client, const Recall& recall);
  /// The client has said that it reads its cache no more.
  void on_left(ClientId client);
  /// The client has been retired, or has timed out.
  void on_retired(ClientId client);
  /// Answers some of the clients that have asked, goes on with a recall, and forgets some of the permits that
  /// have run out. True if more can be done at once.
  [[nodiscard]] bool run();

  /// Takes back every permit for `region`, and gives none until end_recall(). Returns a time by which the
  /// last of them runs out, which is how long a client that does not answer can hold the recall up.
  [[nodiscard]] Instant recall(uint32_t region);
  /// Whether no read of that region that begins from now on can come from a cache.
  [[nodiscard]] bool is_recalled() const;
  void end_recall();

  /// Whether no read by a retired client that begins from now on can come from its cache.
  [[nodiscard]] bool has_stopped(ClientId client) const;
  /// The same of every client that was retired by that index of the table.
  [[nodiscard]] bool have_retired_stopped(uint64_t index) const;
  /// Whether any client may still hold a permit from an earlier leader.
  [[nodiscard]] bool may_be_inherited() const { return !inherited_.empty() && term_.now() < inherited_end_; }
  /// Those that may still read their caches under a permit from this one.
  [[nodiscard]] absl::btree_set<std::string_view> names_of_retired_holders() const;
  /// Whether the client's permit came by `link`. If so, the link is closed here once the client is retired
  /// and has left or lost its permit. Until then it carries the client's last word.
  [[nodiscard]] bool watches(ClientId client, LinkId link) const;

 private:
  struct Holder {
    LinkId link{};
    std::vector<uint32_t> regions;  ///< All that it last asked for. It may have an earlier permit for any.
    Instant end = Instant::min();
    ClientId first{};  ///< As in ClientRecord. A fence names a client by this.
    std::string name;  ///< And a takeover by this.
  };

  void answer_some();
  /// Returns when the last of their permits runs out.
  Instant recall_some();
  void sweep_some();
  void answer(ClientId client, Holder& holder);
  void release(ClientId client, const Holder& holder);

  Term& term_;
  absl::btree_set<uint32_t> inherited_;  ///< The regions that earlier leaders may have given permits for.
  Instant inherited_end_;
  std::map<ClientId, Holder> holders_;
  absl::btree_map<ClientId, uint64_t> retired_;  ///< Those of them that are not live, and since which index.
  Instant last_end_ = Instant::min();            ///< Of any permit from this leader.
  absl::btree_set<ClientId> asking_;
  bool is_answering_ = false;
  std::optional<ClientId> swept_to_;     ///< While a sweep is under way, the holder that it looks at next.
  std::optional<ClientId> recalled_to_;  ///< Likewise.
  uint64_t first_asks_ = 0;
  Trigger answers_;
  Trigger sweep_;
  Recall recall_;
  absl::btree_map<ClientId, Instant> awaited_;  ///< Those yet to acknowledge it, and their permits' ends.
};

}  // namespace pagepool::directory
