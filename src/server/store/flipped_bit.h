#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>

#include "base/bytes.h"

namespace pagepool {

/// Two hashes, or two values with their checksums, that differ in no more bits than this were once the same.
inline constexpr int kMostFlips = 2;

template <typename Object>
[[nodiscard]] MutableBytes memory_of(Object& object) {
  return std::as_writable_bytes(std::span(&object, 1));
}

/// For `parts` whose CRC, which `checksum` gives, is no longer `kept`. Flips back the one bit of either that
/// explains it, if there is one.
[[nodiscard]] bool try_undo_flipped_bit(std::initializer_list<MutableBytes> parts, uint32_t& kept,
                                        absl::FunctionRef<uint32_t()> checksum);
/// The same, and parts that were all zeros get over any damage. Others are left to `restore`. If that fails
/// too the process ends, and the next one judges the memory.
[[gnu::cold]] void undo_flipped_bit(
    std::initializer_list<MutableBytes> parts, uint32_t& kept, absl::FunctionRef<uint32_t()> checksum,
    absl::FunctionRef<void()> restore = [] {});

/// A number that is kept three times, so that each bit outvotes a flip.
class Voted {
 public:
  // NOLINTBEGIN(google-explicit-constructor): it stands in for the number.
  Voted(uint64_t value = 0) : one_(value), two_(value), three_(value) {}
  operator uint64_t() const { return (one_ & two_) | (three_ & (one_ | two_)); }
  // NOLINTEND(google-explicit-constructor)

 private:
  uint64_t one_, two_, three_;
};

}  // namespace pagepool
