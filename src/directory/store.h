// The seam between the directory and etcd. The runtime and the simulator both implement Store.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace pagepool {

enum class StoreRequestId : uint64_t {};

/// Keys are printable, values are any bytes and never empty.
struct KeyValue {
  std::string key;
  std::string value;
};

/// The keys from `first` up to, and not including, `end`.
struct KeyRange {
  std::string first;
  std::string end;
};

/// If `key` holds `expected` (or is absent, when that is empty), does all the puts and deletes at once.
/// Otherwise it reads `key`. No put falls in a deleted range, and the whole stays within etcd's default
/// limits.
struct StoreTransaction {
  std::string key;
  std::optional<std::string> expected;
  std::vector<KeyValue> puts;
  std::vector<KeyRange> deletes;
};

/// A linearizable read of the first `limit` keys of a range, in key order.
struct StoreRead {
  KeyRange keys;
  uint32_t limit = 1;
};

enum class StoreOutcome : uint8_t {
  kDone,
  kCompareFailed,
  kUnknown,  ///< An error or a timeout. A transaction may have been committed, or may yet be.
};

struct StoreAnswer {
  StoreRequestId id{};
  StoreOutcome outcome = StoreOutcome::kUnknown;
  std::vector<KeyValue> found;  ///< What a read found, or the key whose compare failed, unless it is absent.
  bool more = false;            ///< A read stopped at its limit.
};

/// No call blocks or calls back. Each request gets exactly one answer, through Directory::on_store, and
/// should get it within about half of Settings::takeover: a slow member is kUnknown, and the directory asks
/// again. The directory has at most one request outstanding. It deletes the keys that it no longer needs, but
/// etcd's own history of revisions must be compacted by someone else.
class Store {
 public:
  Store() = default;
  virtual ~Store() = default;
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  virtual void commit(StoreRequestId id, StoreTransaction transaction) = 0;
  virtual void read(StoreRequestId id, StoreRead read) = 0;
};

}  // namespace pagepool
