#pragma once

#include "client/table/header.h"

namespace pagepool::hashing {

/// One of the equal parts of a scan. All keys lie along a line, by their columns and then by their hashes
/// read from the lowest bit. So a bucket holds one stretch of the line, which a split halves.
class Share {
 public:
  /// `part` is from 0.
  Share(const Header& header, uint64_t part, uint64_t parts)
      : start_(boundary(header, part, parts)), end_(boundary(header, part + 1, parts)) {}

  [[nodiscard]] uint64_t first_column() const { return static_cast<uint64_t>(start_ >> kBits); }
  [[nodiscard]] uint64_t end_column() const { return static_cast<uint64_t>((end_ + length(0) - 1) >> kBits); }
  /// Whether any key of a bucket with this depth may be in it.
  [[nodiscard]] bool meets(uint64_t column, uint64_t row, uint64_t depth) const {
    return point(column, row) < end_ && point(column, row) + length(depth) > start_;
  }
  /// Whether every key is.
  [[nodiscard]] bool covers(uint64_t column, uint64_t row, uint64_t depth) const {
    return point(column, row) >= start_ && point(column, row) + length(depth) <= end_;
  }
  [[nodiscard]] bool has(uint64_t column, uint64_t hash) const { return meets(column, hash, kBits); }

 private:
  using Point = __uint128_t;
  /// More than any depth.
  static constexpr uint64_t kBits = 40;

  [[nodiscard]] static Point length(uint64_t depth) { return Point{1} << (kBits - depth); }
  [[nodiscard]] static Point point(uint64_t column, uint64_t low_bits) {
    uint64_t reversed = 0;
    for (uint64_t bit = 0; bit < kBits; ++bit) reversed = reversed << 1U | (low_bits >> bit & 1U);
    return Point{column} << kBits | reversed;
  }
  /// Earlier releases parted their tables by whole columns, and a key's share never changes.
  [[nodiscard]] static Point boundary(const Header& header, uint64_t part, uint64_t parts) {
    const Point exact = (Point{header.buckets.first_size} << kBits) * part / parts;
    return header.magic == Header::kMagic ? exact : exact >> kBits << kBits;
  }

  Point start_;
  Point end_;
};

}  // namespace pagepool::hashing
