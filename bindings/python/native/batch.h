#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "buffer.h"
#include "pagepool/pagepool.hpp"

namespace pagepool::python {

/// Requests of one kind on consecutive parts of Python buffers.
class Batch {
 public:
  /// One of each for every request. Those that the operation does not take are empty.
  struct Columns {
    std::vector<uint64_t> pages;
    std::vector<uint64_t> offsets;
    std::vector<uint64_t> operands;  ///< Expected versions, or what is applied to the words.
  };

  /// For a swap, `buffer` is a tuple: the expected values, the desired ones, and None or room for those
  /// found. For a tally it is the keys and the numbers of slots.
  Batch(const Request& model, const Columns& columns, const pybind11::object& buffer);
  /// For the bytes from `offset` of the region on. `model` is a read or a write.
  Batch(const Request& model, uint64_t offset, const pybind11::object& buffer);

  /// Runs the requests that have no final outcome yet, without the GIL. Returns whether all are `ok`,
  /// or for swaps and tallies, whose conflicts are an everyday result, whether all are finished. It throws
  /// what a signal's handler raises, and can then be run again.
  bool run(Client& client);
  [[nodiscard]] const std::vector<Request>& requests() const { return requests_; }

 private:
  [[nodiscard]] uint32_t length_of_each(const Buffer& buffer) const;
  void use_buffer(const pybind11::object& object);
  void use_swaps(const pybind11::tuple& objects);
  void use_tallies(const pybind11::tuple& objects);
  void end_run();
  void borrow_target_again();
  void keep_unfinished_writes();

  Operation operation_;
  std::vector<Request> requests_;
  pybind11::object target_;  ///< What it fills, if anything. That is borrowed only during a run.
  std::optional<Buffer> buffer_;
  std::vector<std::byte> kept_;
  bool running_ = false;
};

}  // namespace pagepool::python
