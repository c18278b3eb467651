#include "table.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace pagepool::assembler {
namespace {

constexpr size_t kBatchPages = 128;

/// What one chunk adds to one page of the table.
struct Update {
  uint64_t page = 0;
  std::span<const Kmer> kmers;
};

/// Sorts the k-mers of `bases` into `kmers` by bucket, and returns the updates, which point there.
std::vector<Update> group_by_bucket(const Job& job, std::string_view bases, std::vector<Kmer>& kmers) {
  std::vector<size_t> bounds(job.table_pages + 1);
  for_each_kmer(bases, job.k, [&](Strand strand) { ++bounds[Home::of(strand, job).bucket]; });
  std::partial_sum(bounds.begin(), bounds.end(), bounds.begin());
  kmers.resize(bounds.back());
  for_each_kmer(bases, job.k,
                [&](Strand strand) { kmers[--bounds[Home::of(strand, job).bucket]] = strand.canonical(); });

  std::vector<Update> updates;
  for (uint64_t bucket = 0; bucket < job.table_pages; ++bucket) {
    const auto group = std::span(kmers).subspan(bounds[bucket], bounds[bucket + 1] - bounds[bucket]);
    if (!group.empty()) updates.push_back({job.first_table_page() + bucket, group});
  }
  return updates;
}

/// Reads, changes and conditionally writes the pages of `updates`. Adds those not known to be done to
/// `again`.
void try_updates(Memory& memory, const Job& job, uint64_t chunk, std::span<const Update> updates,
                 std::span<Bucket> buckets, std::vector<Update>& again) {
  std::vector<Request> reads;
  for (size_t i = 0; i < updates.size(); ++i) {
    reads.push_back(Request::read(memory.region(), updates[i].page, buckets[i].page()));
  }
  memory.run(reads);

  std::vector<Request> writes;
  std::vector<Update> written;
  for (size_t i = 0; i < updates.size(); ++i) {
    if (!reads[i].ok()) {
      again.push_back(updates[i]);
    } else if (!buckets[i].chunks.test(chunk)) {
      // If an earlier attempt is still on its way, it names the same version, so only one of the two lands.
      buckets[i].chunks.set(chunk);
      for (const Kmer kmer : updates[i].kmers)
        buckets[i].add(kmer, Home::of(Strand::of(kmer, job.k), job).line);
      writes.push_back(
          Request::write_if(memory.region(), updates[i].page, buckets[i].page(), reads[i].version));
      written.push_back(updates[i]);
    }
  }
  memory.run(writes);

  for (size_t i = 0; i < writes.size(); ++i) {
    if (!writes[i].ok()) again.push_back(written[i]);
  }
}

}  // namespace

void count_chunk(Memory& memory, const Job& job, uint64_t chunk) {
  std::vector<Kmer> kmers;
  std::vector<Update> updates = group_by_bucket(job, job.load_chunk(memory, chunk), kmers);
  if (updates.empty()) return;
  // Workers that went through the table in step would conflict, so each starts somewhere else. They keep
  // the pages in order, which sends a batch to one server and not to all.
  std::rotate(updates.begin(), updates.begin() + static_cast<ptrdiff_t>(hash(chunk) % updates.size()),
              updates.end());

  std::vector<Bucket> buckets(kBatchPages);
  while (!updates.empty()) {
    std::vector<Update> again;
    for (size_t first = 0; first < updates.size(); first += kBatchPages) {
      const auto batch = std::span(updates).subspan(first, std::min(kBatchPages, updates.size() - first));
      try_updates(memory, job, chunk, batch, buckets, again);
    }
    updates = std::move(again);
  }
}

void scan_buckets(Memory& memory, const Job& job, uint64_t first, uint64_t count,
                  const std::function<void(const Bucket&)>& visit) {
  std::vector<Bucket> buckets;
  for (uint64_t done = 0; done < count; done += buckets.size()) {
    buckets.resize(std::min<uint64_t>(kBatchPages, count - done));
    memory.load(job.first_table_page() + first + done, std::span(buckets));
    std::ranges::for_each(buckets, visit);
  }
}

void scan_table(Memory& memory, const Job& job, const std::function<void(Kmer, uint32_t)>& visit) {
  std::vector<std::pair<Kmer, uint32_t>> entries;
  scan_buckets(memory, job, 0, job.table_pages, [&](const Bucket& bucket) {
    entries.clear();
    for (const Line& line : bucket.lines) {
      for (uint32_t at = 0; at < line.size; ++at) entries.emplace_back(line.kmers.at(at), line.counts.at(at));
    }
    std::ranges::sort(entries);  // Their places depend on the order in which the chunks were counted.
    for (const auto& [kmer, count] : entries) visit(kmer, count);
  });
}

}  // namespace pagepool::assembler
