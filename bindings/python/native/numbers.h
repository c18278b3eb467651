// Turns Python's lists, ranges and arrays of whole numbers into ours.
#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>
#include <vector>

namespace pagepool::python {

/// What becomes of a number that is negative or needs more than 64 bits.
enum class Overflow : uint8_t { kRefuse, kWrap };

/// pybind11's own conversion would take 1.5 in a NumPy array for page 1. Throws `invalid`.
uint64_t whole_number(pybind11::handle value, Overflow overflow = Overflow::kRefuse);
std::vector<uint64_t> whole_numbers(const pybind11::object& values, Overflow overflow = Overflow::kRefuse);
/// As whole_numbers(), but one number by itself stands for `count` of the same.
std::vector<uint64_t> one_or_each(const pybind11::object& values, size_t count,
                                  Overflow overflow = Overflow::kRefuse);

}  // namespace pagepool::python
