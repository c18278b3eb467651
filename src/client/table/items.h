#pragma once

#include <fmt/core.h>

#include "pagepool/hash_table.hpp"

namespace pagepool::hashing {

/// Throws `invalid` unless the array is `count` items of `size` bytes.
template <typename Byte>
void require_items(const Items<Byte>& items, size_t size, size_t count, const char* what) {
  if ((items.element_size == 1 || items.element_size == size) && items.bytes.size() == size * count) return;
  throw Error(Status::invalid,
              fmt::format("the {} must be {} of {} bytes each, not {} of {}", what, count, size,
                          items.bytes.size() / items.element_size, items.element_size));
}

/// Throws `invalid` unless they are whole keys.
[[nodiscard]] inline size_t count_keys(const Items<const std::byte>& keys, size_t key_size) {
  const size_t count = (keys.bytes.size() + key_size - 1) / key_size;
  require_items(keys, key_size, count, "keys");
  return count;
}

}  // namespace pagepool::hashing
