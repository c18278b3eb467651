#pragma once

#include <array>
#include <optional>

#include "pool/pool.h"

namespace pagepool::sim {

/// A program that has a region to itself, and renews its lease whenever it must, as nbdkit does. It signs
/// each page that it writes, so it can judge its reads without the table, which a re-made pool replaces.
class Tenant {
 public:
  /// `signature` is not zero, and no other tenant has it.
  Tenant(Pool& pool, uint64_t signature);

  [[nodiscard]] Client& client() { return client_; }
  void create_region(const std::string& name);
  /// From now on it also uses a handle that was kept from another pool, which must give `no_region`.
  void keep(const Region& stale) { stale_ = stale; }

  [[nodiscard]] const std::optional<Region>& region() const { return region_; }
  [[nodiscard]] bool has_written() const { return std::ranges::count(acknowledged_, 0) == 0; }
  /// Empty until renew() has given `fenced`.
  [[nodiscard]] const std::string& cause_of_end() const { return cause_of_end_; }

 private:
  static constexpr uint64_t kPages = 8;

  void later(std::function<void()> task);
  void renew(const std::function<void()>& then);
  void access();
  void on_result();

  Client& client_;
  Random& random_;
  uint64_t signature_;
  std::optional<Region> region_;
  std::optional<Region> stale_;
  PageCall call_{};
  bool uses_stale_ = false;
  std::array<uint64_t, kPages> acknowledged_{};  ///< The version of each page's last write that was.
  std::string cause_of_end_;
};

}  // namespace pagepool::sim
