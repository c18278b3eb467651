// What a checkpoint will consist of. It follows from the region and the number of parts alone, so the parts
// agree on it without a word between them.
#pragma once

#include <span>

#include "client/checkpoint/manifest.h"
#include "pagepool/request.hpp"
#include "protocol/ids.h"

namespace pagepool::checkpoints {

struct Plan {
  struct Job {
    uint32_t part = 0;  ///< Which saves the file.
    Range pages;
    size_t region = 0;  ///< Its place in Manifest::regions().
  };

  Manifest manifest;      ///< Its files lack their `end` and `checksum`.
  std::vector<Job> jobs;  ///< One for each file.
  uint32_t parts = 0;
};

/// In how many shares to sum the region for make_plan(). A file takes whole shares. The checkpoint has
/// that many `regions`.
[[nodiscard]] uint64_t shares_to_sum(const Region& region, uint32_t parts, size_t regions = 1);

/// `issuer` gave out the region's id. `restored_from` is the id of the checkpoint that the region was made
/// from, or zero.
[[nodiscard]] Plan make_plan(uint64_t issuer, const Region& region, uint64_t restored_from,
                             std::span<const PageSums> shares, uint32_t parts, size_t regions = 1);
/// One checkpoint of all these regions, which are in the order of their names.
[[nodiscard]] Plan join_plans(std::span<const Plan> plans);

/// Empty if `next` descends from `last`: it is of the same job, and at least as far on.
[[nodiscard]] std::string why_not_descended(const Manifest& next, const Manifest& last);

}  // namespace pagepool::checkpoints
