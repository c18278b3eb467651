// One page of a hash table's keys, and which page a key belongs to.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "base/mix.h"
#include "client/table/header.h"

namespace pagepool::hashing {

inline constexpr uint32_t kLongestItem = 32;

/// All zeros is empty.
struct Bucket {
  uint64_t batches = 0;  ///< It has taken every batch up to this one.
  uint64_t depth = 0;    ///< Its keys agree in so many low bits of their hashes, which are its row.
  std::array<std::byte, 48> unused{};
  /// A line holds whole entries, and their number in its last byte. A key is in the first line from its own
  /// that had room, so a look-up seldom reads more than one.
  std::array<std::byte, kPageSize - 64> lines{};

  [[nodiscard]] Request::Page page() { return std::as_writable_bytes(std::span<Bucket, 1>(this, 1)); }
};

/// The high bits of a hash choose one of `count` things, such as a partition or a column.
[[nodiscard]] inline uint64_t scale(uint64_t hash, uint64_t count) {
  return static_cast<uint64_t>((static_cast<__uint128_t>(hash) * count) >> 64U);
}

[[nodiscard]] inline uint64_t row_of(uint64_t hash, uint64_t depth) {
  return hash & ((uint64_t{1} << depth) - 1);
}

/// `bytes` need not be aligned.
template <typename Value>
[[nodiscard]] Value load(const std::byte* bytes) {
  Value value{};
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <typename Number>
[[nodiscard]] Number saturated_sum(Number held, Number amount) {
  if constexpr (std::is_integral_v<Number>) {
    if (!__builtin_add_overflow(held, amount, &held)) return held;
    return amount > 0 ? std::numeric_limits<Number>::max() : std::numeric_limits<Number>::min();
  } else {
    return held + amount;
  }
}

/// The sizes within a bucket. If `kKeySize` is not zero it is the key's, and the compiler makes use of that.
template <size_t kKeySize = 0>
class BucketFormat {
 public:
  explicit BucketFormat(const Shape& shape)
      : shape_(shape),
        line_size_((kFewestInLine * entry_size() / 64 + 1) * 64),
        lines_(sizeof(Bucket::lines) / line_size_),
        slots_((line_size_ - 1) / entry_size()) {}

  [[nodiscard]] size_t key_size() const { return kKeySize != 0 ? kKeySize : shape_.key_size; }
  [[nodiscard]] size_t value_size() const { return shape_.value_size; }
  [[nodiscard]] size_t entry_size() const {
    return key_size() + value_size() + (shape_.notes_set_fields ? 1 : 0);
  }
  /// In a batch of keys, in any form.
  [[nodiscard]] size_t record_size(Form form) const {
    return key_size() + (form == Form::kKeys ? 0 : value_size()) +
           (form == Form::kEdits ? sizeof(FieldMask) : 0);
  }
  [[nodiscard]] size_t line_size() const { return line_size_; }
  [[nodiscard]] size_t lines() const { return lines_; }
  /// The mean load at which a full bucket is six standard deviations away.
  [[nodiscard]] uint64_t likely_keys() const {
    const double group = 1 + shape_.neighbour_bits / 8.0;
    const auto capacity = static_cast<double>(lines_ * slots_);
    return static_cast<uint64_t>(std::pow(std::sqrt(9 * group + capacity) - 3 * std::sqrt(group), 2));
  }
  /// How many times their data the buckets take just after a doubling, if every group is whole and the first
  /// bucket of a billion has filled. The root of a Poisson count has a deviation of one half.
  [[nodiscard]] double worst_room() const {
    const auto group = static_cast<double>(uint64_t{1} << shape_.group_bits());
    const double too_many = std::floor(static_cast<double>(lines_ * slots_) / group) + 1;
    const double groups = std::pow(std::max(std::sqrt(too_many) - 2.8, 0.1), 2);
    return 2 * kPageSize / (groups * group * static_cast<double>(entry_size()));
  }

  [[nodiscard]] uint64_t hash(const std::byte* key) const {
    constexpr uint64_t kOffset = 0x9e3779b97f4a7c15;
    uint64_t hashed = mix_bits((word_of(key, 0) >> shape_.group_bits()) + kOffset + shape_.seed);
    for (size_t at = 8; at < key_size(); at += 8) hashed = mix_bits((hashed ^ word_of(key, at)) + kOffset);
    return hashed;
  }
  /// The keys of a bucket agree at both ends of their hashes, so this goes by the middle.
  [[nodiscard]] size_t line_of(uint64_t hash) const { return scale(hash * 0x9e3779b97f4a7c15, lines_); }
  [[nodiscard]] size_t after(size_t line) const { return line + 1 == lines_ ? 0 : line + 1; }

  [[nodiscard]] size_t entries_in(const std::byte* line) const {
    return std::min(std::to_integer<size_t>(line[line_size_ - 1]), slots_);
  }
  [[nodiscard]] bool is_full(const std::byte* line) const { return entries_in(line) == slots_; }
  /// The key's value in this line, or null.
  [[nodiscard]] std::byte* find(std::byte* line, const std::byte* key) const {
    for (size_t left = entries_in(line); left > 0; --left, line += entry_size()) {
      if (std::memcmp(line, key, key_size()) == 0) return line + key_size();
    }
    return nullptr;
  }
  /// The key's value in the bucket, or null.
  [[nodiscard]] std::byte* find(Bucket& bucket, size_t home, const std::byte* key) const {
    for (size_t left = lines_; left > 0; --left, home = after(home)) {
      std::byte* line = &bucket.lines[home * line_size_];
      if (std::byte* value = find(line, key); value != nullptr || !is_full(line)) return value;
    }
    return nullptr;
  }
  /// The key's value, which is zeros if the key is new. Null if there is no room for it.
  [[nodiscard]] std::byte* claim(Bucket& bucket, size_t home, const std::byte* key) const {
    for (size_t left = lines_; left > 0; --left, home = after(home)) {
      std::byte* line = &bucket.lines[home * line_size_];
      if (std::byte* value = find(line, key)) return value;
      const size_t entries = entries_in(line);
      if (entries == slots_) continue;
      line[line_size_ - 1] = static_cast<std::byte>(entries + 1);
      std::memcpy(line + entries * entry_size(), key, key_size());
      return line + entries * entry_size() + key_size();
    }
    return nullptr;
  }
  /// Copies another bucket's entry, for which there must be room.
  void put(Bucket& bucket, uint64_t hash, const std::byte* entry) const {
    std::copy(entry + key_size(), entry + entry_size(), claim(bucket, line_of(hash), entry));
  }
  /// Keys that had found the line full move back, so that each is still in the first from its own with room.
  void erase(Bucket& bucket, size_t home, const std::byte* key) const {
    std::byte* const value = find(bucket, home, key);
    if (value == nullptr) return;
    size_t hole = static_cast<size_t>(value - bucket.lines.data()) / line_size_;
    bool was_full = is_full(&bucket.lines[hole * line_size_]);
    remove(&bucket.lines[hole * line_size_], value - key_size());
    for (size_t at = after(hole); was_full && at != hole; at = after(at)) {
      std::byte* const line = &bucket.lines[at * line_size_];
      was_full = is_full(line);
      const auto steps_from = [&](size_t start) { return (at + lines_ - start) % lines_; };
      for (std::byte* entry = line; entry < line + entries_in(line) * entry_size(); entry += entry_size()) {
        const uint64_t hashed = hash(entry);
        if (steps_from(line_of(hashed)) < steps_from(hole)) continue;
        put(bucket, hashed, entry);
        remove(line, entry);
        hole = at;
        break;
      }
    }
  }
  /// Erases the keys whose values `keeps` refuses.
  template <typename Keeps>
  void retain(Bucket& bucket, const Keeps& keeps) const {
    const Bucket whole = bucket;
    bucket.lines = {};
    for_each(whole, [&](const std::byte* key) {
      if (keeps(key + key_size())) put(bucket, hash(key), key);
    });
  }
  void copy_value(std::byte* to, const std::byte* from) const {
    if (value_size() == 8) {
      std::memcpy(to, from, 8);
    } else if (value_size() == 4) {
      std::memcpy(to, from, 4);
    } else {
      std::copy_n(from, value_size(), to);
    }
  }
  /// Adds `given` to a count, or replaces a value with it.
  void update(std::byte* value, const std::byte* given) const {
    if (!shape_.counts) return copy_value(value, given);
    value_size() == 8 ? add<uint64_t>(value, given) : add<uint32_t>(value, given);
  }

  /// Calls `visit` with each key, which its value follows.
  template <typename Visit>
  void for_each(const Bucket& bucket, const Visit& visit) const {
    for (size_t number = 0; number < lines_; ++number) {
      const std::byte* line = &bucket.lines[number * line_size_];
      for (size_t at = 0, entries = entries_in(line); at < entries; ++at) visit(line + at * entry_size());
    }
  }

 private:
  static constexpr size_t kFewestInLine = 5;

  [[nodiscard]] uint64_t word_of(const std::byte* key, size_t at) const {
    uint64_t word = 0;
    if (key_size() >= sizeof word) {
      std::memcpy(&word, key + std::min(at, key_size() - sizeof word), sizeof word);
    } else {
      for (size_t byte = 0; byte < key_size(); ++byte)
        word |= std::to_integer<uint64_t>(key[byte]) << 8 * byte;
    }
    return word;
  }

  /// It leaves zeros, which claim() gives to the next key.
  void remove(std::byte* line, std::byte* entry) const {
    const size_t left = entries_in(line) - 1;
    std::memmove(entry, line + left * entry_size(), entry_size());
    std::memset(line + left * entry_size(), 0, entry_size());
    line[line_size_ - 1] = static_cast<std::byte>(left);
  }

  template <typename Count>
  static void add(std::byte* value, const std::byte* given) {
    const Count count = saturated_sum(load<Count>(value), load<Count>(given));
    std::memcpy(value, &count, sizeof count);
  }

  Shape shape_;
  size_t line_size_;
  size_t lines_;
  size_t slots_;
};

/// An amount of 1, for a count of either size.
inline constexpr std::array<std::byte, kLongestItem> kOne{std::byte{1}};

/// Calls `use` with the quickest BucketFormat for the shape.
template <typename Use>
auto with_format(const Shape& shape, const Use& use) {
  if (shape.key_size == 8) return use(BucketFormat<8>(shape));
  if (shape.key_size == 16) return use(BucketFormat<16>(shape));
  if (shape.key_size == 32) return use(BucketFormat<32>(shape));
  return use(BucketFormat<>(shape));
}

}  // namespace pagepool::hashing
