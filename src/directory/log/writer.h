#pragma once

#include <deque>

#include "directory/log/format.h"
#include "directory/log/log_keys.h"
#include "directory/table/table.h"

namespace pagepool {

/// Turns one term's changes into transactions, and takes the snapshots that let old log keys go.
/// Commits are numbered from 1, and each is conditional on the one before.
class LogWriter {
 public:
  /// A snapshot is due after this many keys of the log, or four for each chunk of the last if that is more.
  static constexpr size_t kKeysBetweenSnapshots = 4096;
  /// Of the log, and as many of a snapshot. etcd writes a record for each, and serves nothing meanwhile.
  static constexpr uint32_t kKeysDeletedAtOnce = 256;

  /// `head` is the last one of the previous term, and `stored_head` its bytes.
  LogWriter(StoreKeys keys, Table& table, LogKeys& log_keys, Head head,
            std::optional<std::string> stored_head, uint64_t snapshot_log_bytes, Levels supported);

  /// Applies `change` to the table and queues it.
  void record(const Change& change);
  /// Records a Mark if anything has been recorded since the last.
  void mark();
  /// For Mark::vouched.
  void on_vouched(uint64_t index) { vouched_ = std::max(vouched_, index); }
  /// For Head::is_unvouched.
  void set_vouched(bool is_vouched);
  /// The pool's format level rises with the commit that completes what has been recorded so far.
  void raise_level(uint32_t level);
  [[nodiscard]] uint32_t level() const { return level_; }
  /// The next commit says what this leader's keys show, if the pool's level lets it.
  void note_keys(const OwnKeys& keys) {
    if (head_.level >= kLevel7) head_.keys.on_leader(keys);
  }
  /// The levels that this program can write.
  [[nodiscard]] Levels supported() const { return supported_; }
  /// Makes sure that a commit starts after this call, even if nothing changes.
  void prove_leadership();
  /// The next commit that leaves nothing queued tells the standbys to take over.
  void resign();

  /// The number of the commit that completes what has been asked for so far.
  [[nodiscard]] uint64_t ticket() const { return committed_ + (transaction_ ? 1 : 0) + queue_.size(); }
  [[nodiscard]] uint64_t committed() const { return committed_; }
  [[nodiscard]] bool has_work() const { return !queue_.empty() || !chunks_.empty() || is_deleting(); }
  [[nodiscard]] bool is_backed_up() const { return queue_.size() > 1; }

  /// Prepares the next transaction. There must be none in flight.
  void begin();
  /// The one in flight, which is safe to send any number of times.
  [[nodiscard]] const std::optional<StoreTransaction>& transaction() const { return transaction_; }
  /// Whether `answer` shows that this attempt or an earlier one was committed.
  [[nodiscard]] bool succeeded(const StoreAnswer& answer) const;
  [[nodiscard]] bool completes_snapshot() const { return completes_snapshot_; }
  void finish();
  /// As the last transaction begun has it.
  [[nodiscard]] const Head& head() const { return head_; }

 private:
  struct Batch {
    Position after;
    Position until;
    std::string changes;
    uint32_t level = 0;  ///< If it raises the format level.
  };

  [[nodiscard]] bool is_deleting() const { return old_log_ || old_chunks_; }
  [[nodiscard]] bool is_snapshot_due() const;
  void append(const Change& change);
  void add_batch(StoreTransaction& transaction);
  void cut_snapshot(StoreTransaction& transaction);
  void save(const Change& change);
  void save_runs(Range keys);
  void save_client(ClientId id);
  /// False once it has taken everything.
  [[nodiscard]] bool save_next();
  void add_chunk(StoreTransaction& transaction);
  void add_deletions(StoreTransaction& transaction);

  StoreKeys keys_;
  Table& table_;
  LogKeys& log_keys_;
  Head head_;
  std::optional<std::string> stored_head_;
  uint64_t snapshot_log_bytes_;
  Levels supported_;
  uint32_t level_ = head_.level;
  std::deque<Batch> queue_;
  std::optional<StoreTransaction> transaction_;
  uint32_t hash_ = table_.marks().last();  ///< Of that Mark, and of all that has been recorded since.
  bool is_marked_ = true;
  uint64_t vouched_ = 0;
  uint64_t committed_ = 0;
  bool resigning_ = false;
  bool completes_snapshot_ = false;

  SnapshotName snapshot_;  ///< The one being written, if `chunks_` are left.
  std::deque<std::string> chunks_;
  /// The keys whose runs it has yet to take. It takes them a chunk at a time, and any before they change.
  RangeSet unsaved_;
  RangeSet unsaved_clients_;  ///< Likewise, by their ids.
  std::deque<uint64_t> unsaved_nonces_;
  std::deque<Bar> unsaved_bars_;
  uint64_t logged_before_snapshot_ = 0;

  // What is yet to be deleted, now that a snapshot has replaced `replaced_`.
  SnapshotName replaced_;
  std::optional<uint64_t> old_log_;     ///< From this index on.
  std::optional<uint32_t> old_chunks_;  ///< From this chunk on.
};

}  // namespace pagepool
