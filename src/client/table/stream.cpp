#include "client/table/stream.h"

#include <fmt/core.h>

#include <thread>

#include "base/mix.h"
#include "client/driver.h"
#include "client/table/log.h"
#include "client/table/merging.h"
#include "client/table/owners.h"

namespace pagepool::hashing {
namespace {

/// Makes every conditional write of the header that is under way fail, and returns a number that only rises.
uint64_t outdate_header(const Storage& storage) {
  return storage.run(Request::fetch_add({}, 0, 0, 0)).version;
}

/// A holder is a version of the header. One that is above the present version came with a copy of the table's
/// bytes, as by `put`, and would keep out every new holder.
void clear_copied_holder(const Storage& storage, uint64_t offset) {
  Cell<uint64_t> holder(offset);
  for (holder.read(storage); holder.value() > storage.header().version; holder.read(storage))
    holder.replace(storage, 0);
}

/// Gives a ledger to a table of an earlier release, unless it takes no more keys.
Header header_with_ledger(const Storage& storage) {
  for (;;) {
    SeenHeader header = storage.header();
    if (header.ledger != 0 || header.phase >= Header::Phase::kSealing) return header;
    header.add_ledger();
    storage.pages().grow(header.end);
    storage.replace(header);
  }
}

[[noreturn]] void fail_as_sealed() { throw Error(Status::sealed, "the table is sealed"); }

}  // namespace

Stream::Stream(Storage storage, uint32_t number, const Owner& owner)
    : storage_(std::move(storage)), number_(number), dice_(mix_bits(number)) {
  try {
    take_over(owner);
  } catch (const Error& error) {
    if (!storage_.is_overtaken(error)) throw;
  }
  const Header header = storage_.header();
  if (header.phase >= Header::Phase::kSealing) {
    // A job that is run again learns that it has nothing to add, and another job must not think so.
    require_owner(storage_, header, number_, owner);
    debtor_.reset();
  }
  position_ = look_up_position(header);
}

// A predecessor reads the header before it checks that it is the holder. So the second change of the header
// stops any that had passed that check, and only then is its position final.
void Stream::take_over(const Owner& owner) {
  const Header header = header_with_ledger(storage_);
  if (header.phase >= Header::Phase::kSealing) return;
  claim_number(storage_, header, number_, owner);
  const uint64_t holder_at = header.record_at(number_) + offsetof(WriterRecord, holder);
  clear_copied_holder(storage_, holder_at);
  holder_ = outdate_header(storage_);
  debtor_.emplace(storage_, header, number_, holder_);
  std::ignore = storage_.run(raise_word(holder_at, holder_));
  outdate_header(storage_);
}

uint64_t Stream::look_up_position(const Header& header) const {
  const WriterRecord record = storage_.read<WriterRecord>(header.record_at(number_), 1).front();
  if (record.holder != holder_ && debtor_ && header.phase != Header::Phase::kSealed) fail_as_succeeded();
  return header.position_of(number_, record);
}

void Stream::fail_as_succeeded() const {
  throw Error(Status::conflict, fmt::format("another task has taken over the table's writer {}", number_));
}

// One that has been succeeded goes on, and is told when it stores its keys.
void Stream::begin() {
  if (debtor_ && debtor_->has_said(Debt::kOpenEnded)) return;
  // A debt in a sealed table could never be paid.
  if (!debtor_ || storage_.header().phase >= Header::Phase::kSealing) fail_as_sealed();
  debtor_->owe(Debt::kOpenEnded);
}

void Stream::end_at(uint64_t position) {
  if (!debtor_ || debtor_->is_paid_at(position)) return;
  if (!debtor_->owe(position) && position != position_) fail_as_succeeded();
}

void Stream::store(Bytes batch, uint64_t position) {
  const uint64_t pages = batch.size() / kPageSize;
  for (;; reserved_.reset()) {
    if (!reserved_) reserved_ = reserve(pages);
    const BatchAddress address{reserved_->round << BatchAddress::kPageBits | reserved_->reserved_pages};
    if (write_batch(storage_, reserved_->log, address, batch) && commit(address, pages, position)) break;
  }
  reserved_.reset();
  vain_waits_ = 0;
  position_ = position;
}

Header Stream::reserve(uint64_t pages) {
  for (unsigned conflicts = 0;;) {
    const SeenHeader header = storage_.header();
    if (header.phase >= Header::Phase::kSealing) fail_as_sealed();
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
