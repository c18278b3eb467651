#include "server/store/redo.h"

namespace pagepool {

void Redo::undo_flip_in_digest(uint64_t digest) {
  uint64_t& stored = map_.root().totals.digest;
  if (!std::has_single_bit(stored ^ *source_.counterfoil)) return;
  if (stored == digest) *source_.counterfoil = digest;
  if (*source_.counterfoil == digest) stored = slot_.totals.digest = digest;
}

void Redo::commit() {
  if (!matches_counterfoil()) undo_flip_in_digest(slot_.totals.digest);
  slot_.totals.digest = map_.root().totals.digest + std::exchange(digest_change_, 0);
  fence();
  slot_.is_armed = 1;
  fence();
  update_counterfoil();
  apply();
  clear();
}

// It reads first, since a store that faults would count as a write to the counterfoil's file.
void Redo::update_counterfoil() {
  if (matches_counterfoil()) *source_.counterfoil = slot_.totals.digest;
  fence();
}

void Redo::apply() {
  const Bytes bytes(slot_.bytes.data(), slot_.size);
  if (slot_.payload != RedoSlot::Payload::kNone) {
    const MutableBytes page(map_.data(slot_.frames[0]), kPageSize);
    slot_.payload == RedoSlot::Payload::kPage ? copy_bytes(page, bytes) : apply_patches(bytes, page);
    fence();
  }
  for (size_t index = 0; index < slot_.stamp_count; ++index) {
    map_.set_stamp(slot_.frames[index], slot_.stamps[index]);
    fence();
  }
  if (slot_.has_cell != 0) map_.cell(slot_.place) = slot_.cell;
  map_.root().totals = slot_.totals;
  fence();
}

void Redo::clear() {
  slot_.is_armed = 0;
  fence();
  slot_.stamp_count = slot_.has_cell = 0;
  slot_.payload = RedoSlot::Payload::kNone;
}

bool Redo::is_well_formed() const {
  if (slot_.stamp_count > slot_.frames.size() || slot_.size > slot_.bytes.size() ||
      (slot_.has_cell != 0 && !map_.has(slot_.place)))
    return false;
  for (const FrameId frame : std::span(slot_.frames).first(slot_.stamp_count)) {
    if (!map_.has(frame)) return false;
  }
  if (slot_.payload == RedoSlot::Payload::kNone) return true;
  return slot_.stamp_count > 0 &&
         (slot_.payload == RedoSlot::Payload::kPage ? slot_.size == kPageSize
                                                    : are_patches({slot_.bytes.data(), slot_.size}));
}

bool Redo::recover() {
  if (slot_.is_armed != 0) {
    if (!is_well_formed()) return false;
    update_counterfoil();
    apply();
  }
  clear();
  slot_.totals = map_.root().totals;
  return true;
}

}  // namespace pagepool
