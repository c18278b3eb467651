#include "checks/scan_check.h"

#include "base/check.h"
#include "world/describe.h"

namespace pagepool::sim {

Scan scan_in(Bytes page) {
  Scan scan;
  copy_bytes(std::as_writable_bytes(std::span(&scan, 1)), page);
  return scan;
}

void ScanCheck::begin(const Request& request) {
  Versions& floors = floors_[&request] = {};
  for (const auto& [key, history] : histories_) floors[key] = history.version();
}

void ScanCheck::finish(const Request& request) {
  Versions floors = std::move(floors_.extract(&request).mapped());
  if (!request.ok()) return;
  const Scan scan = scan_in({request.into, kPageSize});
  const PageKey first = page_key(request.region, request.page);
  const Range covered{first, first + scan.covered};
  POOL_CHECK(scan.covered >= 1 && scan.covered <= request.operand, "a scan of {} pages covers {}",
             request.operand, describe(covered));

  uint64_t written = 0;
  uint64_t least = 0;
  uint64_t most = 0;
  for (const auto [offset, pages] : scan.written()) {
    for (PageKey key = first + offset; key < first + offset + pages; ++key) {
      POOL_CHECK(covered.contains(key) && histories_.contains(key) && histories_.at(key).most_version() > 0,
                 "P6: a scan shows page {}, which nobody wrote", describe_page(key));
      ++written;
      least += std::max<uint64_t>(std::exchange(floors[key], 0), 1);
      most += histories_.at(key).most_version();
    }
  }
  for (const auto& [key, floor] : floors) {
    POOL_CHECK(floor == 0 || !covered.contains(key), "P1: a scan misses page {}", describe_page(key));
  }
  POOL_CHECK(scan.sums.written == written && least <= scan.sums.versions && scan.sums.versions <= most,
             "P1, P7: a scan of {} sums {} versions to {}, but they belong within {}..{}", describe(covered),
             scan.sums.written, scan.sums.versions, least, most);
}

}  // namespace pagepool::sim
