// Whether a directory could load the pool's table from one etcd member. That needs no second opinion, since
// the pool's values have checksums and each commit names the one before.
#pragma once

#include <filesystem>

#include "runtime/system.h"
#include "service/etcd/cluster.h"
#include "service/etcd/gateway.h"

namespace pagepool {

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
  uint64_t index = 0;

  [[nodiscard]] bool loads() const { return outcome == Outcome::kLoads; }
  [[nodiscard]] bool is_damaged() const { return outcome == Outcome::kDamaged; }
  [[nodiscard]] bool is_later_than(const TableCheck& other) const {
    return std::pair(index, commits) > std::pair(other.index, other.commits);
  }
};

enum class Reading : bool { kThroughQuorum, kAlone };

[[nodiscard]] TableCheck check_table(EtcdGateway& member, PoolId pool, Reading reading);
/// On the disk of a member that is stopped. An empty table loads.
[[nodiscard]] TableCheck check_table_on_disk(const std::filesystem::path& data_dir, PoolId pool);
/// `body` holds that of the request in which etcd's leader sends its database.
[[nodiscard]] TableCheck check_table_in_request(const Descriptor& body, PoolId pool);

}  // namespace pagepool
