// What the directory keeps in etcd. Every value is a format version, a checksum and a body.
//
//   pagepool/<pool>/log/<index>                the changes of one commit, which follow that many others
//   pagepool/<pool>/log/head                   the Head. It sorts last, so one read gets it with the log
//   pagepool/<pool>/snapshot/<index>/<chunk>   part of the table as it was after that many changes
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "directory/log/key_history.h"
#include "directory/store.h"
#include "directory/table/changes.h"

namespace pagepool {

/// How bodies are encoded: 1 was by position, and 2 is by numbered fields. A new field needs no new version.
inline constexpr uint16_t kFormatVersion = 2;

struct SnapshotName {
  uint64_t index = 0;
  uint32_t chunks = 0;  ///< Zero if there is no snapshot yet, and the log is complete.
  uint64_t bytes = 0;
};

/// Each commit replaces the head, on condition that it is still the one that the leader last wrote or read.
struct Head {
  Position position;
  uint64_t commits = 0;  ///< In this term. Makes each head differ from all others.
  std::string leader;
  bool resigned = false;
  SnapshotName snapshot;
  uint64_t logged_bytes = 0;  ///< Since the snapshot's index.
  uint32_t level = 1;         ///< The pool's format level. Release 0.1.0 recorded none.
  KeyHistory keys;            ///< Level 7.
  bool is_unvouched = false;  ///< Level 7. Too few servers have shown that etcd has lost no history.
  ServerId last_voucher{};    ///< With that: later servers have come since, and show nothing.
};

/// One commit of the log, or one chunk of a snapshot.
struct LogEntry {
  Position after;  ///< The table's position before the changes, or that of the snapshot.
  std::vector<Change> changes;
};

class StoreKeys {
 public:
  explicit StoreKeys(PoolId pool);

  [[nodiscard]] std::string head() const { return prefix_ + "log/head"; }
  [[nodiscard]] std::string log(uint64_t after) const;
  [[nodiscard]] std::string chunk(uint64_t snapshot, uint32_t number) const;
  /// The log from `after` on, and then the head.
  [[nodiscard]] KeyRange log_and_head(uint64_t after) const { return {log(after), head() + "!"}; }

 private:
  std::string prefix_;
};

[[nodiscard]] std::string encode_head(const Head& head);
[[nodiscard]] std::string encode_change(const Change& change);
/// `changes` come from encode_change(), one after another.
[[nodiscard]] std::string encode_entry(Position after, std::string_view changes);

/// Each is empty if the value is damaged, or holds anything that this program does not know: a table built
/// from a part of it would be wrong, and the next snapshot would drop the rest for good.
[[nodiscard]] std::optional<Head> decode_head(std::string_view value);
[[nodiscard]] std::optional<LogEntry> decode_entry(std::string_view value);
/// Whether a head is sound, and yet does not decode.
[[nodiscard]] bool has_unknown_field(std::string_view head);
/// Tells an operator why a value did not decode.
[[nodiscard]] std::string why_unreadable(const KeyValue& stored);

}  // namespace pagepool
