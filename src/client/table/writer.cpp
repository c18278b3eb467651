#include "client/table/writer.h"

#include "client/table/bucket.h"
#include "client/table/fields.h"
#include "client/table/items.h"

namespace pagepool {

HashTable::Writer::Impl::Impl(hashing::Storage storage, const hashing::Header& header, uint32_t number)
    : header_(header), stream_(std::move(storage), number), position_(stream_.stored().position()) {}

void HashTable::Writer::Impl::require_call(std::string_view call) const {
  const bool has_fields = !header_.fields().empty();
  const std::string_view taken = has_fields ? "update" : header_.counts != 0 ? "add" : "insert";
  if (call == taken) return;
  const std::string_view held = has_fields ? "fields" : header_.counts != 0 ? "counts" : "values";
  throw Error(Status::invalid, fmt::format("a table of {} takes {}(), not {}()", held, taken, call));
}

void HashTable::Writer::Impl::admit(uint64_t position, bool may_join) {
  guard_.check();
  if (position <= position_) {
    throw Error(Status::invalid, fmt::format("the writer has reached position {}, so the next cannot be {}",
                                             position_, position));
  }
  if (position >= hashing::Progress::kFinished) throw Error(Status::invalid, "a position must be below 2^63");
  require_known_position();
  if (storing_ || filter_ || !may_join) store(/*is_last=*/false);
  if (is_finished()) {
    throw Error(Status::invalid,
                fmt::format("the writer has finished at position {}, and takes no more keys", position_));
  }
}

void HashTable::Writer::Impl::take(Items<const std::byte> keys,
                                   const std::optional<Items<const std::byte>>& values, uint64_t position,
                                   hashing::FieldMask chosen) {
  const size_t count = hashing::count_keys(keys, header_.key_size);
  if (values) hashing::require_items(*values, header_.value_size, count, "values");
  const bool is_edit = chosen != hashing::kAllFields;
  const size_t key_bytes = keys_.size() + keys.bytes.size();
  const size_t other_bytes = is_edit || !chosen_.empty()
                                 ? key_bytes / header_.key_size * (header_.value_size + sizeof chosen)
                                 : values_.size();
  admit(position, key_bytes + other_bytes <= header_.batch_bytes);

  // With room for the keys and their masks, nothing can fail between the insertions.
  keys_.reserve(std::max<size_t>(header_.batch_bytes, keys.bytes.size()));
  const size_t gathered = keys_.size() / header_.key_size;
  if (is_edit) chosen_.reserve(std::bit_ceil(gathered + count));
  if (values) {
    const auto one = std::span(hashing::kOne).first(header_.value_size);
    while (values_.size() < gathered * one.size()) values_.insert(values_.end(), one.begin(), one.end());
    values_.insert(values_.end(), values->bytes.begin(), values->bytes.end());
  }
  if (is_edit) {
    chosen_.resize(gathered, hashing::kAllFields);
    chosen_.resize(gathered + count, chosen);
  }
  keys_.insert(keys_.end(), keys.bytes.begin(), keys.bytes.end());
  position_ = position;
}

void HashTable::Writer::Impl::take(const hashing::Filter& filter, uint64_t position) {
  admit(position, keys_.empty());
  filter_ = filter;
  position_ = position;
}

void HashTable::Writer::Impl::wait_for_others(uint64_t step, std::chrono::microseconds timeout) {
  if (step == 0) throw Error(Status::invalid, "barriers are numbered from 1");
  if (!is_finished()) require_known_position();
  store(/*is_last=*/false);
  stream_.wait_for_others(header_, step, timeout);
}

// What a predecessor had gathered is gone, and a caller that has not asked would go on from after it.
void HashTable::Writer::Impl::require_known_position() const {
  if (has_told_position_ || !stream_.has_predecessor()) return;
  throw Error(Status::invalid,
              fmt::format("this writer has been taken before, and what that holder had not flushed is not "
                          "stored: read its position, which is {}, and go on from there",
                          position_));
}

void HashTable::Writer::Impl::lay_out_batch(hashing::Form form, std::span<uint64_t> sizes) {
  std::vector<hashing::SliceStart> starts;
  uint64_t end = (sizes.size() + 1) * sizeof(hashing::SliceStart);
  for (uint64_t& size : sizes) {
    starts.push_back({end, static_cast<uint64_t>(form)});
    end += std::exchange(size, end);
  }
  starts.push_back({end, static_cast<uint64_t>(form)});
  batch_.resize((end + kPageSize - 1) / kPageSize * kPageSize);
  std::ranges::copy(std::as_bytes(std::span(starts)), batch_.data());
}

void HashTable::Writer::Impl::sort_by_partition() {
  using hashing::Form;
  const Form form = !chosen_.empty() ? Form::kEdits : values_.empty() ? Form::kKeys : Form::kPairs;
  hashing::with_format(
      header_.shape(), [this, form, keys = Bytes(keys_), values = Bytes(values_), chosen = std::span(chosen_),
                        partitions = header_.partitions](const auto format) {
        const size_t step = format.record_size(form);
        std::vector<uint64_t> offsets(partitions);
        uint64_t* const next = offsets.data();
        for (size_t at = 0; at < keys.size(); at += format.key_size())
          next[hashing::scale(format.hash(&keys[at]), partitions)] += step;
        lay_out_batch(form, offsets);

        std::byte* const batch = batch_.data();
        for (size_t at = 0, number = 0; at < keys.size(); at += format.key_size(), ++number) {
          uint64_t& offset = next[hashing::scale(format.hash(&keys[at]), partitions)];
          std::byte* const record = batch + std::exchange(offset, offset + step);
          std::memcpy(record, &keys[at], format.key_size());
          if (form == Form::kKeys) continue;
          const size_t value = number * format.value_size();
          format.copy_value(record + format.key_size(),
                            value < values.size() ? &values[value] : hashing::kOne.data());
          if (form == Form::kEdits)
            record[step - 1] = std::byte{number < chosen.size() ? chosen[number] : hashing::kAllFields};
        }
      });
}

void HashTable::Writer::Impl::repeat_for_partitions(const hashing::Filter& filter) {
  std::vector<uint64_t> offsets(header_.partitions, sizeof filter);
  lay_out_batch(hashing::Form::kFilter, offsets);
  for (const uint64_t offset : offsets) std::memcpy(&batch_[offset], &filter, sizeof filter);
}

void HashTable::Writer::Impl::store(bool is_last) {
  guard_.check();
  if (is_last) require_known_position();
  if (storing_) store_batch();
  const auto reached = hashing::Progress::at(position_, is_last);
  if (reached <= stream_.stored()) return;
  filter_ ? repeat_for_partitions(*filter_) : sort_by_partition();
  storing_ = reached;
  store_batch();
}

void HashTable::Writer::Impl::store_batch() {
  stream_.store(batch_, storing_.value());
  storing_.reset();
  keys_.clear();
  values_.clear();
  chosen_.clear();
  filter_.reset();
}

HashTable::Writer::Writer(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
HashTable::Writer::Writer(Writer&& other) noexcept = default;
HashTable::Writer::~Writer() = default;

uint64_t HashTable::Writer::position() const { return impl_->tell_position(); }

bool HashTable::Writer::is_finished() const { return impl_->is_finished(); }

void HashTable::Writer::add(KeyItems keys, uint64_t position) {
  impl_->require_call("add");
  impl_->take(keys, std::nullopt, position);
}

void HashTable::Writer::add(KeyItems keys, Items<const std::byte> amounts, uint64_t position) {
  impl_->require_call("add");
  impl_->take(keys, amounts, position);
}

void HashTable::Writer::insert(KeyItems keys, Items<const std::byte> values, uint64_t position) {
  impl_->require_call("insert");
  impl_->take(keys, values, position);
}

void HashTable::Writer::update(KeyItems keys, Items<const std::byte> values, uint64_t position,
                               const std::vector<std::string>& only) {
  impl_->require_call("update");
  unsigned chosen = 0;
  for (const std::string& name : only) chosen |= 1U << hashing::number_of_field(impl_->header(), name);
  const bool has_all = only.empty() || std::cmp_equal(std::popcount(chosen), impl_->header().fields().size());
  impl_->take(keys, values, position,
              has_all ? hashing::kAllFields : static_cast<hashing::FieldMask>(chosen));
}

void HashTable::Writer::erase(KeyItems keys, uint64_t position) {
  impl_->take(keys, std::nullopt, position, 0);
}

void HashTable::Writer::retain(const FieldRange& range, uint64_t position) {
  impl_->take(hashing::Filter::of(impl_->header(), range), position);
}

void HashTable::Writer::barrier(uint64_t step, std::chrono::microseconds timeout) {
  impl_->wait_for_others(step, timeout);
}

void HashTable::Writer::flush() { impl_->store(/*is_last=*/false); }

void HashTable::Writer::finish() { impl_->store(/*is_last=*/true); }

}  // namespace pagepool
