#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "directory/store.h"

namespace pagepool {

/// The last entry of a Raft log. Logs compare as they do in an election, and an empty one is all zeros.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  [[nodiscard]] bool empty() const { return index == 0; }
  auto operator<=>(const LogEnd&) const = default;
};

struct StoredLog {
  LogEnd end;
  uint64_t committed = 0;  ///< The index up to which this disk knows entries to be committed.
  uint64_t cluster = 0;    ///< etcd's id for the cluster, which differs each time that one is founded.
  uint64_t member = 0;
};

/// Reads the write-ahead log of a stopped etcd member. etcd has no way to tell this without voting, so
/// version.h refuses a series whose format has not been checked.
[[nodiscard]] StoredLog read_stored_log(const std::filesystem::path& data_dir);

/// Those that the last two files of that log know to be committed, in order, whether their conditions held or
/// not. etcd writes them to its database only some seconds later.
[[nodiscard]] std::vector<StoreTransaction> logged_transactions(const std::filesystem::path& data_dir);

/// Marks every entry in the log of a stopped member as committed. A new cluster that is forced from a disk
/// drops the other entries, even those that its database has applied, and which later members would then
/// lack.
void commit_whole_log(const std::filesystem::path& data_dir);

}  // namespace pagepool
