#pragma once

#include "client/table/header.h"

namespace pagepool::hashing {

/// The keys that a retain() keeps, as the log holds it. The bounds are of the field's type.
struct Filter {
  /// Throws `invalid` unless the range is of a field with one element, or of a count.
  [[nodiscard]] static Filter of(const Header& header, const FieldRange& range);
  [[nodiscard]] bool keeps(const std::byte* value) const;

  std::array<std::byte, 8> least{};
  std::array<std::byte, 8> most{};
  Field::Type type{};
  uint8_t offset = 0;
};

static_assert(std::has_unique_object_representations_v<Filter>);

}  // namespace pagepool::hashing
