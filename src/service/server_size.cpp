#include "service/server_size.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "runtime/require.h"
#include "runtime/units.h"
#include "server/block_source.h"
#include "server/store/frame_limit.h"

namespace pagepool {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20U;

// journal/daemon-limits.md has the measurements.
/// The index, the kernel's page tables, and the checksums of a page's sectors.
constexpr uint64_t kPageOverhead = 72;
/// Blocks made ready ahead of need, the buffers of links, and write records.
constexpr uint64_t kShardOverhead = 128 * kMiB;
constexpr uint64_t kProcessOverhead = 32 * kMiB;
/// Addresses that a thread takes and hardly uses: its stack, and the heap that glibc sets aside for it.
constexpr uint64_t kThreadAddresses = 72 * kMiB;
/// Beside two for each shard: for the log, HTTP and names, and one to spare.
constexpr uint64_t kOtherThreads = 4;

}  // namespace

uint64_t memory_needed(ServerSize size) {
  const uint64_t frames = frame_limit(size.memory / kPageSize / size.shards, false);
  return size.shards * (frames * (kPageSize + kPageOverhead) + kShardOverhead) + kProcessOverhead;
}

uint64_t memory_that_fits(uint64_t available, uint32_t shards) {
  uint64_t most = 0;
  for (uint64_t step = std::bit_floor(available / 2); step >= kMiB; step /= 2) {
    while (memory_needed({most + step, shards}) <= available) most += step;
  }
  return most;
}

void check_server_size(ServerSize size, const Resources& resources) {
  require(size.shards > 0 && size.shards <= kMostServerShards,
          fmt::format("--shards must be from 1 to {}", kMostServerShards));
  require(size.memory >= size.shards * kBlockSize,
          fmt::format("--memory must be at least {} for each shard", format_size(kBlockSize)));
  const uint64_t most = memory_that_fits(resources.memory, size.shards);
  require(size.memory <= most,
          fmt::format("--memory {} does not fit: {} allows {}. With the overhead of --shards {}, the most is "
                      "--memory {}MiB. To let regions reserve more than that, add --overcommit",
                      format_size(size.memory), resources.memory_source, format_size(resources.memory),
                      size.shards, most / kMiB));
}

void check_address_space(ServerSize size, uint64_t held) {
  const uint64_t needed =
      memory_needed(size) + (uint64_t{2} * size.shards + kOtherThreads) * kThreadAddresses;
  void* trial = mmap(nullptr, needed, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  const bool fits =
      trial != MAP_FAILED && mprotect(trial, needed - std::min(held, needed), PROT_READ | PROT_WRITE) == 0;
  if (trial != MAP_FAILED) munmap(trial, needed);
  require(fits, fmt::format("--memory {} needs {}MiB of address space, which this process may not map. Raise "
                            "`ulimit -v` and `ulimit -d`, or the limit of vm.overcommit_memory = 2",
                            format_size(size.memory), needed / kMiB));
}

double cores_of(const Resources& resources) {
  return std::min(static_cast<double>(resources.cores), resources.cpu_quota);
}

uint32_t default_shards(const Resources& resources) {
  return std::clamp<uint32_t>(static_cast<uint32_t>(cores_of(resources) / 2), 1, 4);
}

bool may_poll(uint32_t shards, const Resources& resources) {
  // Each polling shard takes a whole core. One more is for the other threads.
  const size_t busy_cores = std::min<size_t>(shards + 1, resources.cores);
  return resources.cpu_quota >= static_cast<double>(busy_cores);
}

}  // namespace pagepool
