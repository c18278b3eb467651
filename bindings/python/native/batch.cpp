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

bool is_whole_page(Operation operation) { return operation <= Operation::write_if; }

bool sends_buffer(Operation operation) {
  return operation == Operation::write || operation == Operation::write_if ||
         operation == Operation::write_range;
}

bool uses_buffer(Operation operation) {
  return sends_buffer(operation) || operation == Operation::read || operation == Operation::read_range;
}

void require_size(size_t size, size_t wanted) {
  if (size == wanted) return;
  throw Error(Status::invalid,
              "the buffer has " + std::to_string(size) + " bytes and must have " + std::to_string(wanted));
}

}  // namespace

Batch::Batch(const Request& model, const Columns& columns, const py::object& buffer)
    : operation_(model.operation) {
  const auto& [pages, offsets, operands] = columns;
  const bool on_words = !uses_buffer(operation_) && operation_ != Operation::compare_swap;
  const bool has_operands = on_words || operation_ == Operation::write_if;
  if (has_operands && operands.size() != pages.size())
    throw Error(Status::invalid,
                on_words ? "give one value for each page" : "give one expected version for each page");
  if (offsets.size() != pages.size()) throw Error(Status::invalid, "give one offset for each page");
  if (is_whole_page(operation_) && sends_buffer(operation_)) refuse_repeats(pages);

  requests_.reserve(pages.size());
  for (size_t i = 0; i < pages.size(); ++i) {
    Request& request = requests_.emplace_back(model);
    request.page = pages[i];
    request.offset = static_cast<uint32_t>(std::min<uint64_t>(offsets[i], kPageSize));
    if (has_operands) request.operand = operands[i];
  }
  if (uses_buffer(operation_)) use_buffer(buffer);
  if (operation_ == Operation::compare_swap) use_swaps(buffer);
}

uint32_t Batch::length_of_each(size_t size) const {
  const size_t length = is_whole_page(operation_) ? kPageSize : size / std::max<size_t>(requests_.size(), 1);
  if (is_whole_page(operation_) || requests_.empty()) require_size(size, length * requests_.size());
  if (length * requests_.size() != size || length > kPageSize) {
    throw Error(Status::invalid, "the buffer's " + std::to_string(size) + " bytes do not make " +
                                     std::to_string(requests_.size()) + " equal parts of at most a page");
  }
  return static_cast<uint32_t>(length);
}

void Batch::use_buffer(const py::object& buffer) {
  const std::span<std::byte> bytes = borrow(buffer, !sends_buffer(operation_));
  const uint32_t length = length_of_each(bytes.size());
  for (std::byte* next = bytes.data(); Request & request : requests_) {
    request.length = length;
    if (sends_buffer(operation_)) {
      request.from = next;
    } else {
      request.into = next;
    }
    next += length;
  }
}

// The library takes each swap's two values side by side, so they are copied.
void Batch::use_swaps(const py::tuple& buffers) {
  const size_t size = borrow(buffers[0], false).size();
  const size_t length = length_of_each(size);
  if (length != 8 && length != 16 && !requests_.empty())
    throw Error(Status::invalid, "a swap takes 8 or 16 bytes, not " + std::to_string(length));
  const auto borrow_column = [&](size_t column) {
    const std::span<std::byte> bytes = borrow(buffers[column], column == 2);
    require_size(bytes.size(), size);
    return bytes.data();
  };
  kept_.resize(3 * size);
  for (const size_t column : {0, 1}) {
    const std::byte* values = borrow_column(column);
    for (size_t i = 0; i < requests_.size(); ++i)
      std::copy_n(values + i * length, length, &kept_[(2 * i + column) * length]);
  }
  view_.reset();
  std::byte* found = buffers[2].is_none() ? kept_.data() + 2 * size : borrow_column(2);
  for (size_t i = 0; i < requests_.size(); ++i) {
    requests_[i].length = static_cast<uint32_t>(length);
    requests_[i].from = &kept_[2 * i * length];
    requests_[i].into = found + i * length;
  }
}

bool Batch::run(Client& client) {
  if (std::exchange(running_, true)) throw Error(Status::invalid, "another thread is running this call");
  bool all_ok = false;
  {
    const WithoutGil released;
    all_ok = client.run_unfinished(requests_);
  }
  running_ = false;
  if (all_ok || (operation_ == Operation::compare_swap && std::ranges::all_of(requests_, &Request::finished)))
    return true;
  if (view_ && sends_buffer(operation_)) keep_unfinished_writes();
  return false;
}

void Batch::Release::operator()(Py_buffer* view) const {
  PyBuffer_Release(view);
  delete view;
}

std::span<std::byte> Batch::borrow(const py::handle& buffer, bool writable) {
  view_.reset(new Py_buffer{});
  const int flags = PyBUF_C_CONTIGUOUS | PyBUF_FORMAT | (writable ? PyBUF_WRITABLE : 0);
  if (PyObject_GetBuffer(buffer.ptr(), view_.get(), flags) != 0) {
    throw Error(Status::invalid,
                "cannot use this buffer: " + std::string(py::str(py::error_already_set().value())));
  }
  if (view_->format != nullptr && holds_objects(view_->format)) {
    throw Error(Status::invalid, "the buffer holds Python objects, not data");
  }
  return {static_cast<std::byte*>(view_->buf), static_cast<size_t>(view_->len)};
}

/// The program may reuse its buffer once it has the exception, and a retry must send the same bytes.
void Batch::keep_unfinished_writes() {
  const size_t length = requests_.front().length;
  kept_.resize(length * (requests_.size() - std::ranges::count_if(requests_, &Request::finished)));
  std::byte* next = kept_.data();
  for (Request& request : requests_) {
    const std::byte* from = std::exchange(request.from, request.finished() ? nullptr : next);
    if (!request.finished()) next = std::copy_n(from, length, next);
  }
  view_.reset();
}

}  // namespace pagepool::python
