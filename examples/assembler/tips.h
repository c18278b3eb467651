#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "contigs.h"
#include "kmer.h"

namespace pagepool::assembler {

/// Finds the tips whose dead ends are in share `part`, from 0, of `parts`, as `contigs`. A tip counts only if
/// it joins a path that was seen more often, so the true end of a chromosome stays.
[[nodiscard]] Findings find_tips(const HashTable& table, const Job& job, Thresholds thresholds, uint64_t part,
                                 uint64_t parts);

/// Erases the tips' k-mers, which makes the table whole. Returns them in order, with their counts.
std::vector<std::pair<Kmer, uint32_t>> clip_tips(Memory& memory, const Job& job,
                                                 const std::vector<std::string>& tips);

}  // namespace pagepool::assembler
