// Whether a directory could load the pool's table from one etcd member. That needs no second opinion, since
// the pool's values have checksums and each commit names the one before.
#pragma once

#include <filesystem>
#include <memory>

#include "runtime/system.h"
#include "service/etcd/cluster.h"
#include "service/etcd/gateway.h"

namespace pagepool {

class Table;

struct TableCheck {
  enum class Outcome : uint8_t {
    kUnknown,  ///< It cannot be read, or the table is of a later release.
    kDamaged,
    kLoads,
  };

  Outcome outcome = Outcome::kUnknown;
  std::string problem;
  // Of its head, if it loads.
  uint64_t term = 0;
  uint64_t commits = 0;
  std::shared_ptr<const Table> table;  ///< Likewise.

  [[nodiscard]] bool loads() const { return outcome == Outcome::kLoads; }
  [[nodiscard]] bool is_damaged() const { return outcome == Outcome::kDamaged; }
  /// No directory has ever led.
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] bool has_had_regions() const;
  /// Both load, and this one's history has every commit of the other. They must be of one cluster.
  [[nodiscard]] bool has_all_of(const TableCheck& other) const;
};

enum class Reading : bool { kThroughQuorum, kAlone };

[[nodiscard]] TableCheck check_table(EtcdGateway& member, PoolId pool, Reading reading);
/// On the disk of a member that is stopped, with the commits that are only in its log. An empty table loads.
[[nodiscard]] TableCheck check_table_on_disk(const std::filesystem::path& data_dir, PoolId pool);
/// `body` holds that of the request in which etcd's leader sends its database.
[[nodiscard]] TableCheck check_table_in_request(const Descriptor& body, PoolId pool);

}  // namespace pagepool
