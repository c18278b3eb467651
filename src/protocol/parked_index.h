// The index of a server's memory on disk. It is stored, so its structs grow only at their end.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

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

struct ParkedIndex {
  std::vector<ParkedFile> files;
};

}  // namespace pagepool
