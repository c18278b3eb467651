// Values with named fields: how they lie, and how an update joins what a key has.
#pragma once

#include <vector>

#include "client/table/header.h"

namespace pagepool::hashing {

/// Throws `invalid`, with the field's name, for fields that a table cannot have.
[[nodiscard]] StoredFields lay_out_fields(std::span<const Field> fields, uint32_t value_size);
[[nodiscard]] std::vector<Field> fields_of(const Header& header);
/// For a message.
[[nodiscard]] std::string describe(std::span<const Field> fields);
/// Throws `invalid` unless the table has the field.
[[nodiscard]] size_t number_of_field(const Header& header, std::string_view name);

/// Calls `use` with a zero of that type.
template <typename Use>
auto with_type(Field::Type type, const Use& use) {
  switch (type) {
    case Field::Type::u8:
      return use(uint8_t{});
    case Field::Type::u16:
      return use(uint16_t{});
    case Field::Type::u32:
      return use(uint32_t{});
    case Field::Type::u64:
      return use(uint64_t{});
    case Field::Type::i8:
      return use(int8_t{});
    case Field::Type::i16:
      return use(int16_t{});
    case Field::Type::i32:
      return use(int32_t{});
    case Field::Type::i64:
      return use(int64_t{});
    case Field::Type::f32:
      return use(float{});
    case Field::Type::f64:
      return use(double{});
  }
  throw Error(Status::invalid, "a field has an unknown type");
}

/// Carries out the rules of a table's fields.
class FieldRules {
 public:
  explicit FieldRules(const Header& header);

  [[nodiscard]] bool empty() const { return steps_.empty(); }
  /// `value` is in a bucket. Only the `chosen` fields of `given` count.
  void update(std::byte* value, const std::byte* given, FieldMask chosen) const {
    const FieldMask had = notes_set_fields_ ? std::to_integer<FieldMask>(value[value_size_]) : kAllFields;
    for (const Step& step : steps_) {
      if ((chosen & step.bit) == 0) continue;
      ((had & step.bit) != 0 ? step.join : step.set)(value + step.offset, given + step.offset, step.count);
    }
    if (notes_set_fields_) value[value_size_] |= std::byte{chosen};
  }

 private:
  using Join = void (*)(std::byte* value, const std::byte* given, size_t count);
  struct Step {
    Join set = nullptr;
    Join join = nullptr;
    uint8_t offset = 0;
    uint8_t count = 0;
    FieldMask bit = 0;
  };

  std::vector<Step> steps_;
  size_t value_size_;
  bool notes_set_fields_;
};

}  // namespace pagepool::hashing
