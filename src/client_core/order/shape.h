#pragma once

#include "protocol/operations.h"

namespace pagepool {

/// Whether it is valid but for its timeout, which a program may mend without making it another request.
[[nodiscard]] inline bool is_well_formed(Request request) {
  request.timeout = {};
  return has_valid_fields(request);
}

/// What a well-formed request does, and to which bytes of its page.
struct Shape {
  [[nodiscard]] static Shape of(const Request& request) {
    if (!is_small_write(request.operation) && request.operation != Operation::read_range)
      return {request.operation, 0, kPageSize};
    const size_t size = is_on_word(request.operation) ? kWordSize : request.length;
    return {request.operation, static_cast<uint16_t>(request.offset),
            static_cast<uint16_t>(request.offset + size)};
  }

  /// Whether two writes of this kind leave the same bytes in either order.
  [[nodiscard]] bool commutes() const { return is_on_word(operation) || operation == Operation::tally; }
  [[nodiscard]] bool clashes_with(Shape other) const {
    return first < other.end && other.first < end && (operation != other.operation || !commutes());
  }
  auto operator<=>(const Shape&) const = default;

  Operation operation{};
  uint16_t first = 0;
  uint16_t end = 0;
};

}  // namespace pagepool
