// The bytes of a Python object that a call sends or fills.
#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace pagepool::python {

enum class Use : uint8_t { kSource, kTarget };

[[nodiscard]] bool is_all_zeros(std::span<const std::byte> bytes);

/// Throws `invalid` for a masked array that hides any element, because its buffer shows them all.
void refuse_masked(pybind11::handle object);

/// Throws `invalid` for a NumPy array whose memory nothing else refers to. It counts references, so the
/// method that the program called must call it directly.
void refuse_temporary(pybind11::handle target);

/// Holds an object's bytes in C order, as NumPy's tobytes() gives them. They are used in place if they lie in
/// that order, and are copied otherwise. It needs the GIL, but its bytes() do not.
class Buffer {
 public:
  /// Throws `invalid` with the cause.
  Buffer(pybind11::handle object, Use use);

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  [[nodiscard]] bool is_copy() const { return !copy_.empty(); }
  /// Whether its items have one of these codes of the struct module, in any byte order.
  [[nodiscard]] bool holds_one_of(std::string_view codes) const;
  /// Throws `invalid` if `count` equal parts would cut across its items or its rows.
  void require_parts(size_t count) const;
  /// Gives a target what has been put in its copy, if it has one.
  void copy_back();

 private:
  struct Release {
    void operator()(Py_buffer* view) const;
  };

  [[nodiscard]] std::span<const Py_ssize_t> shape() const;
  [[nodiscard]] std::string_view format() const { return view_->format != nullptr ? view_->format : "B"; }
  [[nodiscard]] bool repeats_items() const;

  std::unique_ptr<Py_buffer, Release> view_{new Py_buffer{}};
  Use use_;
  std::vector<std::byte> copy_;
  std::span<std::byte> bytes_;
};

}  // namespace pagepool::python
