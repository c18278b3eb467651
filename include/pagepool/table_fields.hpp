// The named fields of a hash table's values.
#pragma once

#include <cstdint>
#include <limits>
#include <string>

namespace pagepool {

/// One of up to 8. A value is laid out as a struct of its fields, in their order and with the usual padding.
struct Field {
  enum class Type : std::uint8_t { u8, u16, u32, u64, i8, i16, i32, i64, f32, f64 };
  /// What an update does. The first that gives a key this field sets it, and until then it reads as 0.
  enum class Rule : std::uint8_t {
    add,  ///< An integer stops at its highest or lowest value.
    min,
    max,
    bit_or,  ///< Only for integers.
    first,   ///< Of two updates, the one that is stored earlier stays.
    last,
  };

  std::string name;  ///< Up to 31 letters, digits and underscores.
  Type type = Type::u64;
  Rule rule = Rule::add;
  std::uint32_t count = 1;  ///< Above 1 it is an array, and the rule goes for each element.

  bool operator==(const Field&) const = default;
};

/// The keys whose field lies between two bounds, both included. A long double holds any field exactly.
struct FieldRange {
  std::string field;  ///< Empty for the count in a table of counts.
  long double at_least = -std::numeric_limits<long double>::infinity();
  long double at_most = std::numeric_limits<long double>::infinity();
};

}  // namespace pagepool
