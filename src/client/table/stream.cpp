#include "client/table/stream.h"

#include <fmt/core.h>

#include <thread>

#include "base/mix.h"
#include "client/table/log.h"
#include "client/table/merging.h"

namespace pagepool::hashing {
namespace {

/// Makes every conditional write of the header that is under way fail, and returns a number that only rises.
uint64_t outdate_header(const Storage& storage) {
  return storage.run(Request::fetch_add({}, 0, 0, 0)).version;
}

}  // namespace

// A predecessor reads the header before it checks that it is the holder. So the second change of the header
// stops any that had passed that check, and only then is its position final.
Stream::Stream(Storage storage, uint32_t number)
    : storage_(std::move(storage)), number_(number), dice_(mix_bits(number)) {
  try {
    holder_ = outdate_header(storage_);
    const uint64_t record = storage_.header().record_at(number_);
    std::ignore = storage_.run(raise_word(record + offsetof(WriterRecord, holder), holder_));
    outdate_header(storage_);
  } catch (const Error& error) {
    if (!storage_.is_overtaken(error)) throw;  // A job that is run again learns that it has nothing to add.
  }
  position_ = look_up_position(storage_.header());
}

uint64_t Stream::look_up_position(const Header& header) const {
  const WriterRecord record = storage_.read<WriterRecord>(header.record_at(number_), 1).front();
  if (record.holder != holder_ && header.phase != Header::Phase::kSealed)
    throw Error(Status::conflict, fmt::format("another task has taken over the table's writer {}", number_));
  return std::max(record.position, header.last.writer == number_ ? header.last.position : 0);
}

void Stream::store(Bytes batch, uint64_t position) {
  const uint64_t pages = batch.size() / kPageSize;
  for (;;) {
    const Header header = reserve(pages);
    const BatchAddress address{header.round << BatchAddress::kPageBits | header.reserved_pages};
    if (write_batch(storage_, header.log, address, batch) && commit(address, pages, position)) break;
  }
  position_ = position;
}

Header Stream::reserve(uint64_t pages) {
  for (unsigned conflicts = 0;;) {
    const SeenHeader header = storage_.header();
    if (header.phase >= Header::Phase::kSealing) throw Error(Status::sealed, "the table is sealed");
    SeenHeader next = header;
    next.reserved_pages += pages;
    if (header.phase == Header::Phase::kMerging) {
      try_to_end_round(storage_, header);
    } else if (next.reserved_pages > header.log.size()) {
      make_room(header);
    } else if (storage_.replace(next)) {
      return header;
    } else {
      back_off(++conflicts);
    }
  }
}

// A merge may rewrite every bucket, so it pays only once the log is about as large as they are.
void Stream::make_room(SeenHeader header) const {
  if (header.stored_pages < std::max(header.least_merged, header.buckets.size() * 3 / 4)) {
    try {
      return storage_.try_to_double(header, &Header::log);
    } catch (const Error& error) {
      if (error.status() != Status::no_space || header.reserved_pages == 0) throw;
    }
  }
  header.phase = Header::Phase::kMerging;
  storage_.replace(header);
}

bool Stream::commit(BatchAddress address, uint64_t pages, uint64_t position) {
  for (unsigned conflicts = 0;; back_off(++conflicts)) {
    SeenHeader header = storage_.header();
    if (look_up_position(header) == position) return true;  // An attempt landed unseen.
    if (header.round != address.round() || header.phase != Header::Phase::kOpen) return false;

    const Header::LastBatch& last = header.last;
    std::vector copies{
        raise_word(header.record_at(last.writer) + offsetof(WriterRecord, position), last.position)};
    if (header.batches > header.earlier_batches)
      copies.push_back(raise_word(header.address_at(header.batches), last.address.word));
    storage_.run(copies);

    header.last = {number_, position, address};
    header.stored_pages += pages;
    if (++header.batches - header.earlier_batches == header.most_batches)
      header.phase = Header::Phase::kMerging;
    if (storage_.replace(header)) return true;
  }
}

void Stream::back_off(unsigned conflicts) {
  constexpr unsigned kFreeTries = 3;
  if (conflicts <= kFreeTries) return;
  std::this_thread::sleep_for(std::chrono::microseconds(dice_() % (16U << std::min(conflicts, 16U))));
}

}  // namespace pagepool::hashing
