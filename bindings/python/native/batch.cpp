#include "batch.h"

#include <algorithm>
#include <cstring>
#include <string>
#include <utility>

#include "numbers.h"
#include "without_gil.h"

namespace pagepool::python {
namespace {

namespace py = pybind11;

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

/// In NumPy 1 a uint64 plus 1 is a float64, whose bytes are not that number's. Only zero is the same in both.
void refuse_floats_beside_integers(const Buffer& floats, const Buffer& integers) {
  if (!floats.holds_one_of("efd") || !integers.holds_one_of("hHiIlLqQ") || is_all_zeros(floats.bytes()))
    return;
  throw Error(Status::invalid,
              "a swap compares bytes, but one of its values is a float and the other an integer: give both "
              "the same dtype");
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
  if (operation_ == Operation::tally) use_tallies(buffer);
}

Batch::Batch(const Request& model, uint64_t offset, const py::object& buffer) : operation_(model.operation) {
  const bool sends = sends_buffer(operation_);
  const std::span bytes = buffer_.emplace(buffer, sends ? Use::kSource : Use::kTarget).bytes();
  if (!sends) target_ = buffer;
  requests_ = sends ? Request::write_bytes({model.region}, offset, bytes)
                    : Request::read_bytes({model.region}, offset, bytes);
  for (Request& request : requests_) {
    request.timeout = model.timeout;
    if (is_whole_page(request.operation)) request.length = kPageSize;
  }
}

uint32_t Batch::length_of_each(const Buffer& buffer) const {
  const size_t size = buffer.bytes().size();
  const size_t length = is_whole_page(operation_) ? kPageSize : size / std::max<size_t>(requests_.size(), 1);
  if (is_whole_page(operation_) || requests_.empty()) require_size(size, length * requests_.size());
  if (length * requests_.size() != size || length > kPageSize) {
    throw Error(Status::invalid, "the buffer's " + std::to_string(size) + " bytes do not make " +
                                     std::to_string(requests_.size()) + " equal parts of at most a page");
  }
  // Whole pages may hold any array that is in C order, whatever its rows and items are.
  if (!is_whole_page(operation_) || buffer.is_copy()) buffer.require_parts(requests_.size());
  return static_cast<uint32_t>(length);
}

void Batch::use_buffer(const py::object& object) {
  const Buffer& buffer = buffer_.emplace(object, sends_buffer(operation_) ? Use::kSource : Use::kTarget);
  const uint32_t length = length_of_each(buffer);
  if (!sends_buffer(operation_)) target_ = object;
  for (std::byte* next = buffer.bytes().data(); Request & request : requests_) {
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
void Batch::use_swaps(const py::tuple& objects) {
  const Buffer expected(objects[0], Use::kSource);
  const Buffer desired(objects[1], Use::kSource);
  const size_t size = expected.bytes().size();
  const size_t length = length_of_each(expected);
  if (length != 8 && length != 16 && !requests_.empty())
    throw Error(Status::invalid, "a swap takes 8 or 16 bytes, not " + std::to_string(length));
  const auto start_of = [&](const Buffer& buffer) {
    require_size(buffer.bytes().size(), size);
    buffer.require_parts(requests_.size());
    return buffer.bytes().data();
  };
  refuse_floats_beside_integers(expected, desired);
  refuse_floats_beside_integers(desired, expected);

  if (!objects[2].is_none()) target_ = objects[2];
  kept_.resize(3 * size);
  const std::byte* desired_values = start_of(desired);
  std::byte* found =
      objects[2].is_none() ? kept_.data() + 2 * size : start_of(buffer_.emplace(objects[2], Use::kTarget));
  for (size_t i = 0; i < requests_.size(); ++i) {
    std::byte* values = &kept_[2 * i * length];
    std::copy_n(desired_values + i * length, length,
                std::copy_n(&expected.bytes()[i * length], length, values));
    requests_[i].length = static_cast<uint32_t>(length);
    requests_[i].from = values;
    requests_[i].into = found + i * length;
  }
}

void Batch::use_tallies(const py::tuple& objects) {
  const std::vector<uint64_t> keys = one_or_each(objects[0], requests_.size(), Meaning::kWord);
  const std::vector<uint64_t> slots = one_or_each(objects[1], requests_.size(), Meaning::kPlace);
  if (keys.size() != requests_.size() || slots.size() != requests_.size())
    throw Error(Status::invalid, "give one key and one number of slots for each page");
  kept_.resize(requests_.size() * sizeof(Tally));
  for (size_t i = 0; i < requests_.size(); ++i) {
    const Tally added{keys[i], std::exchange(requests_[i].operand, 0)};
    requests_[i].from = static_cast<std::byte*>(std::memcpy(&kept_[i * sizeof added], &added, sizeof added));
    requests_[i].length = static_cast<uint32_t>(std::min<uint64_t>(slots[i], kPageSize) * sizeof added);
  }
}

bool Batch::run(Client& client) {
  if (std::exchange(running_, true)) throw Error(Status::invalid, "another thread is running this call");
  try {
    if (target_ && !buffer_) borrow_target_again();
    const Waiting waiting;
    client.run_unfinished(requests_);
  } catch (...) {
    end_run();
    throw;
  }
  end_run();
  const bool may_conflict = operation_ == Operation::compare_swap || operation_ == Operation::tally;
  return std::ranges::all_of(requests_,
                             [&](const Request& each) { return may_conflict ? each.finished() : each.ok(); });
}

void Batch::end_run() {
  running_ = false;
  if (!buffer_) return;
  buffer_->copy_back();
  if (sends_buffer(operation_) && !std::ranges::all_of(requests_, &Request::ok)) keep_unfinished_writes();
  if (target_)
    buffer_.reset();  // An exception keeps the batch, and the program may want to close its buffer.
}

void Batch::borrow_target_again() {
  const Buffer& buffer = buffer_.emplace(target_, Use::kTarget);
  if (requests_.empty()) return;
  size_t size = 0;
  for (const Request& request : requests_) size += request.length;
  require_size(buffer.bytes().size(), size);
  for (std::byte* next = buffer.bytes().data(); Request & request : requests_)
    request.into = std::exchange(next, next + request.length);
}

/// The program may reuse its buffer once it has the exception, and a retry must send the same bytes.
void Batch::keep_unfinished_writes() {
  size_t size = 0;
  for (const Request& request : requests_) size += request.finished() ? 0 : request.length;
  kept_.resize(size);
  std::byte* next = kept_.data();
  for (Request& request : requests_) {
    const std::byte* from = std::exchange(request.from, request.finished() ? nullptr : next);
    if (!request.finished()) next = std::copy_n(from, request.length, next);
  }
  buffer_.reset();
}

}  // namespace pagepool::python
