// A parked file is a chain of pieces. Each has stretches of the memory's files, their index, and a trailer,
// and starts where the one before it ends. So no index grows with the memory, however many holes that has.
#pragma once

#include <functional>

#include "protocol/parked_index.h"
#include "runtime/system.h"

namespace pagepool {

inline constexpr uint64_t kStretchBytes = 8U << 20U;
inline constexpr size_t kStretchesInPiece = 1U << 20U;

class DamagedParking : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

/// Ends the piece whose stretches lie from `start` to `end`, and returns where the next one would start.
uint64_t end_piece(const std::filesystem::path& path, const ParkedIndex& index, uint64_t start, uint64_t end,
                   bool is_last);
/// Gives `take` the index of each piece, from the last. Throws DamagedParking.
void read_pieces(const std::filesystem::path& path, const std::function<void(ParkedIndex&)>& take);

}  // namespace pagepool
