#include "client/table/writer.h"

#include "client/table/bucket.h"
#include "client/table/items.h"

namespace pagepool {

HashTable::Writer::Impl::Impl(hashing::Storage storage, const hashing::Header& header, uint32_t number)
    : header_(header), stream_(std::move(storage), number), position_(stream_.stored().position()) {}

void HashTable::Writer::Impl::take(Items<const std::byte> keys,
                                   const std::optional<Items<const std::byte>>& values, uint64_t position) {
  guard_.check();
  const size_t count = hashing::count_keys(keys, header_.key_size);
  if (values) hashing::require_items(*values, header_.value_size, count, "values");
  if (position <= position_) {
    throw Error(Status::invalid, fmt::format("the writer has reached position {}, so the next cannot be {}",
                                             position_, position));
  }
  if (position >= hashing::Progress::kFinished) throw Error(Status::invalid, "a position must be below 2^63");
  require_known_position();
  if (storing_ || keys_.size() + values_.size() + keys.bytes.size() > header_.batch_bytes)
    store(/*is_last=*/false);
  if (is_finished()) {
    throw Error(Status::invalid,
                fmt::format("the writer has finished at position {}, and takes no more keys", position_));
  }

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
}

// What a predecessor had gathered is gone, and a caller that has not asked would go on from after it.
void HashTable::Writer::Impl::require_known_position() const {
  if (has_told_position_ || !stream_.has_predecessor()) return;
  throw Error(Status::invalid,
              fmt::format("this writer has been taken before, and what that holder had not flushed is not "
                          "stored: read its position, which is {}, and go on from there",
                          position_));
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

void HashTable::Writer::Impl::store(bool is_last) {
  guard_.check();
  if (is_last) require_known_position();
  if (storing_) store_batch();
  const auto reached = hashing::Progress::at(position_, is_last);
  if (reached <= stream_.stored()) return;
  sort_by_partition();
  storing_ = reached;
  store_batch();
}

void HashTable::Writer::Impl::store_batch() {
  stream_.store(batch_, storing_.value());
  storing_.reset();
  keys_.clear();
  values_.clear();
}

HashTable::Writer::Writer(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
HashTable::Writer::Writer(Writer&& other) noexcept = default;
HashTable::Writer::~Writer() = default;

uint64_t HashTable::Writer::position() const { return impl_->tell_position(); }

bool HashTable::Writer::is_finished() const { return impl_->is_finished(); }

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

void HashTable::Writer::flush() { impl_->store(/*is_last=*/false); }

void HashTable::Writer::finish() { impl_->store(/*is_last=*/true); }

}  // namespace pagepool
