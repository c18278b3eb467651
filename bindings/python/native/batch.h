#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "pagepool/pagepool.hpp"

namespace pagepool::python {

/// Requests of one kind on consecutive pages of a Python buffer, which is used in place.
class Batch {
 public:
  /// `operands` has one expected version or addend for each page, or is empty if the operation takes none.
  Batch(const Request& model, const std::vector<uint64_t>& pages, const std::vector<uint64_t>& operands,
        const pybind11::object& buffer);

  /// Runs the requests that have no final outcome yet, without the GIL. Returns whether all are `ok`.
  bool run(Client& client);
  [[nodiscard]] const std::vector<Request>& requests() const { return requests_; }

 private:
  struct Release {
    void operator()(Py_buffer* view) const;
  };

  std::span<std::byte> borrow(const pybind11::object& buffer, bool writable, size_t pages);
  void keep_unfinished_writes();

  std::vector<Request> requests_;
  std::unique_ptr<Py_buffer, Release> view_;
  std::vector<std::byte> kept_;
  bool running_ = false;
};

}  // namespace pagepool::python
