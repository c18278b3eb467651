#pragma once

#include <vector>

#include "runtime/system.h"

namespace pagepool {

/// What `get` wrote to a file. It is kept in an extended attribute, so that the file stays raw pages.
class RawStamp {
 public:
  /// `offset` is the start of a page, and rises. Holes need not be added.
  void add(uint64_t offset, Bytes bytes);
  /// Comes after the last of `size` bytes. It leaves unstamped a file that holds anything else, or can have
  /// no such attribute.
  void attach_to(const Descriptor& file, uint64_t size) const;

  /// Throws `corrupt` if `file` has a stamp, and has lost its end or has changed without being written.
  /// It must be a regular file, at its start, and is left so.
  static void check(const Descriptor& file, const std::filesystem::path& path, bool may_be_cut);

 private:
  uint64_t sum_ = 0;  ///< Of the pages that are not all zeros, and of their places.
  uint64_t summed_ = 0;
  uint64_t next_mark_ = 1;
  /// The sum each time that `summed_` had grown by a sixteenth. A shorter file that has other marks was not
  /// cut, but filled anew.
  std::vector<uint32_t> marks_;
};

}  // namespace pagepool
