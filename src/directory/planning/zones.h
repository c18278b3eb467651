// A zone is a set of servers that may fail together, such as a rack. A page's copies belong in two of them.
#pragma once

#include <optional>
#include <span>

#include "directory/table/table.h"

namespace pagepool::directory {

/// The pages that have one whole copy on `server` and the other in the same zone.
[[nodiscard]] uint64_t pages_in_zone_of(const Table& table, const ServerEntry& server);

/// How full each of some servers is when copies are spread evenly over them. That is the same for all, unless
/// one zone has most of their memory: it is due only one copy of each page, so its servers are emptier.
class EvenFullness {
 public:
  EvenFullness() = default;
  /// For both copies of `new_pages` alone, or else for the servers' own once the moves in flight have
  /// finished.
  explicit EvenFullness(std::span<const ServerEntry* const> servers, std::optional<uint64_t> new_pages = {});

  [[nodiscard]] double of(const ServerEntry& server) const {
    return server.zone() == largest_zone_ ? in_largest_ : elsewhere_;
  }
  [[nodiscard]] double copies_of(const ServerEntry& server) const {
    return of(server) * static_cast<double>(server.capacity);
  }

 private:
  std::string largest_zone_;
  double in_largest_ = 0;
  double elsewhere_ = 0;
};

/// A zone, and how many pages would end up with both copies there.
struct Crowding {
  std::string zone;
  uint64_t pages = 0;
};

/// The worst that the drains under way, and those of `leaving`, must do for want of room in
/// other zones. It counts only pages whose copies are in two zones now.
[[nodiscard]] Crowding crowding_after_drains(const Table& table, std::span<const ServerEntry* const> leaving);

}  // namespace pagepool::directory
