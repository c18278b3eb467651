#include "table.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "census.h"

namespace pagepool::assembler {
namespace {

/// The table follows the reads in the job's one region, so that a checkpoint has both.
class TablePages final : public PageArray {
 public:
  TablePages(Memory& memory, const Job& job) : memory_(memory), first_(job.first_table_page()) {}

  void run(std::span<Request> batch) override {
    for (const uint32_t region = memory_.region().id; Request & request : batch) {
      request.region = region;
      request.page += first_;
    }
    memory_.run(batch);
    for (Request& request : batch) request.page -= first_;
  }
  void grow(uint64_t pages) override { memory_.grow(first_ + pages); }
  void seal() override { memory_.seal(); }

 private:
  Memory& memory_;
  uint64_t first_;
};

/// The reads lie in the table's own region, so it can never meet others.
std::string input_of(const Job& job) { return fmt::format("the {}-mers of this region's reads", job.k); }

}  // namespace

void make_table(Memory& memory, const Job& job, std::string_view bases, Tips tips) {
  Census census(job.k);
  census(bases);
  HashTable::create(std::make_shared<TablePages>(memory, job), input_of(job),
                    {.value_size = sizeof(uint32_t),
                     .writers = static_cast<uint32_t>(job.chunks() + (tips == Tips::kClip ? 1 : 0)),
                     .neighbour_bits = kEndBits,
                     .expected_keys = census.distinct()});
}

HashTable open_table(Memory& memory, const Job& job) {
  return HashTable::open(std::make_shared<TablePages>(memory, job), input_of(job));
}

Tips tips_in(Memory& memory, const Job& job) {
  return open_table(memory, job).shape().writers > job.chunks() ? Tips::kClip : Tips::kKeep;
}

bool adopt_table(Memory& memory, const Job& job) {
  const HashTable table = HashTable::open_any(std::make_shared<TablePages>(memory, job));
  if (!table.input().empty()) return false;
  std::ignore = table.adopt(input_of(job), static_cast<uint32_t>(job.chunks()));
  return true;
}

bool count_chunk(Memory& memory, const Job& job, uint64_t chunk) {
  constexpr size_t kBasesAtOnce = 4096;
  const std::string bases = job.load_chunk(memory, chunk);
  try {
    HashTable::Writer writer = open_table(memory, job).writer(static_cast<uint32_t>(chunk));
    for (std::array<uint64_t, kBasesAtOnce> keys{}; writer.position() < bases.size();) {
      size_t count = 0;
      for_each_kmer(std::string_view(bases).substr(writer.position(), kBasesAtOnce + job.k - 1), job.k,
                    [&, k = job.k](Strand strand) { keys[count++] = strand.key(k); });
      writer.add(std::span(keys).first(count), writer.position() + kBasesAtOnce);
    }
    writer.finish();
    return true;
  } catch (const Error& error) {
    if (error.status() != Status::conflict) throw;
    return false;
  }
}

void scan_part(const HashTable& table, const Job& job, uint64_t part, uint64_t parts,
               const std::function<void(Strand, uint32_t)>& visit, decltype(&HashTable::scan) scan) {
  const auto visit_each =
      each_entry<uint32_t>([&](uint64_t key, uint32_t count) { visit(Strand::of_key(key, job.k), count); });
  (table.*scan)(visit_each, static_cast<uint32_t>(part + 1), static_cast<uint32_t>(parts));
}

void scan_table(Memory& memory, const Job& job, const std::function<void(Kmer, uint32_t)>& visit) {
  constexpr uint64_t kParts = 256;
  const HashTable table = open_table(memory, job);
  std::vector<std::pair<Kmer, uint32_t>> entries;
  for (uint64_t part = 0; part < kParts; ++part, entries.clear()) {
    scan_part(table, job, part, kParts,
              [&](Strand strand, uint32_t count) { entries.emplace_back(strand.canonical(), count); });
    std::ranges::sort(entries);  // Their places depend on the order in which the chunks were counted.
    for (const auto& [kmer, count] : entries) visit(kmer, count);
  }
}

}  // namespace pagepool::assembler
