#include "client/table/stream.h"

#include <fmt/core.h>

#include <thread>
#include <utility>

#include "base/mix.h"
#include "client/driver.h"
#include "client/table/barrier.h"
#include "client/table/bucket.h"
#include "client/table/log.h"
#include "client/table/merging.h"

namespace pagepool::hashing {
namespace {

/// Makes every conditional write of the header that is under way fail, and returns a number that only rises.
uint64_t outdate_header(const Storage& storage) {
  return storage.run(Request::fetch_add({}, 0, 0, 0)).version;
}

/// A holder is a version of the header. One that is above the present version came with a copy of the table's
/// bytes, as by `put`, and would keep out every new holder.
void clear_copied_holder(const Storage& storage, uint64_t offset) {
  for (std::array<uint64_t, kPageSize / sizeof(uint64_t)> words{};;) {
    const auto page = std::as_writable_bytes(std::span(words));
    const Request read = storage.run(Request::read({}, offset / kPageSize, page));
    uint64_t& holder = words.at(offset % kPageSize / sizeof(uint64_t));
    if (std::exchange(holder, 0) <= storage.header().version) return;
    std::ignore = storage.run(Request::write_if({}, read.page, page, read.version));
  }
}

}  // namespace

Stream::Stream(Storage storage, uint32_t number)
    : storage_(std::move(storage)), number_(number), dice_(mix_bits(number)) {
  const Header header = storage_.header();
  const uint64_t predecessor = learn_progress(header);
  if (stored_.is_finished()) return;
  has_predecessor_ = predecessor != 0;
  try {
    take_over(header);
  } catch (const Error& error) {
    if (!storage_.is_overtaken(error)) throw;
  }
  const uint64_t holder = learn_progress(storage_.header());
  if (!stored_.is_finished()) require_holder(holder);
}

// A predecessor reads the header before it checks that it is the holder. So the second change of the header
// stops any that had passed that check, and only then is its position final.
void Stream::take_over(const Header& header) {
  const uint64_t holder_at = header.record_at(number_) + offsetof(WriterRecord, holder);
  clear_copied_holder(storage_, holder_at);
  holder_ = outdate_header(storage_);
  std::ignore = storage_.run(raise_word(holder_at, holder_));
  outdate_header(storage_);
}

uint64_t Stream::learn_progress(const Header& header) {
  const WriterRecord record = read_record(header);
  // An earlier release sealed its tables with no writer finished.
  stored_ = Progress::at(record.progress.word, header.phase >= Header::Phase::kSealing);
  return record.holder;
}

WriterRecord Stream::read_record(const Header& header) const {
  const WriterRecord record = storage_.read<WriterRecord>(header.record_at(number_), 1).front();
  return {record.holder, header.progress_of(number_, record)};
}

void Stream::require_holder(uint64_t holder) const {
  if (holder != holder_)
    throw Error(Status::conflict, fmt::format("another task has taken over the table's writer {}", number_));
}

void Stream::store(Bytes batch, Progress progress) {
  const uint64_t pages = batch.size() / kPageSize;
  for (;; reserved_.reset()) {
    if (!reserved_) reserved_ = reserve(pages);
    const BatchAddress address{reserved_->round << BatchAddress::kPageBits | reserved_->reserved_pages};
    if (write_batch(storage_, reserved_->log, address, batch) && commit(address, batch, progress)) break;
  }
  reserved_.reset();
  vain_waits_ = 0;
  stored_ = progress;
}

void Stream::wait_for_others(const Header& header, uint64_t step, std::chrono::microseconds timeout) const {
  pass_barrier(storage_, header, number_, step, timeout);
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

void Stream::make_room(SeenHeader header) {
  const uint64_t enough = header.pages_in_round();
  if (header.reserved_pages < enough) {
    try {
      return storage_.try_to_double(header, &Header::log);
    } catch (const Error& error) {
      if (error.status() != Status::no_space || header.reserved_pages == 0) throw;
    }
  }
  if (header.stored_pages < enough && changes_soon(header)) return;
  header.phase = Header::Phase::kMerging;
  storage_.replace(header);
}

// Their writers may be dead, so the wait ends. They may be slow, so it doubles, or no round might store any.
bool Stream::changes_soon(const SeenHeader& header) {
  using std::chrono::microseconds;
  constexpr microseconds kForPage{250};
  constexpr uint64_t kMostPages = 16384;
  const uint64_t awaited = std::min(header.reserved_pages - header.stored_pages, kMostPages);
  const auto patience = kForPage * static_cast<int64_t>(awaited << std::min(vain_waits_, 6U));
  for (microseconds pause{1000}, waited = pause; waited <= patience; pause += pause / 2, waited += pause) {
    Context::Impl::sleep_for(pause);
    if (storage_.header().version != header.version) return true;
  }
  if (header.stored_pages == 0) ++vain_waits_;
  return false;
}

bool Stream::commit(BatchAddress address, Bytes batch, Progress progress) {
  for (unsigned conflicts = 0;; back_off(++conflicts)) {
    SeenHeader header = storage_.header();
    const WriterRecord record = read_record(header);
    require_holder(record.holder);
    if (record.progress == progress) return true;  // An attempt landed unseen.
    if (header.round != address.round() || header.phase != Header::Phase::kOpen) return false;

    const Header::LastBatch& last = header.last;
    std::vector copies{
        raise_word(header.record_at(last.writer) + offsetof(WriterRecord, progress), last.progress.word)};
    if (header.batches > header.earlier_batches)
      copies.push_back(raise_word(header.address_at(header.batches), last.address.word));
    storage_.run(copies);

    header.last = {number_, progress, address};
    header.stored_pages += batch.size() / kPageSize;
    if (static_cast<Form>(load<SliceStart>(batch.data()).form) == Form::kFilter)
      header.edits.last_filter = header.batches + 1;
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
