#include "client/table/filter.h"

#include <fmt/core.h>

#include "client/table/bucket.h"
#include "client/table/fields.h"
#include "runtime/require.h"

namespace pagepool::hashing {
namespace {

/// The least and the most that a Number in the range can be. If none is in it, the least is the higher.
template <typename Number>
std::pair<Number, Number> narrowed(long double least, long double most) {
  using Limits = std::numeric_limits<Number>;
  if constexpr (std::is_integral_v<Number>) {
    least = std::max<long double>(std::ceil(least), Limits::min());
    most = std::min<long double>(std::floor(most), Limits::max());
    if (least > most) return {1, 0};
  }
  // A float's bounds round as its values did, so a key that was given 0.1 is at most 0.1.
  return {static_cast<Number>(least), static_cast<Number>(most)};
}

}  // namespace

Filter Filter::of(const Header& header, const FieldRange& range) {
  require(range.at_least <= range.at_most, "retain() needs two numbers, of which at_least is not the higher");
  Filter filter{.type = header.value_size == 4 ? Field::Type::u32 : Field::Type::u64};
  if (header.counts == 0 || !range.field.empty()) {
    const StoredField& field = header.fields()[number_of_field(header, range.field)];
    require(field.count == 1,
            fmt::format("the field \"{}\" is an array, which retain() cannot go by", range.field));
    filter = {.type = field.type, .offset = field.offset};
  }
  with_type(filter.type, [&]<typename Number>(Number /*zero*/) {
    const auto [least, most] = narrowed<Number>(range.at_least, range.at_most);
    std::memcpy(filter.least.data(), &least, sizeof least);
    std::memcpy(filter.most.data(), &most, sizeof most);
  });
  return filter;
}

bool Filter::keeps(const std::byte* value) const {
  return with_type(type, [&]<typename Number>(Number /*zero*/) {
    const auto number = load<Number>(value + offset);
    return number >= load<Number>(least.data()) && number <= load<Number>(most.data());
  });
}

}  // namespace pagepool::hashing
