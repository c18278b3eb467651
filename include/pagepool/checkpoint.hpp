// What the calls on checkpoints take and return. Client::checkpoint() and Client::restore() are two of them.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

namespace pagepool {

struct CheckpointOptions {
  /// This call does share number `part`, from 1, of `parts`. The shares may run on any machines that see the
  /// same folder. In a save, share `parts` waits for the others, so start it last or beside them. It fails
  /// once they have saved nothing for twice `timeout`.
  std::uint32_t part = 1;
  std::uint32_t parts = 1;
  std::chrono::microseconds timeout{30'000'000};  ///< How long to keep trying one page.
  /// Runs on the calling thread after each MiB, and while a save waits or reads back, with the pages done
  /// and to do in this share. If it throws, the call ends with that exception and can be resumed.
  std::function<void(std::uint64_t done, std::uint64_t total)> progress;
};

/// Whether a save may discard a checkpoint of other regions, or a restore may drop regions that are in its
/// way.
enum class Replace : std::uint8_t { no, yes };

struct CheckpointResult {
  bool complete = false;      ///< True for the last share of a save, and the last of a restore to finish.
  std::uint64_t pages = 0;    ///< The size of the region, or of all of them.
  std::uint64_t written = 0;  ///< How many of those the checkpoint holds. The rest were never written.
  std::uint64_t copied = 0;   ///< How many this call saved, restored or checked.
};

/// Reads the checkpoint in `folder`, or one share of it, and checks every byte. It needs no pool. Throws
/// `corrupt` with the name of a damaged, missing or foreign file, `invalid` for no checkpoint or a newer
/// format, or `conflict` if a save replaces it meanwhile.
CheckpointResult verify_checkpoint(const std::string& folder, const CheckpointOptions& options = {});

}  // namespace pagepool
