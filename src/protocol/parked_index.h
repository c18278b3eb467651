// The index of a server's memory on disk. It is stored, so its structs grow only at their end.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/ids.h"

namespace pagepool {

struct ParkedStretch {
  uint64_t offset = 0;  ///< In its file of the memory.
  uint64_t bytes = 0;
  uint64_t place = 0;  ///< In the file on disk.
  uint32_t checksum = 0;
};

struct ParkedFile {
  std::string name;
  uint64_t bytes = 0;
  std::vector<ParkedStretch> stretches;  ///< The rest is holes.
};

/// How far one shard's memory has come.
struct Vintage {
  LifeId life{};
  ShardId shard{};          ///< The last id in it, if any.
  uint64_t heartbeats = 0;  ///< Under that id.
};

struct ParkedIndex {
  std::vector<ParkedFile> files;
  std::vector<Vintage> vintages;  ///< In the last piece, for each shard. Release 0.4.0 wrote none.
};

}  // namespace pagepool
