// Names for pages, members and points in the directory's history. Zero is never a valid id or epoch.
#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>

#include "base/bytes.h"
#include "base/range_map.h"
#include "pagepool/request.hpp"
#include "protocol/address.h"

namespace pagepool {

/// One shard of one start of a memory server. The directory hands them out in rising order.
enum class ShardId : uint32_t {};
/// One incarnation of a client. The directory hands them out consecutively from 1.
enum class ClientId : uint64_t {};
/// A computer that runs clients, however many.
enum class MachineId : uint64_t {};
/// One counter for the whole pool, so a higher epoch is a later placement of a page.
enum class Epoch : uint64_t {};

/// One life of a pool, from an empty etcd until the pool is discarded. It is the random term of the first
/// leader. The ids above start again in each life, so they mean nothing without it.
enum class LifeId : uint64_t {};

inline constexpr ShardId kNoShard{};

template <typename Enum>
[[nodiscard]] constexpr auto raw(Enum id) {
  return static_cast<std::underlying_type_t<Enum>>(id);
}

/// A region's id in the high bits and a page's number in the low ones, so one RangeMap serves all regions.
using PageKey = uint64_t;

inline constexpr int kPageBits = 36;
inline constexpr uint64_t kMaxRegionPages = (uint64_t{1} << kPageBits) - 1;
inline constexpr uint32_t kMaxRegionId = (uint32_t{1} << (64 - kPageBits)) - 2;

[[nodiscard]] constexpr PageKey page_key(uint32_t region, uint64_t page) {
  return (uint64_t{region} << kPageBits) | page;
}
[[nodiscard]] constexpr uint32_t region_of(PageKey key) { return static_cast<uint32_t>(key >> kPageBits); }
[[nodiscard]] constexpr uint64_t page_of(PageKey key) { return key & kMaxRegionPages; }
[[nodiscard]] constexpr Range only(PageKey key) { return {key, key + 1}; }
[[nodiscard]] inline Range keys_of(const Region& region) {
  return {page_key(region.id, 0), page_key(region.id, region.pages)};
}

/// Seeded with the key, so that the right bytes of the wrong page fail too.
[[nodiscard]] inline uint32_t page_checksum(PageKey key, Bytes page) {
  return crc32c(page, static_cast<uint32_t>(key ^ (key >> 32)));
}

/// Orders the writes to one page. Programs see only `count`.
struct Version {
  Epoch epoch{};
  uint64_t count = 0;

  auto operator<=>(const Version&) const = default;
};

/// A point in the directory's history: `index` changes, the last committed by the leader that drew `term`.
struct Position {
  uint64_t term = 0;
  uint64_t index = 0;
  uint32_t mark = 0;  ///< The last hash of the history that the log has by then, if any. Level 6.
};

/// Every mark has it.
inline constexpr uint32_t kMarkBit = uint32_t{1} << 31U;

/// How far someone has followed a pool's history. It is all zeros until a directory has answered.
struct Bookmark {
  LifeId life{};
  Position position;
};

}  // namespace pagepool
