// The kinds of value that a message may hold. Anything else is taken for a plain struct of these.
#pragma once

#include <type_traits>
#include <variant>

namespace pagepool::codec {

/// A number, an enum, a Duration or an Instant.
template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || requires {
  typename T::period;
};
template <typename T>
concept Collection = requires(T items) {
  items.insert(items.end(), *items.begin());
};
template <typename T>
concept Choice = requires(T choice) {
  choice.valueless_by_exception();
};

/// Stands where a numbered field was, so that those after it keep their numbers.
struct Unused {
  bool operator==(const Unused&) const = default;
};

}  // namespace pagepool::codec
