#pragma once

#include "directory/planning/chooser.h"

namespace pagepool::directory {

/// Places the runs of one new region, a few commits' worth at a time. The region has no name until the last.
class RegionMaker {
 public:
  enum class Progress : uint8_t { kUnderWay, kMade, kNoSpace };

  RegionMaker(Term& term, Chooser& chooser, const std::string& name, uint64_t pages, Caller caller);

  [[nodiscard]] Progress advance();
  [[nodiscard]] const Region& region() const { return record_.region; }

 private:
  /// Returns how much of the front of `range` it found room for.
  [[nodiscard]] uint64_t place(Range range);

  Term& term_;
  Chooser& chooser_;
  RegionRecord record_;
  Caller caller_;
  PageKey next_ = 0;
};

}  // namespace pagepool::directory
