#include "buffer.h"

#include <algorithm>
#include <string>

#include "pagepool/pagepool.hpp"
#include "records.h"

namespace pagepool::python {
namespace {

namespace py = pybind11;

/// Filling such a buffer would forge pointers. In a struct format, names of fields stand between colons.
bool holds_objects(std::string_view format) {
  bool in_name = false;
  for (const char code : format) {
    if (code == ':') in_name = !in_name;
    if (code == 'O' && !in_name) return true;
  }
  return false;
}

/// NumPy lends no buffer of dates or durations, but does of the same items as raw bytes. None for anything
/// else.
py::object raw_view_of(py::handle object) {
  if (!py::hasattr(object, "__array_interface__") || !py::hasattr(object, "view")) return py::none();
  const py::object type = object.attr("dtype");
  if (py::bool_(type.attr("hasobject"))) return py::none();
  return py::module_::import("numpy").attr("asarray")(object).attr("view")(
      "V" + std::string(py::str(type.attr("itemsize"))));
}

/// The last is what a memoryview shares with its slices and casts.
bool is_plain_wrapper(py::handle object) {
  const std::string_view type = Py_TYPE(object.ptr())->tp_name;
  return type == "memoryview" || type == "pickle.PickleBuffer" || type == "managedbuffer";
}

/// The object whose memory a view or a wrapper shows, if nothing else refers to that. Otherwise none.
py::handle sole_base_of(py::handle view) {
  py::object base;
  if (py::hasattr(view, "__array_interface__")) {
    base = py::getattr(view, "base", py::none());
  } else if (is_plain_wrapper(view)) {
    const py::list held = py::module_::import("gc").attr("get_referents")(view);
    if (held.size() == 1) base = held[0];
  }
  // The other reference is the view's, which keeps it.
  return base && Py_REFCNT(base.ptr()) == 2 ? py::handle(base.ptr()) : py::handle();
}

/// From 3.14 on, a local variable is passed with no reference of its own.
constexpr bool kLendsLocals = PY_VERSION_HEX >= 0x030e0000;

/// Whether the function that called the running method has a name for it.
bool is_local_of_caller(py::handle object) {
  const py::object caller = py::module_::import("sys").attr("_getframe")().attr("f_back");
  if (caller.is_none()) return false;
  const py::list values(caller.attr("f_locals").attr("values")());
  return std::any_of(values.begin(), values.end(), [&](py::handle value) { return value.is(object); });
}

/// A new one is no mistake: it serves a read of the version alone.
bool is_copy_by_slicing(py::handle object) {
  const std::string_view type = Py_TYPE(object.ptr())->tp_name;
  if (type != "bytearray" && type != "array.array") return false;
  const py::object method = py::module_::import("sys").attr("_getframe")();
  return py::bool_(py::module_::import("pagepool._slices").attr("was_given_a_slice")(method));
}

bool owns_its_data(py::handle object) {
  return py::hasattr(object, "__array_interface__") && py::hasattr(object, "flags") &&
         py::bool_(object.attr("flags").attr("owndata"));
}

}  // namespace

bool is_all_zeros(std::span<const std::byte> bytes) {
  return std::ranges::all_of(bytes, [](std::byte each) { return each == std::byte{}; });
}

void refuse_masked(py::handle object) {
  // Not `mask`, which in a record array may be a field.
  const py::object mask = py::getattr(object, "_mask", py::none());
  if (mask.is_none() || !py::hasattr(mask, "tobytes")) return;
  const std::string hidden = py::bytes(mask.attr("tobytes")());
  if (is_all_zeros(std::as_bytes(std::span(hidden)))) return;
  throw Error(Status::invalid,
              "the array has masked elements: leave them out with compressed(), give them a value with "
              "filled(), or pass its data");
}

void refuse_temporary(py::handle target) {
  // The method's parameter, the tuple of arguments, and the method's stack.
  constexpr Py_ssize_t kOurs = kLendsLocals ? 2 : 3;
  if (Py_REFCNT(target.ptr()) > kOurs) return;
  if (is_copy_by_slicing(target)) {
    throw Error(Status::invalid,
                "a slice of a bytearray or an array.array is a temporary copy, so nobody would see the "
                "result: fill memoryview(buffer)[a:b]");
  }
  for (py::handle link = target; link; link = sole_base_of(link)) {
    if (!owns_its_data(link)) continue;
    if (kLendsLocals && is_local_of_caller(target)) return;
    if (Buffer(target, Use::kTarget).bytes().empty()) return;  // It first refuses any graver mistake.
    throw Error(Status::invalid,
                "the array to fill is a temporary one, so nobody would see the result. NumPy makes a copy "
                "for out[mask] and out[[0, 2]]: fill a slice, or an array that has a name");
  }
}

Buffer::Buffer(py::handle object, Use use) : use_(use) {
  const int flags = use == Use::kTarget ? PyBUF_RECORDS : PyBUF_RECORDS_RO;
  if (PyObject_GetBuffer(object.ptr(), view_.get(), flags) != 0) {
    const std::string cause = py::str(py::error_already_set().value());
    const py::object raw = raw_view_of(object);
    if (raw.is_none() || PyObject_GetBuffer(raw.ptr(), view_.get(), flags) != 0) {
      PyErr_Clear();
      throw Error(Status::invalid, "cannot use this buffer: " + cause);
    }
  } else if (view_->obj != nullptr) {
    object = view_->obj;  // A PickleBuffer lends that of another object.
  }
  if (holds_objects(format())) throw Error(Status::invalid, "the buffer holds Python objects, not data");
  if (format().find_first_of("Tx") != std::string_view::npos) refuse_hidden_fields(object);
  refuse_masked(object);
  bytes_ = {static_cast<std::byte*>(view_->buf), static_cast<size_t>(view_->len)};
  if (bytes_.empty() || PyBuffer_IsContiguous(view_.get(), 'C') != 0) return;

  if (use == Use::kTarget && repeats_items())
    throw Error(Status::invalid, "cannot fill a broadcast view, whose elements share their memory");
  copy_.resize(bytes_.size());
  bytes_ = copy_;
  if (PyBuffer_ToContiguous(copy_.data(), view_.get(), view_->len, 'C') != 0) throw py::error_already_set();
}

bool Buffer::holds_one_of(std::string_view codes) const {
  const std::string_view code =
      format().substr(std::min(format().find_first_not_of("@=<>!"), format().size()));
  return code.size() == 1 && codes.find(code) != std::string_view::npos;
}

void Buffer::require_parts(size_t count) const {
  // Several rows for each part could be a transposed array, whose parts are meant to be its columns.
  const bool may_be_transposed = is_copy() && shape().size() > 1;
  if (count <= 1 || (!may_be_transposed && !shape().empty() && shape().front() % count == 0)) return;
  size_t rows = 1;
  std::string text;
  for (const Py_ssize_t extent : shape()) {
    if ((rows *= extent) == count) return;
    text += (text.empty() ? "" : ", ") + std::to_string(extent);
  }
  throw Error(Status::invalid, "the buffer must have a row or an item for each of the " +
                                   std::to_string(count) + " pages, but its shape is (" + text + ")");
}

void Buffer::copy_back() {
  if (use_ != Use::kTarget || !is_copy()) return;
  if (PyBuffer_FromContiguous(view_.get(), copy_.data(), view_->len, 'C') != 0) throw py::error_already_set();
}

void Buffer::Release::operator()(Py_buffer* view) const {
  PyBuffer_Release(view);
  delete view;
}

std::span<const Py_ssize_t> Buffer::shape() const { return {view_->shape, static_cast<size_t>(view_->ndim)}; }

bool Buffer::repeats_items() const {
  for (int axis = 0; axis < view_->ndim; ++axis) {
    if (view_->strides[axis] == 0 && view_->shape[axis] > 1) return true;
  }
  return false;
}

}  // namespace pagepool::python
