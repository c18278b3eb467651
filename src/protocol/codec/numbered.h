// Plain structs in the wire format of Protocol Buffers. A field's number is its place in its struct, from 1.
//
//   a scalar       a varint. A double is its bits
//   a string       bytes
//   a struct       a nested message
//   a variant      a nested message with one field, numbered by the alternative's place
//   a collection   a repeated field, packed if its items are scalars
//
// A field that has its default is left out, so a new field changes no bytes until something sets it.
#pragma once

#include <bit>
#include <boost/pfr/core.hpp>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <string>

#include "base/bytes.h"
#include "protocol/codec/shapes.h"

namespace pagepool::codec::numbered {

/// Two bytes of input can stand for a large struct, so the size of the input is too weak a bound.
inline constexpr size_t kMostItemBytes = size_t{512} << 20U;

enum class UnknownFields : uint8_t { kSkip, kRefuse };

template <Scalar T>
[[nodiscard]] constexpr uint64_t to_varint(T value) {
  if constexpr (std::is_floating_point_v<T>) {
    return std::bit_cast<uint64_t>(value);
  } else if constexpr (requires { value.time_since_epoch(); }) {
    return to_varint(value.time_since_epoch());
  } else if constexpr (requires { value.count(); }) {
    return to_varint(value.count());
  } else {
    return static_cast<uint64_t>(value);
  }
}

/// Drops the bits that do not fit.
template <Scalar T>
[[nodiscard]] constexpr T from_varint(uint64_t bits) {
  if constexpr (std::is_floating_point_v<T>) {
    return std::bit_cast<T>(bits);
  } else if constexpr (requires { typename T::clock; }) {
    return T{from_varint<typename T::duration>(bits)};
  } else if constexpr (requires { typename T::rep; }) {
    return T{from_varint<typename T::rep>(bits)};
  } else {
    return static_cast<T>(bits);
  }
}

/// Appends messages to a string.
class Writer {
 public:
  explicit Writer(std::string& out) : out_(out), pbf_(out) {}

  /// Writes the fields of `value` that differ from those of `blank`.
  template <typename T>
  void message(const T& value, const T& blank) {
    if constexpr (Choice<T>) {
      std::visit([&](const auto& held) { this->item(value.index() + 1, held); }, value);
    } else {
      fields(value, blank, std::make_index_sequence<boost::pfr::tuple_size_v<T>>{});
    }
  }

 private:
  template <typename T, size_t... Place>
  void fields([[maybe_unused]] const T& value, [[maybe_unused]] const T& blank,
              std::index_sequence<Place...> /*all*/) {
    (field(Place + 1, boost::pfr::get<Place>(value), boost::pfr::get<Place>(blank)), ...);
  }

  template <typename T>
  void field(uint32_t number, const T& value, const T& blank) {
    if constexpr (Scalar<T> || std::is_same_v<T, std::string>) {
      if (value != blank) item(number, value);
    } else if constexpr (Collection<T>) {
      items(number, value);
    } else {
      nested(number, value, blank);
    }
  }

  template <typename T>
  void items(uint32_t number, const T& all) {
    if constexpr (Scalar<typename T::value_type>) {
      protozero::packed_field_uint64 packed(pbf_, number);
      for (const auto& each : all) packed.add_element(to_varint(each));
    } else {
      for (const auto& each : all) item(number, each);
    }
  }

  /// Writes `value` even if it is all defaults.
  template <typename T>
  void item(uint32_t number, const T& value) {
    if constexpr (Scalar<T>) {
      pbf_.add_uint64(number, to_varint(value));
    } else if constexpr (std::is_same_v<T, std::string>) {
      pbf_.add_string(number, value);
    } else {
      const size_t before = out_.size();
      nested(number, value, T{});
      if (out_.size() == before) pbf_.add_message(number, "", 0);
    }
  }

  /// protozero takes back a nested message that turns out empty.
  template <typename T>
  void nested(uint32_t number, const T& value, const T& blank) {
    Writer(*this, number).message(value, blank);
  }

  Writer(Writer& parent, uint32_t number) : out_(parent.out_), pbf_(parent.pbf_, number) {}

  std::string& out_;
  protozero::pbf_writer pbf_;
};

/// Reads one message. Each call returns false if the input does not fit the type, and protozero throws if it
/// is not in the wire format at all.
class Reader {
 public:
  explicit Reader(UnknownFields unknown) : unknown_(unknown) {}

  template <typename T>
  [[nodiscard]] bool message(protozero::pbf_reader in, T& value) {
    if constexpr (Choice<T>) {
      // An unknown alternative is never skipped, since the first would then be taken in its place.
      return in.next() && choice(in, value, std::make_index_sequence<std::variant_size_v<T>>{}) && !in.next();
    } else {
      bool good = true;
      while (good && in.next()) {
        const uint32_t wanted = in.tag();
        uint32_t number = 0;
        boost::pfr::for_each_field(value, [&](auto& each) {
          if (++number == wanted) good = this->field(in, each);
        });
        if (wanted <= number) continue;
        good = unknown_ == UnknownFields::kSkip;
        in.skip();
      }
      return good;
    }
  }

 private:
  template <typename T, size_t... Place>
  bool choice(protozero::pbf_reader& in, T& value, std::index_sequence<Place...> /*all*/) {
    const uint32_t wanted = in.tag();
    return ((wanted == Place + 1 && field(in, value.template emplace<Place>())) || ...);
  }

  template <typename T>
  bool field(protozero::pbf_reader& in, T& value) {
    if constexpr (std::is_same_v<T, Unused>) {
      in.skip();
      return true;
    } else if constexpr (Scalar<T>) {
      return in.wire_type() == protozero::pbf_wire_type::varint && scalar(in.get_uint64(), value);
    } else {
      return in.wire_type() == protozero::pbf_wire_type::length_delimited && delimited(in, value);
    }
  }

  template <typename T>
  bool delimited(protozero::pbf_reader& in, T& value) {
    if constexpr (std::is_same_v<T, std::string>) {
      value = in.get_string();
      return true;
    } else if constexpr (!Collection<T>) {
      return message(in.get_message(), value);
    } else if constexpr (Scalar<typename T::value_type>) {
      for (const uint64_t bits : in.get_packed_uint64()) {
        typename T::value_type item{};
        if (!scalar(bits, item) || !add(value, item)) return false;
      }
      return true;
    } else {
      typename T::value_type item{};
      return delimited(in, item) && add(value, std::move(item));
    }
  }

  template <typename T>
  static bool scalar(uint64_t bits, T& value) {
    value = from_varint<T>(bits);
    return to_varint(value) == bits;
  }

  template <typename T>
  bool add(T& all, typename T::value_type item) {
    item_bytes_ += sizeof item;
    if (item_bytes_ > kMostItemBytes) return false;
    all.insert(all.end(), std::move(item));
    return true;
  }

  UnknownFields unknown_;
  size_t item_bytes_ = 0;
};

/// Two encodings of one type may be joined: the collections of the result have the items of both.
template <typename T>
[[nodiscard]] std::string encode(const T& value) {
  std::string out;
  Writer(out).message(value, T{});
  return out;
}

/// An enum may come out with any value of its underlying type.
template <typename T>
[[nodiscard]] std::optional<T> decode(Bytes in, UnknownFields unknown) {
  try {
    T value{};
    if (Reader(unknown).message({reinterpret_cast<const char*>(in.data()), in.size()}, value)) return value;
    return std::nullopt;
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
}

}  // namespace pagepool::codec::numbered
