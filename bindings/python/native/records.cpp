#include "records.h"

#include <algorithm>
#include <vector>

#include "pagepool/pagepool.hpp"

namespace pagepool::python {
namespace {

namespace py = pybind11;

struct RecordField {
  size_t offset = 0;
  py::object type;
};

size_t item_size(py::handle type) { return type.attr("itemsize").cast<size_t>(); }

/// In the order of their offsets. A dtype that is no record has none, and an array of records has theirs.
std::vector<RecordField> fields_of(py::handle type) {
  const py::object record = type.attr("base");
  std::vector<RecordField> fields;
  if (record.attr("names").is_none()) return fields;
  for (const py::handle name : record.attr("names")) {
    const py::tuple field = record.attr("fields")[name];
    fields.push_back({field[1].cast<size_t>(), field[0]});
  }
  std::ranges::sort(fields, {}, &RecordField::offset);
  return fields;
}

/// Whether `record` is `whole`, or a record within it.
bool has_record(py::handle whole, py::handle record) {  // NOLINT(misc-no-recursion): as deep as the dtype
  bool has_it = record.equal(py::object(whole.attr("base")));
  for (const RecordField& field : fields_of(whole)) has_it = has_it || has_record(field.type, record);
  return has_it;
}

/// `whole` is the dtype of the array that owns the memory.
bool hides_fields(py::handle type, py::handle whole) {  // NOLINT(misc-no-recursion): as deep as the dtype
  const py::object record = type.attr("base");
  if (record.attr("names").is_none()) return false;
  const auto is_hiding = [&](size_t from, size_t to, size_t alignment) {
    if (to <= from) return false;
    // A small field that was left out of an aligned record leaves just such a gap as alignment does.
    return !py::bool_(record.attr("isalignedstruct")) || to - from >= alignment || !has_record(whole, record);
  };
  size_t end = 0;
  size_t strictest = 1;
  for (const RecordField& field : fields_of(record)) {
    const auto alignment = field.type.attr("alignment").cast<size_t>();
    if (is_hiding(end, field.offset, alignment) || hides_fields(field.type, whole)) return true;
    end = std::max(end, field.offset + item_size(field.type));
    strictest = std::max(strictest, alignment);
  }
  return is_hiding(end, item_size(record), strictest);
}

}  // namespace

void refuse_hidden_fields(py::handle object) {
  py::object array =
      PyMemoryView_Check(object.ptr()) ? object.attr("obj") : py::reinterpret_borrow<py::object>(object);
  if (!py::hasattr(array, "__array_interface__") || !py::hasattr(array, "dtype")) return;
  const py::object type = array.attr("dtype");
  py::object whole = type;
  // as_strided() puts an object with no dtype between a view and its owner.
  for (; !array.is_none(); array = py::getattr(array, "base", py::none()))
    whole = py::getattr(array, "dtype", whole);
  if (!hides_fields(type, whole)) return;
  throw Error(
      Status::invalid,
      "the array's records have gaps that may be other fields, which would be sent or overwritten too: "
      "pass whole records that were made with their own dtype, or a copy from "
      "numpy.lib.recfunctions.repack_fields");
}

}  // namespace pagepool::python
