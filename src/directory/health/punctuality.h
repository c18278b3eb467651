#pragma once

#include <absl/container/flat_hash_map.h>

#include "directory/health/slowness.h"
#include "directory/term/trigger.h"
#include "directory/term/watch.h"

namespace pagepool::directory {

struct Reports;

/// Which servers have long been on time with every Report. The silence of such a server means more than that
/// of one whose machine or network is known to stall.
class Punctuality {
 public:
  void on_report(const Reports& reports, const ShardEntry& shard, const Report& report);
  /// Whether every sign says that `server` has stopped, and that nothing else has: not the leader, a partner,
  /// another server or a machine that they share.
  [[nodiscard]] bool has_stopped_alone(const Reports& reports, const ServerEntry& server) const;
  /// Rises with the Reports that come just after a partner is first missed. Any of them may settle the case.
  [[nodiscard]] uint64_t revision() const { return revision_; }

 private:
  struct Record {
    Instant reported{};
    Instant punctual_from{};  ///< Unless it is late again.
    bool is_missed = false;   ///< By some partner, since its last Report.
    Slowness lateness{10min};
    absl::flat_hash_map<uint32_t, std::vector<ShardId>>
        missed;  ///< By the index of the shard that misses them.
  };

  /// Whether nothing in its past would explain a Report that is so `late`.
  [[nodiscard]] bool is_punctual(const Reports& reports, const ServerEntry& server, Duration late) const;
  [[nodiscard]] bool is_missed_by_all(const Reports& reports, const ShardEntry& shard) const;

  absl::flat_hash_map<ServerId, Record> records_;
  Instant alert_until_ = Instant::min();
  Trigger revising_;
  uint64_t misses_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace pagepool::directory
