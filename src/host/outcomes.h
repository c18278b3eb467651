// What a Host is told at the start, and what it hands back to its driver.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"

namespace pagepool {

/// The memory of a page cache, which outlives the Host. If another process fills it, `to_write` is empty.
struct CacheMemory {
  Bytes to_read;
  MutableBytes to_write;
};

struct HostProfile {
  std::vector<Address> directories;  ///< At least one.
  std::string name;
  uint64_t nonce = 0;                ///< Drawn at random. It also staggers this host's timers.
  Duration timeout = 100ms;          ///< For an access that sets none.
  Duration directory_timeout = 10s;  ///< For renew() and the calls on regions.
  /// Asked at the first read of a sealed region, and often after. It gives other memory when the agent has
  /// been restarted. Without it, or with no memory, nothing is cached.
  std::function<CacheMemory()> cache_memory;
  MachineId machine{};
};

/// A request that has its result and belongs to the program again.
struct Completed {
  Request* request = nullptr;
  uint64_t cookie = 0;  ///< As given to submit().
};

/// The pages on which a write of one batch has failed. The batch's later writes to them are not sent: they
/// would abandon its doubt, or be undone when it is run again. Never iterated.
using FailedPages = absl::flat_hash_set<PageKey>;

/// Names a call to renew() or a call on regions.
enum class CallId : uint64_t {};

struct CallResult {
  CallId call{};
  Status status = Status::ok;
  std::string message;          ///< The cause, unless the status is `ok`.
  std::vector<Region> regions;  ///< Exactly one after a create or an open, and all of them after a list.
};

/// Timeouts are cut to this, so that adding one to an Instant cannot overflow.
inline constexpr std::chrono::hours kLongestTimeout{24 * 365};

}  // namespace pagepool
