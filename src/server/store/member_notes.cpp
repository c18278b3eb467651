#include "server/store/member_notes.h"

namespace pagepool {
namespace {

// The cell is full, so the position's mark shares the word of the lease, which is then in milliseconds.
uint64_t pack_lease(Duration lease, uint32_t mark) {
  if (mark == 0) return static_cast<uint64_t>(lease / 1ns);
  return uint64_t{mark} << 32U |
         static_cast<uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(lease).count());
}

uint32_t mark_in(uint64_t word) {
  const auto high = static_cast<uint32_t>(word >> 32U);
  return (high & kMarkBit) != 0 ? high : 0;
}

Duration lease_in(uint64_t word) {
  return mark_in(word) != 0 ? static_cast<uint32_t>(word) * 1ms : static_cast<int64_t>(word) * 1ns;
}

}  // namespace

void MemberNotes::set_standing(const Standing& standing) {
  standing_ = standing;
  const auto& [life, position] = standing.seen;
  const uint64_t lease = pack_lease(standing.longest_lease, position.mark);
  const std::array more{standing.scrubbers_place, standing.heartbeats};
  standing_cell_ = ledger_.put(
      {owner_, NoteKind::kMember, {raw(life), position.term, position.index, lease}, more}, standing_cell_);
}

// What is left of a note is stored before the note goes, so the rest of its range is never without one.
void MemberNotes::set_former(Range range, ShardId former) {
  for (const auto& [part, noted] : formers_.entries(range)) {
    if (noted.former == former) continue;
    const Range whole = formers_.find(part.first)->range;
    formers_.erase(whole);
    add_former({whole.first, part.first}, noted.former);
    add_former({part.end, whole.end}, noted.former);
    ledger_.erase(noted.cell);
  }
  if (former == kNoShard) return;
  // Moves can leave a run for each page, so neighbours share a note.
  for (Range joined : formers_.gaps(range)) {
    std::vector<CellId> replaced;
    for (const PageKey beside : {joined.first - 1, joined.end}) {
      const auto* neighbour = formers_.find(beside);
      if (neighbour == nullptr || neighbour->value.former != former) continue;
      joined = {std::min(joined.first, neighbour->range.first), std::max(joined.end, neighbour->range.end)};
      replaced.push_back(neighbour->value.cell);
    }
    add_former(joined, former);
    for (const CellId cell : replaced) ledger_.erase(cell);
  }
}

bool MemberNotes::would_split(Range range, ShardId former) const {
  const auto* noted = formers_.find(range.first);
  return noted != nullptr && noted->value.former != former && noted->range.first < range.first &&
         range.end < noted->range.end;
}

void MemberNotes::add_former(Range range, ShardId former) {
  if (range.empty()) return;
  formers_.assign(range,
                  {former, ledger_.put({owner_, NoteKind::kLineage, {range.first, range.end, raw(former)}})});
}

std::vector<Range> MemberNotes::not_under(ShardId former, Range range) const {
  std::vector<Range> parts = formers_.gaps(range);
  formers_.for_each(range, [&](Range part, const Noted& noted) {
    if (noted.former != former) parts.push_back(part);
  });
  return parts;
}

void MemberNotes::erase() {
  if (standing_cell_ != kNoCell) ledger_.erase(std::exchange(standing_cell_, kNoCell));
  for (const CellId cell : std::exchange(recovered_, {})) ledger_.erase(cell);
  for (const auto& [range, noted] : std::exchange(formers_, {}).entries(kEverything)) {
    if (noted.cell != kNoCell) ledger_.erase(noted.cell);
  }
}

// A kill can leave a note beside those that were to replace it.
void MemberNotes::recover(CellId cell, const Ledger::Note& note) {
  recovered_.push_back(cell);
  const auto& words = note.words;
  if (note.kind == NoteKind::kLineage) {
    formers_.assign({words[0], words[1]}, {static_cast<ShardId>(words[2]), kNoCell});
  } else if (words[2] >= standing_.seen.position.index && note.more_words[1] >= standing_.heartbeats) {
    standing_ = {{LifeId{words[0]}, {words[1], words[2], mark_in(words[3])}},
                 lease_in(words[3]),
                 note.more_words[0],
                 note.more_words[1]};
  }
}

}  // namespace pagepool
