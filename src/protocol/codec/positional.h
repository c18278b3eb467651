// Plain structs as their fields in order: little-endian, with 32-bit counts and no padding.
#pragma once

#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "protocol/codec/shapes.h"

namespace pagepool::codec::positional {

static_assert(std::endian::native == std::endian::little);

/// Hands the bytes of `value` to `put(pointer, size)`, piece by piece.
template <typename T, typename Put>
[[gnu::always_inline]] inline void emit(const T& value, Put& put) {
  if constexpr (Scalar<T>) {
    put(&value, sizeof value);
  } else if constexpr (Collection<T>) {
    emit(static_cast<uint32_t>(value.size()), put);
    for (const auto& item : value) emit(item, put);
  } else if constexpr (Choice<T>) {
    emit(static_cast<uint8_t>(value.index()), put);
    std::visit([&](const auto& held) { emit(held, put); }, value);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { emit(field, put); });
  }
}

template <typename T>
[[nodiscard]] size_t size_of(const T& value) {
  size_t total = 0;
  auto count = [&](const void* /*piece*/, size_t size) { total += size; };
  emit(value, count);
  return total;
}

/// `out` must have room for size_of(value) bytes.
template <typename T>
void encode_into(const T& value, std::byte* out) {
  auto copy = [&](const void* piece, size_t size) {
    std::memcpy(out, piece, size);
    out += size;
  };
  emit(value, copy);
}

template <typename T>
[[nodiscard]] std::string encode(const T& value) {
  std::string text(size_of(value), '\0');
  encode_into(value, reinterpret_cast<std::byte*>(text.data()));
  return text;
}

/// Reads `value` from the front of `in`. An enum may come out with any value of its underlying type.
template <typename T>
[[nodiscard]] inline bool take(Bytes& in, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!take(in, byte)) return false;
    value = byte == 1;
    return byte <= 1;
  } else if constexpr (Scalar<T>) {
    if (in.size() < sizeof value) return false;
    std::memcpy(static_cast<void*>(&value), in.data(), sizeof value);
    in = in.subspan(sizeof value);
    return true;
  } else if constexpr (Collection<T>) {
    uint32_t count = 0;
    if (!take(in, count) || count > in.size()) return false;
    for (; count > 0; --count) {
      typename T::value_type item{};
      if (!take(in, item)) return false;
      value.insert(value.end(), std::move(item));
    }
    return true;
  } else if constexpr (Choice<T>) {
    uint8_t index = 0;
    return take(in, index)&& [&]<size_t... I>(std::index_sequence<I...>) {
      return ((index == I && take(in, value.template emplace<I>())) || ...);
    }
    (std::make_index_sequence<std::variant_size_v<T>>{});
  } else {
    bool good = true;
    boost::pfr::for_each_field(value, [&](auto& field) { good = good && take(in, field); });
    return good;
  }
}

/// Reads a message that may have grown at its end: the fields that an older sender lacks keep their
/// defaults, and those that a newer one adds are ignored.
template <typename T>
[[nodiscard]] std::optional<T> decode(Bytes in) {
  T value{};
  bool good = true;
  boost::pfr::for_each_field(value, [&](auto& field) { good = good && (in.empty() || take(in, field)); });
  if (!good) return std::nullopt;
  return value;
}

}  // namespace pagepool::codec::positional
