#include "cli/own_pages.h"

#include <algorithm>
#include <cstring>

#include "bench/contents.h"
#include "protocol/ids.h"

namespace pagepool {
namespace {

using bench::Contents;

/// The load leaves no page all zeros, and changes a counter only by its own additions.
bool is_own(bench::ValueId value, uint64_t counter) {
  return value != bench::kGarbage && (value != bench::kZeros || counter != 0) &&
         bench::additions_in(counter) <= bench::kMostAdditions;
}

void read_all(const Bulk& bulk, std::span<Request> reads) {
  for (Request& read : reads) read.timeout = bulk.timeout;
  if (!bulk.client.run(reads)) bulk.fail(*std::ranges::find_if_not(reads, &Request::ok));
}

bool are_own_when_read_whole(const Bulk& bulk, std::span<const uint64_t> pages) {
  std::vector<Contents> found(Options{}.max_in_flight);
  while (!pages.empty()) {
    std::vector<Request> reads;
    for (size_t i = 0; i < std::min(pages.size(), found.size()); ++i)
      reads.push_back(
          Request::read(bulk.region, pages[i], std::as_writable_bytes(std::span<Contents, 1>(&found[i], 1))));
    read_all(bulk, reads);
    for (size_t i = 0; i < reads.size(); ++i) {
      if (!is_own(found[i].identify(pages[i]), found[i].counter)) return false;
    }
    pages = pages.subspan(reads.size());
  }
  return true;
}

/// Reads only the start of each page, which says what the load would have put in the rest.
class StartReader {
 public:
  explicit StartReader(const Bulk& bulk) : bulk_(bulk) {}

  /// Returns the sums that the pages have if they are the load's.
  PageSums read(std::span<const uint64_t> pages) {
    std::vector<std::array<std::byte, Contents::kSmallSize>> starts(pages.size());
    std::vector<Request> reads;
    for (size_t i = 0; i < pages.size(); ++i)
      reads.push_back(Request::read_range(bulk_.region, pages[i], 0, starts[i]));
    read_all(bulk_, reads);

    PageSums sums{.written = pages.size()};
    for (size_t i = 0; i < pages.size(); ++i) {
      Contents contents{};
      std::memcpy(&contents, starts[i].data(), starts[i].size());
      const uint64_t counter = contents.counter;
      const bench::ValueId value = contents.identify_start(pages[i]);
      if (!is_own(value, counter)) {
        any_foreign = true;
      } else if (value != bench::kZeros) {
        any_own = true;
        contents.generate(pages[i], value);
        contents.counter = counter;
      }
      sums.versions += reads[i].version;
      sums.checksums +=
          page_checksum(page_key(bulk_.region.id, pages[i]), std::as_bytes(std::span(&contents, 1)));
    }
    return sums;
  }

  bool any_own = false;
  bool any_foreign = false;

 private:
  const Bulk& bulk_;
};

}  // namespace

bool holds_only_own_pages(const Bulk& bulk, bool joins_loads) {
  constexpr size_t kPagesAtOnce = 65536;
  StartReader reader(bulk);
  std::vector<uint64_t> pages;
  const auto check = [&] {
    const PageSums expected = reader.read(pages);
    const PageSums found = sum_pages(bulk, {pages.front(), pages.back() + 1});
    if (found.versions == expected.versions) {
      reader.any_foreign |= found != expected;
    } else if (!joins_loads && !reader.any_foreign) {
      // Checksums cannot be compared, since a page was written in between.
      reader.any_foreign = !are_own_when_read_whole(bulk, pages);
    }
    pages.clear();
  };
  for_each_written(bulk, bulk.all(), [&](Range stretch) {
    for (uint64_t page = stretch.first; page < stretch.end && !reader.any_foreign; ++page) {
      pages.push_back(page);
      if (pages.size() == kPagesAtOnce) check();
    }
  });
  if (!pages.empty()) check();
  return !reader.any_foreign;
}

bool shows_own_pages(const Bulk& bulk) {
  StartReader reader(bulk);
  reader.read(sample_written(bulk, bulk.all()));
  return reader.any_own;
}

}  // namespace pagepool
