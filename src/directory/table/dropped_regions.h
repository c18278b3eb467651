#pragma once

#include <deque>

#include "directory/table/changes.h"

namespace pagepool {

/// The regions that were dropped most recently. One name can have several.
class DroppedRegions {
 public:
  void add(const DroppedRegion& dropped);
  void forget(const std::string& name);
  /// For a region that has been restored: forgets it, and all that its jobs made while it existed.
  void roll_back_to(const std::string& name);

  [[nodiscard]] const DroppedRegion* last_named(const std::string& name) const;
  /// Oldest first.
  [[nodiscard]] const std::deque<DroppedRegion>& in_order() const { return records_; }

 private:
  std::deque<DroppedRegion> records_;
};

}  // namespace pagepool
