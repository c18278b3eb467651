#include "client_core/cache/page_cache.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/mix.h"

namespace pagepool {
namespace {

using Label = PageCacheLayout::Label;
constexpr size_t kWord = sizeof(PageCacheLayout::Word);
constexpr size_t kQuarterBytes = kPageSize / 4;
using Quarter = std::array<uint64_t, kQuarterBytes / kWord>;
using QuarterSums = std::array<uint16_t, 4>;
/// A sweep takes up to 1 MiB at a time, because its thread also keeps the deadlines of calls.
constexpr size_t kSetsInStretch = 64;
/// It pauses for a millisecond after each, or less if all of the cache would then take longer than this.
constexpr Duration kLongestSweep = 5s;

// Word by word and not with memcpy, because the writer may be replacing the page. Each load acquires, so that
// the second look at the label cannot come before it.
void copy_out(const PageCacheLayout::Page& page, size_t index, Quarter& into) {
  const PageCacheLayout::Word* from = &page[index * into.size()];
  for (uint64_t& word : into) word = (from++)->load(std::memory_order_acquire);
}

uint16_t crc16(uint16_t so_far, Bytes bytes) {
  return crc16_t10dif(so_far, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

uint16_t sum_of(PageKey key, uint64_t version, Bytes quarter) {
  const std::array<uint64_t, 2> name{key, version};
  return crc16(crc16(0, std::as_bytes(std::span(name))), quarter);
}

/// The layout is const for the readers' sake. The writer was given the memory to change.
template <typename Part>
Part& writable(const Part& part) {
  return const_cast<Part&>(part);
}

}  // namespace

PageCacheLayout::PageCacheLayout(Bytes memory) {
  const size_t sets = memory.size() / kLeastBytes;
  POOL_CHECK(sets > 0, "a cache of {} bytes holds no page", memory.size());
  pages_ = {reinterpret_cast<const Page*>(memory.data()), sets * kWays};
  labels_ = {reinterpret_cast<const Set*>(memory.subspan(pages_.size_bytes()).data()), sets};
}

PageCacheLayout::Place PageCacheLayout::home_of(PageKey key) const {
  // Regions with consecutive ids begin far apart.
  constexpr uint32_t kGoldenRatio = 0x9e3779b9;
  const uint32_t fraction = region_of(key) * kGoldenRatio;
  uint64_t place = ((uint64_t{fraction} * pages_.size()) >> 32U) + page_of(key);
  // A division costs as much as the rest of a read, and a region that fits needs none.
  if (place >= 2 * pages_.size()) place %= pages_.size();
  place -= place >= pages_.size() ? pages_.size() : 0;
  size_t way = 0;
  for (size_t earlier = 1; earlier < kWays; ++earlier) way += place >= earlier * sets() ? 1 : 0;
  return {place - way * sets(), way};
}

PageCacheLayout::Place PageCacheLayout::spare_of(PageKey key) const {
  return {mix_bits(key) % labels_.size(), 0};
}

std::optional<PageCacheLayout::Place> PageCacheLayout::find(PageKey key) const {
  const std::optional<Place> at_home = find_from(home_of(key), key);
  return at_home ? at_home : find_from(spare_of(key), key);
}

std::optional<PageCacheLayout::Place> PageCacheLayout::find_from(Place place, PageKey key) const {
  for (size_t tried = 0; tried < kWays; ++tried, place.way = (place.way + 1) % kWays) {
    if (labels_[place.set][place.way].key.load(std::memory_order_relaxed) == key) return place;
  }
  return std::nullopt;
}

std::optional<uint64_t> PageCacheReader::read(PageKey key, size_t offset, MutableBytes into) const {
  const auto place = layout_.find(key);
  if (!place) return std::nullopt;
  const Label& label = layout_.labels(place->set)[place->way];
  const uint64_t serial = label.serial.load(std::memory_order_acquire);
  if (serial == 0 || label.key.load(std::memory_order_acquire) != key) return std::nullopt;
  const uint64_t version = label.version.load(std::memory_order_acquire);
  const auto sums = std::bit_cast<QuarterSums>(label.sums.load(std::memory_order_acquire));
  while (!into.empty()) {
    const size_t index = offset / kQuarterBytes;
    Quarter quarter;
    copy_out(layout_.page(*place), index, quarter);
    const Bytes bytes = std::as_bytes(std::span(quarter));
    if (sum_of(key, version, bytes) != sums[index]) return std::nullopt;
    const size_t size = std::min(into.size(), kQuarterBytes - offset % kQuarterBytes);
    std::memcpy(into.data(), &bytes[offset % kQuarterBytes], size);
    into = into.subspan(size);
    offset += size;
  }
  return label.serial.load(std::memory_order_relaxed) == serial ? std::optional(version) : std::nullopt;
}

// Most pages are at home, and a look at the label would wait for it.
void PageCacheReader::prefetch(PageKey key, size_t offset, size_t size) const {
  const PageCacheLayout::Place home = layout_.home_of(key);
  __builtin_prefetch(&layout_.labels(home.set)[home.way]);
  // A read checks the whole of each quarter that it touches.
  const size_t first = offset % kPageSize / kQuarterBytes * kQuarterBytes;
  for (size_t at = first; at < first + kQuarterBytes; at += 64)
    __builtin_prefetch(&layout_.page(home)[at / kWord]);
  __builtin_prefetch(&layout_.page(home)[(offset + size - 1) % kPageSize / kWord]);
}

uint64_t PageCacheWriter::serial_at(PageCacheLayout::Place place) const {
  return layout_.labels(place.set)[place.way].serial;
}

PageCacheLayout::Place PageCacheWriter::oldest_beside(PageCacheLayout::Place place) const {
  for (size_t way = 0; way < PageCacheLayout::kWays; ++way) {
    if (serial_at({place.set, way}) < serial_at(place)) place.way = way;
  }
  return place;
}

// A set is crowded if even its oldest page has had less than half of its time.
PageCacheLayout::Place PageCacheWriter::place_for(PageKey key) const {
  const PageCacheLayout::Place home = oldest_beside(layout_.home_of(key));
  if (serial_at(home) == 0 || serial_ - serial_at(home) >= layout_.sets() * PageCacheLayout::kWays / 2)
    return home;
  const PageCacheLayout::Place spare = oldest_beside(layout_.spare_of(key));
  return serial_at(spare) < serial_at(home) ? spare : home;
}

void PageCacheWriter::put(PageKey key, uint64_t version, Bytes page) {
  static constexpr std::array<std::byte, kPageSize> kUnwritten{};
  while (const auto found = layout_.find(key)) {
    if (std::array<std::byte, kPageSize> held; reader_.read(key, 0, held)) return;
    vacate(*found);
  }
  const PageCacheLayout::Place place = place_for(key);

  // Each store releases, so a reader that sees any of them also sees that the serial has changed.
  Label& label = writable(layout_.labels(place.set)[place.way]);
  vacate(place);
  ++pages_[region_of(key)];
  used_stretches_.insert(place.set - place.set % kSetsInStretch);
  label.key.store(key, std::memory_order_release);
  label.version.store(version, std::memory_order_release);
  const std::byte* from = page.empty() ? kUnwritten.data() : page.data();
  QuarterSums sums;
  for (size_t index = 0; index < sums.size(); ++index)
    sums[index] = sum_of(key, version, {from + index * kQuarterBytes, kQuarterBytes});
  label.sums.store(std::bit_cast<uint64_t>(sums), std::memory_order_release);
  for (PageCacheLayout::Word& word : writable(layout_.page(place))) {
    uint64_t value = 0;
    std::memcpy(&value, std::exchange(from, from + kWord), kWord);
    word.store(value, std::memory_order_release);
  }
  label.serial.store(++serial_, std::memory_order_release);
}

void PageCacheWriter::vacate(PageCacheLayout::Place place) {
  Label& label = writable(layout_.labels(place.set)[place.way]);
  // An empty place is not counted, and a damaged key may not be.
  const auto counted = pages_.find(region_of(label.key));
  if (counted != pages_.end() && --counted->second == 0) pages_.erase(counted);
  label.serial.store(0, std::memory_order_release);
  label.key.store(0, std::memory_order_release);
}

Instant PageCacheWriter::keep_only(const absl::btree_set<uint32_t>& sealed, Instant now) {
  if (used_stretches_.empty()) pages_.clear();  // A damaged key leaves its page counted.
  if (pages_.empty()) return kNever;
  if (now < sweep_at_) return sweep_at_;
  if (std::ranges::all_of(pages_, [&](const auto& counted) { return sealed.contains(counted.first); }))
    return sweep_at_ = now + 1s;
  const auto stretch = used_stretches_.lower_bound(next_set_);
  next_set_ = stretch != used_stretches_.end() ? *stretch : *used_stretches_.begin();
  const size_t end = std::min(next_set_ + kSetsInStretch, layout_.sets());
  for (size_t way = 0; way < PageCacheLayout::kWays; ++way) sweep(sealed, way, end);
  release_labels_if_empty(end);
  next_set_ = end % layout_.sets();
  return sweep_at_ = now + std::min<Duration>(1ms, kLongestSweep * kSetsInStretch / layout_.sets());
}

void PageCacheWriter::release_labels_if_empty(size_t end) {
  const std::span sets(&writable(layout_.labels(next_set_)), end - next_set_);
  for (const PageCacheLayout::Set& set : sets) {
    if (std::ranges::any_of(set, [](const Label& label) { return label.serial != 0; })) return;
  }
  used_stretches_.erase(next_set_);
  if (sets.size() == kSetsInStretch && release_) release_(std::as_writable_bytes(sets));
}

// One way's pages are neighbours in memory, so a row of them is released together.
void PageCacheWriter::sweep(const absl::btree_set<uint32_t>& sealed, size_t way, size_t end) {
  for (size_t set = next_set_; set < end; ++set) {
    const size_t first = set;
    for (; set < end; ++set) {
      const Label& label = layout_.labels(set)[way];
      if (label.serial == 0 || sealed.contains(region_of(label.key))) break;
      vacate({set, way});
    }
    if (set > first && release_)
      release_(std::as_writable_bytes(std::span(&writable(layout_.page({first, way})), set - first)));
  }
}

uint64_t PageCacheWriter::pages() const {
  uint64_t all = 0;
  for (const auto& [region, count] : pages_) all += count;
  return all;
}

}  // namespace pagepool
