#pragma once

#include "directory/balancing/loads.h"

namespace pagepool::directory {

/// What a port carries in a second, without copies. It can be short of either.
struct PortLoad {
  double messages = 0;
  double bytes = 0;

  /// The parts that the two are of `other`'s, the smaller first.
  [[nodiscard]] std::pair<double, double> shares_of(PortLoad other) const {
    return std::minmax({messages / std::max(other.messages, 1.0), bytes / std::max(other.bytes, 1.0)});
  }
};

struct FullPorts {
  absl::btree_map<ServerId, PortLoad> carried;
  PortLoad usual;  ///< At the median server.
};

/// The servers whose heartbeats wait much longer than the others', though they take part in no copying.
[[nodiscard]] FullPorts find_full_ports(const Term& term, const Loads& loads);

}  // namespace pagepool::directory
