// Finds a region's written pages without reading them. Ranges are of page numbers.
#pragma once

#include <functional>
#include <vector>

#include "pagepool/pagepool.hpp"
#include "protocol/scan.h"

namespace pagepool {

/// An open region, for work on many of its pages. Whatever takes one throws Error if a page cannot be had.
struct Bulk {
  Client& client;
  Region region;
  /// For each request. Within it the library waits out moves and failovers, and settles writes in doubt.
  std::chrono::microseconds timeout = std::chrono::seconds(30);
  size_t in_flight = Options{}.max_in_flight;  ///< What the client allows.
  Context* context = nullptr;                  ///< The client's, if it is known.
  /// Scans and reads show the cut of this snapshot, where the servers still can, and otherwise the present.
  uint64_t snapshot = 0;
  /// With a snapshot, it is told after each round of scans whether all of them showed the cut.
  std::function<void(bool show_the_cut)> on_scanned;

  [[nodiscard]] Range all() const { return {0, region.pages}; }
  /// Throws the Error that names a failed request.
  [[noreturn]] void fail(const Request& request) const;
};

/// Share number `index`, from 0, when `range` is cut into `shares` that differ by at most one.
[[nodiscard]] Range share_of(Range range, uint64_t index, uint64_t shares);

/// The sums of each of `shares` shares of `pages`.
[[nodiscard]] std::vector<PageSums> sum_shares(const Bulk& bulk, Range pages, uint64_t shares);
[[nodiscard]] PageSums sum_pages(const Bulk& bulk, Range pages);

/// The region's size now, which may be more than `bulk` gives it. It needs a directory only for a size that
/// the client has not learned.
[[nodiscard]] uint64_t present_pages(const Bulk& bulk);
/// Whether the region still has the size that `bulk` gives it, and these sums.
[[nodiscard]] bool is_unchanged(const Bulk& bulk, const PageSums& sums);

/// Up to two written pages from each of up to 64 shares of `pages`, the first of each share among them. Empty
/// only if none is written. Its time does not grow with the number that are.
[[nodiscard]] std::vector<uint64_t> sample_written(const Bulk& bulk, Range pages);

/// Calls `visit` for each stretch of written pages, in order.
void for_each_written(const Bulk& bulk, Range pages, const std::function<void(Range)>& visit);

}  // namespace pagepool
