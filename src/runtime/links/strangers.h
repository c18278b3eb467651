#pragma once

#include <map>
#include <set>
#include <string>

#include "base/time.h"
#include "protocol/machine.h"

namespace pagepool {

/// The accepted connections of one port whose peers have proved nothing, and which of them to drop.
///
/// A full port must drop an old connection rather than refuse a new one, or whoever filled it would keep
/// everyone else out. A real peer is done within a round trip, long before it is the oldest.
class Strangers {
 public:
  /// Ids rise in the order of arrival. `source` is the peer's address without its port.
  void add(LinkId id, const std::string& source, Instant deadline);
  /// Does nothing if it is not here.
  void remove(LinkId id);

  [[nodiscard]] size_t size() const { return arrivals_.size(); }
  /// The oldest of the source that has the most, so that a flood from one machine displaces only itself.
  /// There must be one.
  [[nodiscard]] LinkId first_to_drop() const;
  [[nodiscard]] LinkId oldest() const { return arrivals_.begin()->first; }
  [[nodiscard]] Instant deadline_of(LinkId id) const { return arrivals_.at(id).deadline; }
  /// That of the oldest, or kNever.
  [[nodiscard]] Instant next_deadline() const {
    return arrivals_.empty() ? kNever : arrivals_.begin()->second.deadline;
  }

 private:
  using Sources = std::map<std::string, std::set<LinkId>>;
  struct Arrival {
    Sources::iterator source;
    Instant deadline;
  };

  Sources sources_;
  std::map<LinkId, Arrival> arrivals_;
};

}  // namespace pagepool
