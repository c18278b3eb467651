#pragma once

#include <mutex>
#include <unordered_map>

#include "client/table/storage.h"

namespace pagepool::hashing {

/// A region's pages, with this process's writes laid over them in its own memory. Readers merge a
/// table's last batches here if its region was sealed before they could be merged there, or has no room for
/// them.
class PrivatePages final : public PageArray {
 public:
  /// Pages from `end` on count as never written. A write past `most_pages` throws `no_space`.
  PrivatePages(Storage shared, uint64_t end, uint64_t most_pages = UINT64_MAX)
      : shared_(std::move(shared)), end_(end), most_pages_(most_pages) {}

  /// Keeps so many pages as they are now. Nothing may have been written yet.
  void copy_first(uint64_t pages);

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

  Storage shared_;
  uint64_t end_;
  uint64_t most_pages_;
  std::mutex mutex_;
  Copies written_;
};

}  // namespace pagepool::hashing
