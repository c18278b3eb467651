#pragma once

#include <map>

#include "checks/page_history.h"
#include "protocol/scan.h"

namespace pagepool::sim {

[[nodiscard]] Scan scan_in(Bytes page);

/// P1 and P6 for scans, from what programs see alone: a scan misses no write that had returned when it began,
/// and shows none that nobody made.
class ScanCheck {
 public:
  explicit ScanCheck(const std::map<PageKey, PageHistory>& histories) : histories_(histories) {}

  void begin(const Request& request);
  void finish(const Request& request);

 private:
  using Versions = std::map<PageKey, uint64_t>;

  const std::map<PageKey, PageHistory>& histories_;
  std::map<const Request*, Versions> floors_;
};

}  // namespace pagepool::sim
