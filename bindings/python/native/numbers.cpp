#include "numbers.h"

#include <cstring>
#include <string>

#include "pagepool/pagepool.hpp"

namespace pagepool::python {
namespace {

namespace py = pybind11;

/// Copies an array of `Number`, which spares a Python object for each. False if it holds something else, or a
/// number that must be refused.
template <typename Number>
bool copy_array(const py::buffer_info& array, std::string_view codes, Overflow overflow,
                std::vector<uint64_t>& numbers) {
  if (array.itemsize != sizeof(Number) || array.format.size() != 1 || codes.find(array.format) == codes.npos)
    return false;
  numbers.resize(array.size);
  const auto* item = static_cast<const std::byte*>(array.ptr);
  for (uint64_t& number : numbers) {
    Number value{};
    std::memcpy(&value, std::exchange(item, item + array.strides[0]), sizeof value);
    if (std::cmp_less(value, 0) && overflow == Overflow::kRefuse) return false;
    number = static_cast<uint64_t>(value);
  }
  return true;
}

bool copy_array(const py::object& values, Overflow overflow, std::vector<uint64_t>& numbers) {
  auto view = std::make_unique<Py_buffer>();
  if (PyObject_GetBuffer(values.ptr(), view.get(), PyBUF_STRIDES | PyBUF_FORMAT) != 0) {
    PyErr_Clear();
    return false;
  }
  const py::buffer_info array(view.release());
  return array.ndim == 1 && (copy_array<uint64_t>(array, "LQ", overflow, numbers) ||
                             copy_array<int64_t>(array, "lq", overflow, numbers) ||
                             copy_array<uint32_t>(array, "IL", overflow, numbers) ||
                             copy_array<int32_t>(array, "il", overflow, numbers) ||
                             copy_array<uint16_t>(array, "H", overflow, numbers));
}

}  // namespace

uint64_t whole_number(py::handle value, Overflow overflow) {
  const auto index = py::reinterpret_steal<py::object>(PyNumber_Index(value.ptr()));
  const auto convert =
      overflow == Overflow::kWrap ? PyLong_AsUnsignedLongLongMask : PyLong_AsUnsignedLongLong;
  const uint64_t number = index ? convert(index.ptr()) : 0;
  if (PyErr_Occurred() == nullptr) return number;
  PyErr_Clear();
  const char* rule = overflow == Overflow::kWrap
                         ? "addends are whole numbers"
                         : "pages, versions, offsets and words are whole numbers from 0";
  throw Error(Status::invalid, rule + (", not " + std::string(py::repr(value))));
}

std::vector<uint64_t> whole_numbers(const py::object& values, Overflow overflow) {
  std::vector<uint64_t> numbers;
  if (PyObject_CheckBuffer(values.ptr()) != 0 && copy_array(values, overflow, numbers)) return numbers;
  numbers.clear();
  for (const py::handle value : values) numbers.push_back(whole_number(value, overflow));
  return numbers;
}

std::vector<uint64_t> one_or_each(const py::object& values, size_t count, Overflow overflow) {
  if (py::isinstance<py::iterable>(values)) return whole_numbers(values, overflow);
  std::vector<uint64_t> same(count, whole_number(values, overflow));
  return same;
}

}  // namespace pagepool::python
