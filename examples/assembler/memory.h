#pragma once

#include <span>
#include <vector>

#include "pagepool/request.hpp"

namespace pagepool::assembler {

/// The array of pages that a job runs on: a region of the pool, or local memory to compare with.
class Memory {
 public:
  Memory() = default;
  virtual ~Memory() = default;
  Memory(const Memory&) = delete;
  Memory& operator=(const Memory&) = delete;

  [[nodiscard]] virtual const Region& region() const = 0;
  /// Runs the requests, or throws if the job cannot go on. A status other than `ok` and `conflict` means
  /// that the outcome is unknown for good: a write has landed, never will, or lands later.
  virtual void run(std::span<Request> batch) = 0;
  /// Adds pages of zeros, unless it has `pages` already.
  virtual void grow(uint64_t pages) = 0;
  /// Ends all writing, after which reads are cheap.
  virtual void seal() = 0;

  /// Adds to a word of a page, and returns what it held. If an outcome is hidden, it may add twice.
  uint64_t add(uint64_t page, uint64_t word, uint64_t addend) {
    for (;;) {
      Request request = Request::fetch_add(region(), page, static_cast<uint32_t>(word * sizeof word), addend);
      run({&request, 1});
      if (request.ok()) return request.previous;
    }
  }

  /// Fills `values`, a whole number of pages, from page `first` on.
  template <typename Value>
  void load(uint64_t first, std::span<Value> values) {
    transfer(first, std::as_writable_bytes(values), &Request::read);
  }

  /// Writes `values` from page `first` on. Nobody else may write there, because it can write a page twice.
  template <typename Value>
  void store(uint64_t first, std::span<Value> values) {
    transfer(first, std::as_bytes(values), &Request::write);
  }

 private:
  template <typename Byte, typename MakeRequest>
  void transfer(uint64_t page, std::span<Byte> bytes, MakeRequest make_request) {
    std::vector<Request> pending;
    for (; !bytes.empty(); bytes = bytes.subspan(kPageSize)) {
      pending.push_back(make_request(region(), page++, bytes.template first<kPageSize>()));
    }
    while (!pending.empty()) {
      run(pending);
      std::erase_if(pending, [](const Request& request) { return request.ok(); });
      for (Request& request : pending) request.in_doubt = false;
    }
  }
};

}  // namespace pagepool::assembler
