#include "client/table/writer.h"

#include <cstdio>
#include <cstdlib>
#include <thread>

#include "client/driver.h"
#include "client/table/bucket.h"
#include "client/table/items.h"
#include "client/table/live_writers.h"

namespace pagepool {
namespace {

/// The call may never end, as when a signal's handler exits from inside it.
constexpr Duration kWaitForCallAtExit = 10s;

/// Nobody is left to tell, and a task that went on would pass for one that has stored its input.
[[noreturn]] void end_as_failed() {
  std::ignore = std::fflush(stdout);
  std::_Exit(EXIT_FAILURE);
}

[[noreturn]] void end_in_a_call() {
  std::ignore = std::fputs(
      "pagepool: a call was under way at the exit, so a table's writer cannot store its keys\n", stderr);
  end_as_failed();
}

}  // namespace

HashTable::Writer::Impl::Impl(hashing::Storage storage, const hashing::Header& header, uint32_t number,
                              const hashing::Owner& owner)
    : header_(header),
      stream_(std::move(storage), number, owner),
      region_(dynamic_cast<const hashing::RegionPages*>(&stream_.storage().pages())),
      position_(stream_.position()) {
  // A program's own pages may be gone by the time of its exit.
  if (region_ != nullptr) hashing::add_live_writer(*this);
}

HashTable::Writer::Impl::~Impl() {
  if (region_ != nullptr) hashing::remove_live_writer(*this);
}

bool HashTable::Writer::Impl::finish() {
  if (guard_.forked() || std::uncaught_exceptions() > exceptions_) return true;
  const std::lock_guard held(in_call_);
  return store_what_is_owed();
}

void HashTable::Writer::Impl::finish_at_exit() {
  if (guard_.forked() || region_->is_dropped()) return;
  const std::lock_guard first(exit_first_);
  is_exiting_ = true;
  Duration waited{};
  for (; !in_call_.try_lock(); waited += 10ms) {
    if (waited >= kWaitForCallAtExit) end_in_a_call();
    std::this_thread::sleep_for(10ms);
  }
  const std::lock_guard held(in_call_, std::adopt_lock);
  if (waited > 0s && is_storing_) owes_flush_ = true;  // That call failed, and its thread may never say so.
  if (owes_flush_ && Uncancelled::is_held()) end_in_a_call();  // A flush would wait for this very thread.
  if (!store_what_is_owed()) end_as_failed();
}

std::unique_lock<std::mutex> HashTable::Writer::Impl::begin_call() {
  if (region_ != nullptr) guard_.check();
  std::unique_lock first(exit_first_, std::defer_lock);
  if (is_exiting_) first.lock();
  return std::unique_lock(in_call_);
}

bool HashTable::Writer::Impl::store_what_is_owed() {
  if (!owes_flush_ || (region_ != nullptr && region_->is_dropped())) return true;
  const Uncancelled whole;
  try {
    store(/*is_last=*/true);
    return true;
  } catch (const std::exception& failure) {
    std::ignore = std::fprintf(
        stderr, "pagepool: a table's writer was left with keys that it cannot store: %s\n", failure.what());
    const auto* error = dynamic_cast<const Error*>(&failure);
    if (error == nullptr) end_as_failed();
    if (error->status() == Status::conflict) return true;  // They are its successor's to store.
    if (error->status() != Status::interrupted || region_ == nullptr) end_as_failed();
    return false;
  }
}

void HashTable::Writer::Impl::take(Items<const std::byte> keys,
                                   const std::optional<Items<const std::byte>>& values, uint64_t position) {
  const auto held = begin_call();
  const size_t count = hashing::count_keys(keys, header_.key_size);
  if (values) hashing::require_items(*values, header_.value_size, count, "values");
  if (position <= position_) {
    throw Error(Status::invalid, fmt::format("the writer has reached position {}, so the next cannot be {}",
                                             position_, position));
  }
  if (is_storing_ || keys_.size() + values_.size() + keys.bytes.size() > header_.batch_bytes)
    store(/*is_last=*/false);
  stream_.begin();

  // With room for the keys, nothing can fail between the two insertions.
  keys_.reserve(std::max<size_t>(header_.batch_bytes, keys.bytes.size()));
  if (values) {
    const auto one = std::span(hashing::kOne).first(counts() ? header_.value_size : 0);
    for (const size_t end = keys_.size() / header_.key_size * one.size(); values_.size() < end;)
      values_.insert(values_.end(), one.begin(), one.end());
    values_.insert(values_.end(), values->bytes.begin(), values->bytes.end());
  }
  keys_.insert(keys_.end(), keys.bytes.begin(), keys.bytes.end());
  position_ = position;
  owes_flush_ = true;
  if (is_exiting_ && !store_what_is_owed()) end_as_failed();
}

void HashTable::Writer::Impl::sort_by_partition() {
  hashing::with_format(header_.shape(), [this, keys = Bytes(keys_), values = Bytes(values_),
                                         partitions = header_.partitions](const auto format) {
    const bool has_values = !values.empty();
    const size_t step = has_values ? format.entry_size() : format.key_size();
    std::vector<uint64_t> offsets(partitions + 1);
    uint64_t* const next = offsets.data();
    for (size_t at = 0; at < keys.size(); at += format.key_size())
      next[hashing::scale(format.hash(&keys[at]), partitions)] += step;

    std::vector<hashing::SliceStart> starts;
    uint64_t end = offsets.size() * sizeof(hashing::SliceStart);
    for (uint64_t& offset : offsets) {
      starts.push_back({end, has_values});
      end += std::exchange(offset, end);
    }
    batch_.resize((end + kPageSize - 1) / kPageSize * kPageSize);
    std::byte* const batch = batch_.data();
    std::ranges::copy(std::as_bytes(std::span(starts)), batch);

    for (size_t at = 0, value = 0; at < keys.size(); at += format.key_size(), value += format.value_size()) {
      uint64_t& offset = next[hashing::scale(format.hash(&keys[at]), partitions)];
      std::byte* const record = batch + std::exchange(offset, offset + step);
      std::memcpy(record, &keys[at], format.key_size());
      if (has_values)
        format.copy_value(record + format.key_size(),
                          value < values.size() ? &values[value] : hashing::kOne.data());
    }
  });
}

void HashTable::Writer::Impl::flush() {
  const auto held = begin_call();
  store(/*is_last=*/true);
}

void HashTable::Writer::Impl::abandon() {
  const std::lock_guard held(in_call_);
  owes_flush_ = false;
}

void HashTable::Writer::Impl::store(bool is_last) {
  owes_flush_ = false;
  const bool has_batch = position_ != stream_.position();
  if (has_batch && !is_storing_) sort_by_partition();
  is_storing_ = has_batch;
  try {
    if (is_last) stream_.end_at(position_);
    if (has_batch) stream_.store(batch_, position_);
  } catch (const Error& error) {
    // Python's caller sees only its handler's exception.
    owes_flush_ = error.status() == Status::interrupted && region_ != nullptr;
    throw;
  }
  is_storing_ = false;
  keys_.clear();
  values_.clear();
}

HashTable::Writer::Writer(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
HashTable::Writer::Writer(Writer&& other) noexcept = default;

HashTable::Writer::~Writer() {
  if (impl_ && !impl_->finish()) std::ignore = impl_.release();  // It stays among the live writers.
}

uint64_t HashTable::Writer::position() const { return impl_->position(); }

void HashTable::Writer::add(KeyItems keys, uint64_t position) {
  if (!impl_->counts()) throw Error(Status::invalid, "a table of values takes insert(), not add()");
  impl_->take(keys, std::nullopt, position);
}

void HashTable::Writer::add(KeyItems keys, Items<const std::byte> amounts, uint64_t position) {
  if (!impl_->counts()) throw Error(Status::invalid, "a table of values takes insert(), not add()");
  impl_->take(keys, amounts, position);
}

void HashTable::Writer::insert(KeyItems keys, Items<const std::byte> values, uint64_t position) {
  if (impl_->counts()) throw Error(Status::invalid, "a table of counts takes add(), not insert()");
  impl_->take(keys, values, position);
}

void HashTable::Writer::flush() { impl_->flush(); }

void HashTable::Writer::abandon() { impl_->abandon(); }

}  // namespace pagepool
