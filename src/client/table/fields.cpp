#include "client/table/fields.h"

#include <fmt/format.h>

#include <cmath>
#include <cstring>

#include "client/table/bucket.h"
#include "runtime/require.h"

namespace pagepool::hashing {
namespace {

using Rule = Field::Rule;

template <Rule kRule, typename Number>
Number joined(Number held, Number given) {
  constexpr bool kIsInteger = std::is_integral_v<Number>;
  if constexpr (kRule == Rule::add) {
    return saturated_sum(held, given);
  } else if constexpr (kRule == Rule::min) {
    return kIsInteger ? std::min(held, given) : static_cast<Number>(std::fmin(held, given));
  } else if constexpr (kRule == Rule::max) {
    return kIsInteger ? std::max(held, given) : static_cast<Number>(std::fmax(held, given));
  } else if constexpr (kRule == Rule::bit_or && kIsInteger) {
    return static_cast<Number>(held | given);
  } else {
    return kRule == Rule::first ? held : given;
  }
}

template <Rule kRule, typename Number>
void join_each(std::byte* value, const std::byte* given, size_t count) {
  for (size_t at = 0; at < count * sizeof(Number); at += sizeof(Number)) {
    const Number result = joined<kRule>(load<Number>(value + at), load<Number>(given + at));
    std::memcpy(value + at, &result, sizeof result);
  }
}

auto join_for(Field::Type type, Rule rule) {
  return with_type(type, [rule]<typename Number>(Number /*zero*/) {
    return std::array{&join_each<Rule::add, Number>,   &join_each<Rule::min, Number>,
                      &join_each<Rule::max, Number>,   &join_each<Rule::bit_or, Number>,
                      &join_each<Rule::first, Number>, &join_each<Rule::last, Number>}
        .at(static_cast<size_t>(rule));
  });
}

void require_sound(const Field& field) {
  constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_";
  const auto demand = [&](bool is_met, std::string_view rule) {
    require(is_met, fmt::format("the field \"{:.64}\" {}", field.name, rule));
  };
  demand(!field.name.empty() && field.name.size() < sizeof(StoredField::name) &&
             field.name.find_first_not_of(kLetters) == std::string::npos,
         "needs a name of 1 to 31 letters, digits and underscores");
  demand(field.type <= Field::Type::f64, "has an unknown type");
  demand(field.rule <= Rule::last, "has an unknown rule");
  demand(field.rule != Rule::bit_or || field.type < Field::Type::f32, "is a float, which has no rule `or`");
  demand(field.count >= 1 && field.count <= kLongestItem, "must have 1 to 32 elements");
}

}  // namespace

StoredFields lay_out_fields(std::span<const Field> fields, uint32_t value_size) {
  StoredFields stored{};
  require(!fields.empty() && fields.size() <= stored.size(), "a value has 1 to 8 fields");
  size_t end = 0;
  size_t widest = 1;
  const auto align = [&](size_t size) { end = (end + size - 1) / size * size; };
  for (auto next = stored.begin(); const Field& field : fields) {
    require_sound(field);
    require(std::ranges::count(fields, field.name, &Field::name) == 1,
            fmt::format("two fields are called \"{}\"", field.name));
    const size_t size = with_type(field.type, [](auto zero) { return sizeof zero; });
    widest = std::max(widest, size);
    align(size);
    *next = {{}, field.type, field.rule, static_cast<uint8_t>(end), static_cast<uint8_t>(field.count)};
    std::ranges::copy(field.name, next++->name.begin());
    end += size * field.count;
    require(end <= kLongestItem,
            fmt::format("the field \"{}\" ends at byte {}, and a value has at most 32", field.name, end));
  }
  align(widest);
  require(end == value_size,
          fmt::format("a struct of these fields has {} bytes, but value_size is {}", end, value_size));
  return stored;
}

std::vector<Field> fields_of(const Header& header) {
  std::vector<Field> fields;
  for (const StoredField& field : header.fields())
    fields.push_back({field.name.data(), field.type, field.rule, field.count});
  return fields;
}

std::string describe(std::span<const Field> fields) {
  constexpr std::array kTypes{"u8", "u16", "u32", "u64", "i8", "i16", "i32", "i64", "f32", "f64"};
  constexpr std::array kRules{"add", "min", "max", "or", "first", "last"};
  std::vector<std::string> each;
  for (const Field& field : fields) {
    each.push_back(fmt::format("{} ({}{}, {})", field.name, kTypes.at(static_cast<size_t>(field.type)),
                               field.count > 1 ? fmt::format("[{}]", field.count) : "",
                               kRules.at(static_cast<size_t>(field.rule))));
  }
  return each.empty() ? "no fields" : fmt::format("the fields {}", fmt::join(each, ", "));
}

size_t number_of_field(const Header& header, std::string_view name) {
  for (size_t number = 0; number < header.fields().size(); ++number) {
    if (header.fields()[number].name.data() == name) return number;
  }
  throw Error(Status::invalid,
              fmt::format("the table has no field \"{:.64}\": it has {}", name, describe(fields_of(header))));
}

FieldRules::FieldRules(const Header& header)
    : value_size_(header.value_size), notes_set_fields_(header.shape().notes_set_fields) {
  for (const StoredField& field : header.fields()) {
    steps_.push_back({join_for(field.type, Rule::last), join_for(field.type, field.rule), field.offset,
                      field.count, static_cast<FieldMask>(1U << steps_.size())});
  }
}

}  // namespace pagepool::hashing
