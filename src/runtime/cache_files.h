// The memory that page caches live in. The system provides each part of it when it is first used.
#pragma once

#include <sys/types.h>

#include <list>

#include "runtime/system.h"

namespace pagepool {

/// Owns a mapping, which is left out of a core dump and a child of fork(). It is empty if the system had no
/// room for it.
class MappedMemory {
 public:
  /// Zeros of its own if `file` is -1, and otherwise that file.
  MappedMemory(size_t size, int protection, int file);
  ~MappedMemory();
  MappedMemory(const MappedMemory&) = delete;
  MappedMemory& operator=(const MappedMemory&) = delete;

  [[nodiscard]] MutableBytes bytes() const { return bytes_; }
  /// Lets go of the memory, and reads as zeros from now on, for the sake of threads that are still reading.
  void blank();
  /// Gives the system the whole pages within `part`, which then read as zeros for all who have them mapped.
  void release(MutableBytes part) const;

 private:
  MutableBytes bytes_;
  bool shared_;
};

/// The cache that an agent fills for its machine. Whoever is given the file can read it, but can neither
/// write it nor change its size.
class LentCache {
 public:
  /// Throws Error if the system refuses.
  explicit LentCache(size_t size);

  [[nodiscard]] const Descriptor& file() const { return file_; }
  [[nodiscard]] const MappedMemory& memory() const { return memory_; }

 private:
  Descriptor file_;
  MappedMemory memory_;
};

/// The memory of a client's cache: its agent's, of which each start has another, or else its own.
class ClientCache {
 public:
  /// The agent now lends `file`, or with none, nothing. Any other agent's memory is given back at once.
  void follow(Descriptor file);
  /// Maps it if that has yet to be done. What an earlier call gave must then be written no more.
  [[nodiscard]] const MappedMemory& memory(size_t own_size);
  [[nodiscard]] bool is_own() const { return is_own_; }

 private:
  Descriptor file_;  ///< Until it is mapped.
  ino_t inode_ = 0;
  bool is_mapped_ = false;
  bool is_own_ = false;
  MappedMemory none_{0, 0, -1};       ///< A size of 0 may yet be raised.
  std::list<MappedMemory> mappings_;  ///< All but the last are blank, and take only addresses.
};

}  // namespace pagepool
