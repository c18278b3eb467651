// Whether a server's memory may replace its parked file, or the reverse. docs/internals/protocol/absences.md.
#pragma once

#include <algorithm>
#include <span>
#include <tuple>

#include "server/shard.h"

namespace pagepool {

/// The copy that has all that the pool could need of the other.
enum class Prevails : uint8_t { kMemory, kFile, kNeither };

/// The pool admits a shard only once it can do without whatever that lacks.
[[nodiscard]] inline bool is_admitted(std::span<const ShardStats> shards) {
  return std::ranges::all_of(shards, &ShardStats::has_been_member);
}

[[nodiscard]] inline std::vector<Vintage> vintages_of(std::span<const ShardStats> shards) {
  std::vector<Vintage> vintages(shards.size());
  std::ranges::transform(shards, vintages.begin(), &ShardStats::vintage);
  return vintages;
}

/// Whether the pool that admitted these shards has had the file's ids, and so knows what it can do without.
/// One that began anew, or from an old etcd, does not. A file with no vintages may be of any.
[[nodiscard]] inline bool have_outlived(std::span<const ShardStats> shards, std::span<const Vintage> file) {
  const auto is_outlived = [&](const Vintage& parked) {
    const auto is_later = [&](const ShardStats& shard) {
      const Vintage& own = shard.vintage;
      return own.life == parked.life && own.shard > parked.shard;
    };
    return parked.shard == kNoShard || std::ranges::any_of(shards, is_later);
  };
  return !file.empty() && std::ranges::all_of(file, is_outlived);
}

[[nodiscard]] inline Prevails which_prevails(std::span<const ShardStats> shards,
                                             std::span<const Vintage> file) {
  if (is_admitted(shards)) return have_outlived(shards, file) ? Prevails::kMemory : Prevails::kNeither;
  if (shards.size() != file.size()) return Prevails::kNeither;
  bool needs_memory = false;
  bool needs_file = false;
  for (size_t index = 0; index < file.size(); ++index) {
    const Vintage& own = shards[index].vintage;
    const Vintage& parked = file[index];
    if (own.shard != kNoShard && parked.shard != kNoShard && own.life != parked.life)
      return Prevails::kNeither;
    const auto order = std::tie(own.shard, own.heartbeats) <=> std::tie(parked.shard, parked.heartbeats);
    needs_memory = needs_memory || std::is_gt(order) || shards[index].keeps_distrusted_memory;
    needs_file = needs_file || std::is_lt(order);
  }
  if (!needs_file) return Prevails::kMemory;
  return needs_memory ? Prevails::kNeither : Prevails::kFile;
}

}  // namespace pagepool
