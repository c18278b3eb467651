#pragma once

#include "directory/table/transitions.h"
#include "directory/term/stop_call.h"
#include "directory/term/sweeper.h"
#include "directory/term/trigger.h"

namespace pagepool::directory {

/// What the process that an absence concerns is told.
[[nodiscard]] Evicted errand_of(const ServerEntry& server);

/// What all parts of a leader share for one term, and their only way to change the table: each change is
/// applied at once, queued for etcd, and told to those whom it concerns once it is committed.
class Term {
  Settings settings_;  ///< First, since the public members refer to it.

 public:
  Term(Network& network, const Table& log_table, LogWriter& log, const Settings& from_file, Instant now,
       bool is_vouched);

  const Settings& settings = settings_;  ///< The pool-wide ones are the table's, once it keeps them.
  const Table& table;
  Outbox outbox;
  Watch watch;
  Views views;
  Sweeper sweeper;

  [[nodiscard]] Instant now() const { return watch.now(); }
  /// What is sent from now on waits for a later commit, which proves that we still led when it was decided.
  /// Returns that commit's number.
  uint64_t prove_leadership();

  void put_run(Range range, Placement placement);
  void put_shard(const ShardRecord& record);
  void put_absence(const ServerEntry& server, const Absence& absence);
  void forget_shard(ShardId shard);
  void drop_region(uint32_t region, RequestId caller) { sweeper.drop_region(region, caller); }
  void seal_region(uint32_t region);
  void retire_client(ClientId client);
  void put_settings(const SettingsRecord& record);
  /// For a change that no shard or client needs to hear of.
  void record(const Change& change) { log_.record(change); }

  /// Logs `text`, and keeps it for `pagepool events`. `kind` is a string literal in snake_case, which
  /// docs/reference/watching.md lists. `asker` is the link of whoever asked for it, if anyone did.
  void add_event(std::string_view kind, std::string text, LinkId asker = kNoLink);
  /// The operator whose command is being run, who is then the asker of every event.
  LinkId commander{};
  StopCall stop_call;
  /// The servers that may be in virtual machines and were given no zone, by their last Joins.
  absl::btree_set<ServerId> guests_without_zones;

  /// Whether it is drained until an operator says otherwise.
  [[nodiscard]] bool stays_drained(const ServerEntry& server) const {
    return server.is_draining() && !server.record.drain.until_restart;
  }

  /// What to wait for: the settings, or longer ones that someone may still go by.
  [[nodiscard]] LeaseLengths longest() const;

  [[nodiscard]] uint32_t format_level() const { return log_.level(); }
  [[nodiscard]] Levels own_levels() const { return log_.supported(); }
  void raise_format_level(uint32_t level);

  void evict(const ShardEntry& shard, bool stalled = false);
  void evict(const ServerEntry& server, std::string_view reason);
  /// `shard` must be evicted.
  void declare_dead(const ShardEntry& shard);
  [[nodiscard]] transition::Fates fates() const;

  /// Whether every member has acted on the table up to `index` and on the last eviction. From then on an
  /// evicted shard can serve only pages that no member has whole.
  [[nodiscard]] bool has_settled(uint64_t index) const;
  /// The same, there are no such pages, and retired clients' writes have finished. So no write can land from
  /// a client that was retired by `index`.
  [[nodiscard]] bool has_reached_all(uint64_t index) const;
  /// The same, but for the writes of the clients that `is_exempt`.
  [[nodiscard]] bool has_reached_all(uint64_t index, const std::function<bool(ClientId)>& is_exempt) const;

  /// Counts the changes to shards.
  [[nodiscard]] uint64_t shard_changes() const { return shard_changes_; }
  /// The extents of which only a part has changed since the last call.
  [[nodiscard]] absl::btree_set<PageKey> take_split_extents() { return std::exchange(split_extents_, {}); }

 private:
  /// `has_reported(contact, index)` judges one member.
  template <typename Test>
  [[nodiscard]] bool have_all_reported(uint64_t index, Test has_reported) const;

  LogWriter& log_;
  uint64_t shard_changes_ = 1;
  absl::btree_set<PageKey> split_extents_;
};

}  // namespace pagepool::directory
