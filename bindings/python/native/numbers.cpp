#include "numbers.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <string>

#include "buffer.h"
#include "pagepool/pagepool.hpp"

namespace pagepool::python {
namespace {

namespace py = pybind11;

[[noreturn]] void refuse(const std::string& cause) { throw Error(Status::invalid, cause); }

bool is_plain(py::handle values) {
  return PyTuple_CheckExact(values.ptr()) || PyList_CheckExact(values.ptr()) || PyRange_Check(values.ptr());
}

/// Empty if `values` has no buffer.
std::optional<py::buffer_info> array_of(py::handle values) {
  if (PyObject_CheckBuffer(values.ptr()) == 0) return std::nullopt;
  auto view = std::make_unique<Py_buffer>();
  if (PyObject_GetBuffer(values.ptr(), view.get(), PyBUF_RECORDS_RO) == 0)
    return py::buffer_info(view.release());
  PyErr_Clear();
  return std::nullopt;
}

/// Python's or NumPy's.
bool is_boolean(py::handle value) {
  if (PyLong_Check(value.ptr())) return PyBool_Check(value.ptr());
  const auto array = array_of(value);
  return array && array->ndim == 0 && array->format == "?";
}

/// What to read the numbers from. Iterating over a table would give the names of its columns, for example.
py::object sequence_of(const py::object& values) {
  if (PyLong_Check(values.ptr()) || is_plain(values)) return values;
  if (PyAnySet_Check(values.ptr())) refuse("a set has no order: give sorted() of it");
  const bool is_raw_view =
      PyMemoryView_Check(values.ptr()) && PyMemoryView_GET_BUFFER(values.ptr())->itemsize == 1;
  if (PyBytes_Check(values.ptr()) || PyByteArray_Check(values.ptr()) || is_raw_view)
    refuse("bytes do not say how wide their numbers are: give numpy.frombuffer() or list() of them");
  py::object sequence = values;
  if (PyObject_CheckBuffer(values.ptr()) == 0) {
    if (py::hasattr(values, "__array__") || py::hasattr(values, "__array_interface__")) {
      sequence = py::module_::import("numpy").attr("asanyarray")(values);
    } else if (py::hasattr(values, "keys")) {
      refuse("a mapping could mean its keys() or its values(): give one of those");
    }
  }
  refuse_masked(sequence);
  return sequence;
}

/// Copies an array of `Number`, which spares a Python object for each. False if it holds something else, or a
/// number that must be refused.
template <typename Number>
bool copy_array(const py::buffer_info& array, std::string_view codes, Meaning meaning,
                std::vector<uint64_t>& numbers) {
  if (array.itemsize != sizeof(Number) || array.format.size() != 1 || codes.find(array.format) == codes.npos)
    return false;
  numbers.resize(array.size);
  const auto* item = static_cast<const std::byte*>(array.ptr);
  for (uint64_t& number : numbers) {
    Number value{};
    std::memcpy(&value, std::exchange(item, item + array.strides[0]), sizeof value);
    if (std::cmp_less(value, 0) && meaning != Meaning::kAddend) return false;
    number = static_cast<uint64_t>(value);
  }
  return true;
}

std::vector<uint64_t> whole_numbers(const py::object& sequence, Meaning meaning, size_t most) {
  std::vector<uint64_t> numbers;
  if (const auto array = array_of(sequence)) {
    if (array->ndim != 1)
      refuse("an array of numbers must have 1 dimension, not " + std::to_string(array->ndim) +
             ": use ravel()");
    if (copy_array<uint64_t>(*array, "LQ", meaning, numbers) ||
        copy_array<int64_t>(*array, "lq", meaning, numbers) ||
        copy_array<uint32_t>(*array, "IL", meaning, numbers) ||
        copy_array<int32_t>(*array, "il", meaning, numbers) ||
        copy_array<uint16_t>(*array, "H", meaning, numbers))
      return numbers;
  }
  numbers.clear();
  numbers.reserve(std::min(py::len_hint(sequence), most));  // So an absurd range fails at once.
  const py::iterator values = py::iter(sequence);
  while (const auto value = py::reinterpret_steal<py::object>(PyIter_Next(values.ptr()))) {
    numbers.push_back(whole_number(value, meaning));
    if (numbers.size() > most) break;
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  }
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  return numbers;
}

/// Empty unless `sequence` is a mask: an array of booleans, or a list of them as in NumPy's indexing.
std::optional<std::vector<uint64_t>> selected_by(const py::object& sequence, uint64_t region_pages) {
  const auto array = array_of(sequence);
  const bool is_mask = array ? array->ndim == 1 && array->format == "?"
                             : PyList_Check(sequence.ptr()) && py::len(sequence) > 0 &&
                                   std::all_of(sequence.begin(), sequence.end(), is_boolean);
  if (!is_mask) return std::nullopt;
  if (const size_t length = py::len(sequence); length != region_pages) {
    refuse("a mask must have a boolean for each of the region's " + std::to_string(region_pages) +
           " pages, not " + std::to_string(length) + ": give page numbers, as numpy.flatnonzero() does");
  }
  std::vector<uint64_t> pages;
  for (py::ssize_t page = 0; std::cmp_less(page, region_pages); ++page) {
    const bool selected = array ? static_cast<const char*>(array->ptr)[page * array->strides[0]] != 0
                                : bool(py::bool_(sequence[py::int_(page)]));
    if (selected) pages.push_back(page);
  }
  return pages;
}

}  // namespace

uint64_t whole_number(py::handle value, Meaning meaning) {
  if (!PyLong_Check(value.ptr())) refuse_masked(value);
  if (is_boolean(value)) {
    if (meaning != Meaning::kPlace) return PyObject_IsTrue(value.ptr());
    refuse("a boolean is not a page number, an offset or a version");
  }
  const auto index = py::reinterpret_steal<py::object>(PyNumber_Index(value.ptr()));
  const auto convert =
      meaning == Meaning::kAddend ? PyLong_AsUnsignedLongLongMask : PyLong_AsUnsignedLongLong;
  const uint64_t number = index ? convert(index.ptr()) : 0;
  if (PyErr_Occurred() == nullptr) return number;
  PyErr_Clear();
  const char* rule = meaning == Meaning::kAddend
                         ? "addends are whole numbers"
                         : "pages, versions, offsets and words are whole numbers from 0";
  refuse(rule + (", not " + std::string(py::repr(value))));
}

std::vector<uint64_t> page_numbers(const py::object& values, uint64_t region_pages) {
  const py::object sequence = sequence_of(values);
  if (!py::isinstance<py::iterable>(sequence))
    refuse("a batch takes a sequence of pages, not " + std::string(py::repr(values)));
  if (auto selected = selected_by(sequence, region_pages)) return *std::move(selected);
  return whole_numbers(sequence, Meaning::kPlace, SIZE_MAX);
}

std::vector<uint64_t> one_or_each(const py::object& values, size_t count, Meaning meaning) {
  const py::object sequence = sequence_of(values);
  if (py::isinstance<py::iterable>(sequence)) return whole_numbers(sequence, meaning, count);
  std::vector<uint64_t> same(count, whole_number(sequence, meaning));
  return same;
}

}  // namespace pagepool::python
