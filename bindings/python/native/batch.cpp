#include "batch.h"

#include <algorithm>
#include <string>
#include <utility>

#include "without_gil.h"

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

/// Only the last of two writes to a page would show, so in an array of pages a repeat is likely a mistake.
void refuse_repeats(std::vector<uint64_t> pages) {
  std::ranges::sort(pages);
  if (const auto repeat = std::ranges::adjacent_find(pages); repeat != pages.end()) {
    throw Error(Status::invalid, "the batch writes page " + std::to_string(*repeat) + " twice");
  }
}

}  // namespace

Batch::Batch(const Request& model, const std::vector<uint64_t>& pages, const std::vector<uint64_t>& operands,
             const py::object& buffer)
    : requests_(pages.size(), model) {
  const bool adds = model.operation == Operation::fetch_add;
  const bool reads = model.operation == Operation::read;
  if ((adds || model.operation == Operation::write_if) && operands.size() != pages.size()) {
    throw Error(Status::invalid, "give one expected version for each page");
  }
  if (!reads) refuse_repeats(pages);
  const std::span<std::byte> bytes = adds ? std::span<std::byte>() : borrow(buffer, reads, pages.size());
  for (size_t i = 0; i < pages.size(); ++i) {
    Request& request = requests_[i];
    request.page = pages[i];
    if (i < operands.size()) request.operand = operands[i];
    if (reads) {
      request.into = &bytes[i * kPageSize];
    } else if (!adds) {
      request.from = &bytes[i * kPageSize];
    }
  }
}

bool Batch::run(Client& client) {
  if (std::exchange(running_, true)) throw Error(Status::invalid, "another thread is running this call");
  {
    const WithoutGil released;
    client.run_unfinished(requests_);
  }
  running_ = false;
  if (std::ranges::all_of(requests_, &Request::ok)) return true;
  if (view_ && requests_.front().operation != Operation::read) keep_unfinished_writes();
  return false;
}

void Batch::Release::operator()(Py_buffer* view) const {
  PyBuffer_Release(view);
  delete view;
}

std::span<std::byte> Batch::borrow(const py::object& buffer, bool writable, size_t pages) {
  view_.reset(new Py_buffer{});
  const int flags = PyBUF_C_CONTIGUOUS | PyBUF_FORMAT | (writable ? PyBUF_WRITABLE : 0);
  if (PyObject_GetBuffer(buffer.ptr(), view_.get(), flags) != 0) {
    throw Error(Status::invalid,
                "cannot use this buffer: " + std::string(py::str(py::error_already_set().value())));
  }
  if (view_->format != nullptr && holds_objects(view_->format)) {
    throw Error(Status::invalid, "the buffer holds Python objects, not data");
  }
  const auto size = static_cast<size_t>(view_->len);
  if (size != pages * kPageSize) {
    throw Error(Status::invalid, "the buffer has " + std::to_string(size) + " bytes and must have " +
                                     std::to_string(pages * kPageSize));
  }
  return {static_cast<std::byte*>(view_->buf), size};
}

/// The program may reuse its buffer once it has the exception, and a retry must send the same bytes.
void Batch::keep_unfinished_writes() {
  kept_.resize(kPageSize * (requests_.size() - std::ranges::count_if(requests_, &Request::finished)));
  std::byte* next = kept_.data();
  for (Request& request : requests_) {
    const std::byte* from = std::exchange(request.from, request.finished() ? nullptr : next);
    if (!request.finished()) next = std::copy_n(from, kPageSize, next);
  }
  view_.reset();
}

}  // namespace pagepool::python
