#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "pagepool/pagepool.hpp"

namespace pagepool::python {

/// Requests of one kind on consecutive parts of Python buffers, which are used in place.
class Batch {
 public:
  /// One of each for every request. Those that the operation does not take are empty.
  struct Columns {
    std::vector<uint64_t> pages;
    std::vector<uint64_t> offsets;
    std::vector<uint64_t> operands;  ///< Expected versions, or what is applied to the words.
  };

  /// For a swap, `buffer` is a tuple: the expected values, the desired ones, and None or room for those
  /// found.
  Batch(const Request& model, const Columns& columns, const pybind11::object& buffer);

  /// Runs the requests that have no final outcome yet, without the GIL. Returns whether all are `ok`,
  /// or for swaps, whose conflicts are an everyday result, whether all are finished.
  bool run(Client& client);
  [[nodiscard]] const std::vector<Request>& requests() const { return requests_; }

 private:
  struct Release {
    void operator()(Py_buffer* view) const;
  };

  /// Holds `buffer` in place of the last one.
  std::span<std::byte> borrow(const pybind11::handle& buffer, bool writable);
  [[nodiscard]] uint32_t length_of_each(size_t size) const;
  void use_buffer(const pybind11::object& buffer);
  void use_swaps(const pybind11::tuple& buffers);
  void keep_unfinished_writes();

  Operation operation_;
  std::vector<Request> requests_;
  std::unique_ptr<Py_buffer, Release> view_;
  std::vector<std::byte> kept_;
  bool running_ = false;
};

}  // namespace pagepool::python
