#pragma once

#include "runtime/system.h"

namespace pagepool {

/// What `get` wrote to a file. It is kept in an extended attribute, so that the file stays raw pages.
class RawStamp {
 public:
  /// `offset` is the start of a page. Holes need not be added.
  void add(uint64_t offset, Bytes bytes);
  /// Comes after the last write. A file system that has no such attributes leaves the file unstamped.
  void attach_to(const Descriptor& file);

  /// Throws `corrupt` if `file` has a stamp, and has lost its end or has changed without being written.
  /// It must be a regular file, at its start, and is left so.
  static void check(const Descriptor& file, const std::filesystem::path& path, bool may_be_cut);

 private:
  uint64_t size_ = 0;
  int64_t written_ns_ = 0;
  uint64_t sum_ = 0;  ///< Of the checksums of the pages that are not all zeros.
  // The first of those tells a file that was cut from one that a program has filled anew.
  uint64_t first_end_ = 0;
  uint64_t first_sum_ = 0;
};

}  // namespace pagepool
