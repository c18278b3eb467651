#pragma once

#include <cstdint>
#include <functional>

#include "bucket.h"
#include "job.h"
#include "kmer.h"
#include "memory.h"

namespace pagepool::assembler {

/// Adds the chunk's k-mers to the table. Any number of workers may do so at once, with the same chunk too,
/// and may stop at any point: each bucket counts each chunk once.
void count_chunk(Memory& memory, const Job& job, uint64_t chunk);

void scan_buckets(Memory& memory, const Job& job, uint64_t first, uint64_t count,
                  const std::function<void(const Bucket&)>& visit);

/// Visits every k-mer with its count, in an order that depends only on the reads.
void scan_table(Memory& memory, const Job& job, const std::function<void(Kmer, uint32_t)>& visit);

}  // namespace pagepool::assembler
