#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

namespace pagepool::peers {

/// Which primary serves each hash slot of a Valkey Cluster.
struct SlotMap {
  static constexpr size_t kSlots = 16384;

  std::vector<uint16_t> ports;          ///< Of every primary, with slots or without.
  std::array<uint8_t, kSlots> owner{};  ///< An index into `ports`.

  /// Asks the node at `port`.
  [[nodiscard]] static SlotMap fetch(uint16_t port);
  [[nodiscard]] static size_t slot_of(uint64_t page);
  /// The index of the primary whose "host:port" is in `text`. Throws if there is none.
  [[nodiscard]] uint8_t primary_named_in(std::string_view text) const;
};

}  // namespace pagepool::peers
