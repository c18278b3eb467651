// Turns messages into bytes and back. The struct is a message's only definition, and grows only at its end:
// docs/internals/formats.md has the rules.
#pragma once

#include "protocol/codec/numbered.h"
#include "protocol/codec/positional.h"

namespace pagepool::codec {

/// Page traffic says `kFixed`, and is laid out by position, which is faster. The rest has numbered fields.
template <typename T>
concept Fixed = T::kFixed;

template <typename T>
[[nodiscard]] std::string encode(const T& value) {
  if constexpr (Fixed<T>) {
    return positional::encode(value);
  } else {
    return numbered::encode(value);
  }
}

/// Empty unless `in` is a T, as this program or an older or newer one would send it.
template <typename T>
[[nodiscard]] std::optional<T> decode(Bytes in) {
  if constexpr (Fixed<T>) {
    return positional::decode<T>(in);
  } else {
    return numbered::decode<T>(in, numbered::UnknownFields::kSkip);
  }
}

}  // namespace pagepool::codec
