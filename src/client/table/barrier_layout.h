#pragma once

#include <cmath>

#include "client/table/header.h"

namespace pagepool::hashing {

/// The writers form about as many groups as one has members. Each group has a block of pages, and so has the
/// root, whose members are the groups. Every word is a step, and only rises.
struct BarrierLayout {
  /// The words of a block.
  enum : uint8_t {
    kPassed,       ///< Every writer of the table has reached it.
    kGathered,     ///< Every member has, and somebody has set out to tell the root.
    kFirstMember,  ///< Each member has a word from here on.
  };
  static constexpr uint64_t kSmallestGroup = 64;

  explicit BarrierLayout(const Header& header)
      : first_page(header.edits.barrier_page),
        writers(header.input.shares),
        group_size(std::max(kSmallestGroup, static_cast<uint64_t>(std::ceil(std::sqrt(writers))))),
        groups((writers + group_size - 1) / group_size) {}

  [[nodiscard]] uint64_t root() const { return groups; }
  [[nodiscard]] uint64_t members_of(uint64_t block) const {
    return block == root() ? groups : std::min(group_size, writers - block * group_size);
  }
  [[nodiscard]] uint64_t pages_in_block() const {
    return ((kFirstMember + group_size) * sizeof(uint64_t) + kPageSize - 1) / kPageSize;
  }
  [[nodiscard]] uint64_t pages() const { return (groups + 1) * pages_in_block(); }
  /// A byte's offset in the table.
  [[nodiscard]] uint64_t word_at(uint64_t block, uint64_t word) const {
    return (first_page + block * pages_in_block()) * kPageSize + word * sizeof(uint64_t);
  }

  uint64_t first_page;
  uint64_t writers;
  uint64_t group_size;
  uint64_t groups;
};

}  // namespace pagepool::hashing
