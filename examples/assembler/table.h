#pragma once

#include <cstdint>
#include <functional>

#include "job.h"
#include "kmer.h"
#include "memory.h"
#include "pagepool/hash_table.hpp"

namespace pagepool::assembler {

/// Makes the job's table of counts, at about the size that `bases` need. Each chunk is a writer, and one more
/// clips the tips.
void make_table(Memory& memory, const Job& job, std::string_view bases, Tips tips);
[[nodiscard]] Tips tips_in(Memory& memory, const Job& job);
[[nodiscard]] HashTable open_table(Memory& memory, const Job& job);
/// True if release 0.4.0 or 0.5.0 made the table, so that no chunk is known to be finished.
[[nodiscard]] bool adopt_table(Memory& memory, const Job& job);

/// Adds the chunk's k-mers to the table, from wherever an earlier worker got to. False if a later one has
/// taken the chunk over.
bool count_chunk(Memory& memory, const Job& job, uint64_t chunk);

/// What a scan takes to visit each key, of 8 bytes, with its value.
template <typename Value, typename Visit>
[[nodiscard]] auto each_entry(const Visit& visit) {
  return [visit](const HashTable::Entries& entries) {
    for (size_t i = 0; i < entries.size; ++i)
      visit(static_cast<const uint64_t*>(entries.keys)[i], static_cast<const Value*>(entries.values)[i]);
  };
}

/// Visits the k-mers of share `part`, from 0, of `parts`, each with its count.
void scan_part(const HashTable& table, const Job& job, uint64_t part, uint64_t parts,
               const std::function<void(Strand, uint32_t)>& visit,
               decltype(&HashTable::scan) scan = &HashTable::scan);

/// Visits every k-mer with its count, in an order that depends only on the reads.
void scan_table(Memory& memory, const Job& job, const std::function<void(Kmer, uint32_t)>& visit);

}  // namespace pagepool::assembler
