#include "client/table/merging.h"

#include "client/table/applier.h"
#include "client/table/claims.h"
#include "client/table/splitting.h"

namespace pagepool::hashing {
namespace {

void raise_marks(const Storage& storage, Partitions partitions, size_t field, uint64_t value) {
  std::vector<Request> writes;
  for (uint64_t partition = partitions.first; partition < partitions.end; ++partition)
    writes.push_back(raise_word(Header::mark_at(partition) + field, value));
  storage.run(writes);
}

/// It leaves the marks as they are if it finds that `header` is out of date, or makes it so.
void try_to_merge(const Storage& storage, Applier& applier, const Header& header, Partitions partitions,
                  std::span<const Mark> all_marks) {
  const auto marks = all_marks.subspan(partitions.first, partitions.end - partitions.first);
  uint64_t depth = std::ranges::min(marks, {}, &Mark::depth).depth;
  if (depth < header.depth()) {
    for (; depth < header.depth(); ++depth) split(storage, header, partitions, depth);
    raise_marks(storage, partitions, offsetof(Mark, depth), depth);
  }

  const uint64_t merged = std::ranges::min(marks, {}, &Mark::batches).batches;
  if (merged >= header.batches) return;
  const std::optional<std::vector<Slice>> slices = find_slices(storage, header, partitions, merged);
  if (!slices) return;
  for (std::span<const Slice> left = *slices; !left.empty();) {
    size_t count = 0;
    for (uint64_t size = 0;
         count < std::min(left.size(), Applier::kMostSlices) && size < Applier::kMostBytes;)
      size += left[count++].size;
    const Applier::Outcome outcome = applier.apply(header, partitions, left.first(count));
    if (outcome == Applier::Outcome::kFull) {
      for (SeenHeader now = storage.header(); now.depth() == header.depth(); now = storage.header())
        storage.try_to_double(now, &Header::buckets);
    }
    if (outcome != Applier::Outcome::kDone) return;
    left = left.subspan(count);
  }
  raise_marks(storage, partitions, offsetof(Mark, batches), header.batches);
}

}  // namespace

Merged catch_up(const Storage& storage, SeenHeader header,
                absl::FunctionRef<bool(uint64_t partition)> wanted) {
  Applier applier(storage);
  Claims claims(storage);
  for (const uint64_t batches = header.batches; header.batches > header.earlier_batches;
       header = storage.header()) {
    auto marks = storage.read<Mark>(Header::mark_at(0), header.partitions);
    std::vector<uint64_t> behind;
    for (uint64_t partition = 0; partition < marks.size(); ++partition) {
      const Mark& mark = marks[partition];
      if ((mark.batches < batches || mark.depth < header.depth()) && wanted(partition))
        behind.push_back(partition);
    }
    if (behind.empty()) return {header, std::move(marks)};
    uint64_t merged = header.batches;
    for (const uint64_t partition : behind) merged = std::min(merged, marks[partition].batches);

    std::optional<Partitions> share;
    try {
      share = claims.take(header, behind, merged);
      if (share) try_to_merge(storage, applier, header, *share, marks);
    } catch (const Error& error) {
      if (share && error.status() == Status::no_space) claims.give_up(header, *share);
      if (!storage.is_overtaken(error)) throw;
    }
  }
  return {header};
}

void try_to_end_round(const Storage& storage, const SeenHeader& header) {
  SeenHeader next = catch_up(storage, header, [](uint64_t /*partition*/) { return true; }).header;
  if (next.round != header.round) return;
  next.phase = next.phase == Header::Phase::kSealing ? Header::Phase::kSealed : Header::Phase::kOpen;
  ++next.round;
  next.earlier_batches = next.batches;
  next.reserved_pages = next.stored_pages = 0;
  storage.replace(next);
}

}  // namespace pagepool::hashing
