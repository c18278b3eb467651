#include "client/bulk/scans.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/driver.h"

namespace pagepool {
namespace {

constexpr uint64_t kScansAtOnce = 64;
/// The largest extent. One scan never describes more.
constexpr uint64_t kLongestScan = uint64_t{1} << 18U;
/// Bounds the memory for pages that are scattered. A share with more is cut short.
constexpr uint64_t kMostStretchesInShare = 2048;

Request scan_of(const Bulk& bulk, Range range, Scan& into) {
  return {.operation = Operation::scan,
          .region = bulk.region.id,
          .page = range.first,
          .into = reinterpret_cast<std::byte*>(&into),
          .operand = range.size(),
          .timeout = bulk.timeout};
}

/// Scans the start of each range, none of which is empty.
std::vector<Scan> scan_each(const Bulk& bulk, std::span<const Range> ranges) {
  std::vector<Scan> scans(ranges.size());
  std::vector<Request> requests;
  for (const Range range : ranges) requests.push_back(scan_of(bulk, range, scans[requests.size()]));
  if (!bulk.client.run(requests)) bulk.fail(*std::ranges::find_if_not(requests, &Request::ok));
  return scans;
}

uint64_t shares_of_size(Range range, uint64_t size) { return (range.size() + size - 1) / size; }

/// Enough to keep several servers busy, unless one scan would do.
uint64_t shares_to_scan(Range pages) {
  return std::min(shares_of_size(pages, Scan::kMostWritten), kScansAtOnce);
}

/// Goes through the shares side by side. A share ends early when `visit(share, first_page, scan)` is false.
template <typename Visit>
void scan_shares(const Bulk& bulk, Range pages, uint64_t shares, const Visit& visit) {
  for (uint64_t base = 0; base < shares; base += kScansAtOnce) {
    std::vector<Range> rests;
    for (uint64_t index = base; index < std::min(base + kScansAtOnce, shares); ++index) {
      rests.push_back(share_of(pages, index, shares));
    }
    while (!std::ranges::all_of(rests, &Range::empty)) {
      std::vector<Range> asked = rests;
      std::erase_if(asked, std::mem_fn(&Range::empty));
      const std::vector<Scan> scans = scan_each(bulk, asked);
      auto scan = scans.begin();
      for (size_t index = 0; index < rests.size(); ++index) {
        Range& rest = rests[index];
        if (rest.empty()) continue;
        rest.first = visit(base + index, rest.first, *scan) ? rest.first + scan->covered : rest.end;
        ++scan;
      }
    }
  }
}

}  // namespace

void Bulk::fail(const Request& request) const {
  Context::Impl::throw_if_interrupted();
  throw Error(request.status,
              fmt::format("{}: cannot {} {}", region.name, is_write(request.operation) ? "write" : "read",
                          client.explain(request)));
}

// In place of a version, the answer to a scan has the size of a region that has grown. No growth
// is committed until the first page's shards have heard of it, but one that they heard of may be taken back.
uint64_t present_pages(const Bulk& bulk) {
  Scan unused;
  Request request = scan_of(bulk, {0, 1}, unused);
  if (bulk.client.run(request) != Status::ok) bulk.fail(request);
  if (request.version <= bulk.region.pages) return bulk.region.pages;
  // The client takes a size only from the directory, and asks that only for a page past the end that it
  // knows. With no directory, it looks for the page among the shards.
  Request last = scan_of(bulk, {request.version - 1, request.version}, unused);
  if (bulk.client.run(last) == Status::ok) return request.version;
  if (last.status != Status::out_of_range) bulk.fail(last);
  return bulk.client.grow(bulk.region, 1).pages;  // Changes nothing, and never means a later region.
}

// Sizes and versions only rise, so both held at the moment when the size was read.
bool is_unchanged(const Bulk& bulk, const PageSums& sums) {
  return present_pages(bulk) == bulk.region.pages && sum_pages(bulk, bulk.all()) == sums;
}

Range share_of(Range range, uint64_t index, uint64_t shares) {
  const auto start = [&](uint64_t share) {
    return range.first + range.size() / shares * share + std::min(share, range.size() % shares);
  };
  return {start(index), start(index + 1)};
}

std::vector<PageSums> sum_shares(const Bulk& bulk, Range pages, uint64_t shares) {
  std::vector<PageSums> sums(shares);
  scan_shares(bulk, pages, shares, [&](uint64_t share, uint64_t /*first*/, const Scan& scan) {
    sums[share] += scan.sums;
    return true;
  });
  return sums;
}

PageSums sum_pages(const Bulk& bulk, Range pages) {
  PageSums total;
  for (const PageSums& sums : sum_shares(bulk, pages, shares_to_scan(pages))) total += sums;
  return total;
}

std::vector<uint64_t> sample_written(const Bulk& bulk, Range pages) {
  std::vector<uint64_t> sample;
  scan_shares(bulk, pages, kScansAtOnce, [&](uint64_t /*share*/, uint64_t first, const Scan& scan) {
    if (scan.written().empty()) return true;
    const auto [offset, length] = scan.written().back();
    sample.push_back(first + scan.written().front().offset);
    if (scan.sums.written > 1) sample.push_back(first + offset + length - 1);
    return false;
  });
  return sample;
}

// It looks far ahead, because a scan that waits among the caller's reads leaves the servers idle afterwards.
void for_each_written(const Bulk& bulk, Range pages, const std::function<void(Range)>& visit) {
  struct Found {
    std::vector<Range> stretches;
    uint64_t end = 0;
  };
  for (uint64_t size = kLongestScan; !pages.empty(); size = std::min(2 * size, kLongestScan)) {
    const Range window = pages.clipped_to({pages.first, pages.first + size * kScansAtOnce});
    std::vector<Found> shares(shares_to_scan(window));
    scan_shares(bulk, window, shares.size(), [&](uint64_t share, uint64_t first, const Scan& scan) {
      Found& found = shares[share];
      for (const auto [offset, length] : scan.written()) {
        found.stretches.push_back({first + offset, first + offset + length});
      }
      found.end = first + scan.covered;
      return found.stretches.size() < kMostStretchesInShare;
    });
    for (size_t index = 0; index < shares.size(); ++index) {
      std::ranges::for_each(shares[index].stretches, visit);
      pages.first = shares[index].end;
      if (pages.first == share_of(window, index, shares.size()).end) continue;
      size = std::max(size / 16, kMostStretchesInShare);
      break;
    }
  }
}

uint64_t Client::count_written(const Region& region) {
  const Bulk bulk{*this, region};
  return sum_pages(bulk, {0, present_pages(bulk)}).written;
}

}  // namespace pagepool
