// The kinds of operation, and what each takes and gives.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "pagepool/request.hpp"

namespace pagepool {

inline constexpr uint32_t kWordSize = sizeof(uint64_t);

[[nodiscard]] constexpr bool is_known(Operation operation) { return operation <= Operation::scan_snapshot; }

/// Its operand is a snapshot's id. Such a scan has its length as its offset.
[[nodiscard]] constexpr bool is_of_snapshot(Operation operation) {
  return operation == Operation::read_snapshot || operation == Operation::scan_snapshot;
}

[[nodiscard]] constexpr bool is_scan(Operation operation) {
  return operation == Operation::scan || operation == Operation::scan_snapshot;
}

[[nodiscard]] constexpr bool is_write(Operation operation) {
  return operation != Operation::read && operation != Operation::scan && operation != Operation::read_range &&
         !is_of_snapshot(operation);
}

/// Whether an Access has the page as its payload.
[[nodiscard]] constexpr bool carries_page(Operation operation) {
  return operation == Operation::write || operation == Operation::write_if || operation == Operation::restore;
}

/// Whether it applies its operand to one word.
[[nodiscard]] constexpr bool is_on_word(Operation operation) {
  return operation == Operation::fetch_add || operation == Operation::fetch_or ||
         operation == Operation::fetch_min || operation == Operation::fetch_max;
}

/// Whether it writes part of a page.
[[nodiscard]] constexpr bool is_small_write(Operation operation) {
  return is_on_word(operation) || operation == Operation::write_range ||
         operation == Operation::compare_swap || operation == Operation::tally;
}

/// Whether it reads or writes part of a page.
[[nodiscard]] constexpr bool is_small(Operation operation) {
  return is_small_write(operation) || operation == Operation::read_range;
}

/// Whether a small operation may work on these bytes of a page.
[[nodiscard]] constexpr bool fits_page(Operation operation, uint64_t offset, uint64_t length) {
  if (length == 0 || offset >= kPageSize || length > kPageSize - offset) return false;
  if (operation == Operation::read_range || operation == Operation::write_range) return true;
  if (operation == Operation::tally) return offset % kWordSize == 0 && length % sizeof(Tally) == 0;
  const bool is_pair = operation == Operation::compare_swap && length == uint64_t{2} * kWordSize;
  return offset % kWordSize == 0 && (length == kWordSize || is_pair);
}

/// Whether a restore may give a page this version. It leaves room for every write that can follow.
[[nodiscard]] constexpr bool is_restorable(uint64_t version) { return version != 0 && version <= INT64_MAX; }

/// How many bytes the library reads at `from`. It is at most a page if has_valid_fields().
[[nodiscard]] constexpr size_t size_of_input(const Request& request) {
  if (request.operation == Operation::write_range) return request.length;
  if (request.operation == Operation::compare_swap) return size_t{2} * request.length;
  if (request.operation == Operation::tally) return sizeof(Tally);
  return carries_page(request.operation) ? kPageSize : 0;
}

/// How many bytes the library writes at `into`, if the request ends as `ok` or `conflict`.
[[nodiscard]] constexpr size_t size_of_output(const Request& request) {
  if (request.operation == Operation::read_range || request.operation == Operation::compare_swap)
    return request.length;
  return is_write(request.operation) ? 0 : kPageSize;
}

/// False if the request must give `invalid`, whatever the pool holds.
[[nodiscard]] constexpr bool has_valid_fields(const Request& request) {
  const Operation operation = request.operation;
  return is_known(operation) && request.timeout.count() >= 0 &&
         (!is_small(operation) ||
          fits_page(operation, request.offset, is_on_word(operation) ? kWordSize : request.length)) &&
         (operation != Operation::scan || request.operand != 0) &&
         (!is_of_snapshot(operation) || request.operand != 0) &&
         (operation != Operation::scan_snapshot || request.offset != 0) &&
         (operation != Operation::restore || is_restorable(request.operand)) &&
         (size_of_input(request) == 0 || request.from != nullptr) &&
         (size_of_output(request) == 0 || request.into != nullptr);
}

}  // namespace pagepool
