#pragma once

#include <mutex>
#include <unordered_map>

#include "client/table/storage.h"

namespace pagepool::hashing {

/// A sealed region's pages, with this process's writes laid over them in its own memory. Readers merge a
/// table's last batches here if its region was sealed before they could be merged there.
class PrivatePages final : public PageArray {
 public:
  /// No page of `sealed` from `end` on was ever written.
  PrivatePages(Storage sealed, uint64_t end) : sealed_(std::move(sealed)), end_(end) {}

  void run(std::span<Request> batch) override;
  void grow(uint64_t /*pages*/) override {}
  void seal() override {}

 private:
  struct Copy {
    /// Takes the operations that a table uses.
    void apply(Request& request);

    std::array<std::byte, kPageSize> bytes{};
    uint64_t version = 0;
  };
  using Copies = std::unordered_map<uint64_t, Copy>;

  /// The pages of `batch` that have not been written here.
  [[nodiscard]] Copies fetch_originals(std::span<const Request> batch);

  Storage sealed_;
  uint64_t end_;
  std::mutex mutex_;
  Copies written_;
};

}  // namespace pagepool::hashing
