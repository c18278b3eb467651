#pragma once

#include <vector>

#include "base/bytes.h"
#include "client/table/header.h"

namespace pagepool::hashing {

/// A header as it was read. Others may have changed it since.
struct SeenHeader : Header {
  uint64_t version = 0;
};

/// The accesses that a table's parts share.
class Storage {
 public:
  explicit Storage(std::shared_ptr<PageArray> pages) : pages_(std::move(pages)) {}

  [[nodiscard]] PageArray& pages() const { return *pages_; }
  /// Leaves each request `ok` or a `conflict`. It repeats those whose outcomes are unknown, so a write may
  /// land twice, and a conditional one may conflict with itself.
  void run(std::span<Request> batch) const;
  Request run(Request request) const;
  template <typename Value>
  [[nodiscard]] std::vector<Value> read(uint64_t offset, size_t count) const {
    std::vector<Value> values(count);
    read_bytes(offset, std::as_writable_bytes(std::span(values)));
    return values;
  }

  [[nodiscard]] SeenHeader header() const;
  /// Stores `header` unless the page has changed since it was read. It may have done so even if this is
  /// false.
  bool replace(const SeenHeader& header) const;
  /// Makes room at the table's end, and then tries to give it to one of the header's areas.
  void try_to_double(SeenHeader header, Area Header::*area) const;
  /// Whether `error` says only that another task has sealed the table, and so has left nothing to merge.
  [[nodiscard]] bool is_overtaken(const Error& error) const {
    return error.status() == Status::sealed && header().phase == Header::Phase::kSealed;
  }

 private:
  void read_bytes(uint64_t offset, MutableBytes into) const;

  std::shared_ptr<PageArray> pages_;
};

/// Raises the word at a byte's offset in the table. It does no harm however late or often it lands.
[[nodiscard]] inline Request raise_word(uint64_t offset, uint64_t value) {
  return Request::fetch_max({}, offset / kPageSize, offset % kPageSize, value);
}

}  // namespace pagepool::hashing
