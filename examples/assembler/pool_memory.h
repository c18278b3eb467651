#pragma once

#include <memory>
#include <string>

#include "memory.h"
#include "pagepool/pagepool.hpp"

namespace pagepool::assembler {

/// A region of the pool. It waits out drains and failovers, and renews its lease after a pause.
class PoolMemory : public Memory {
 public:
  /// Creates a region of its own, which it drops when it is destroyed. An empty `name` means a new one.
  PoolMemory(const std::string& config, const std::string& name, uint64_t pages);
  /// The same, from the checkpoint in `folder`.
  PoolMemory(const std::string& config, const std::string& name, const std::string& folder);
  /// Opens another process's region.
  PoolMemory(const std::string& config, const std::string& name);
  ~PoolMemory() override;

  [[nodiscard]] const Region& region() const override { return region_; }
  void run(std::span<Request> batch) override;
  void grow(uint64_t pages) override;
  void seal() override;
  /// Creates the region `name`, in place of any that a killed job with this one's name has left.
  [[nodiscard]] std::unique_ptr<PoolMemory> create_another(const std::string& config, const std::string& name,
                                                           uint64_t pages);
  /// False if somebody wrote the region meanwhile. The folder then keeps its last checkpoint.
  [[nodiscard]] bool save(const std::string& folder);

 private:
  Client client_;
  Region region_;
  bool owned_ = false;
  bool is_claiming_ = false;  ///< An interruption waits, or the region would be left behind.
};

}  // namespace pagepool::assembler
