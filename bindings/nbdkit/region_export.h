#pragma once

#include <mutex>
#include <optional>
#include <string_view>

#include "block_device.h"

namespace pagepool {

/// What one nbdkit serves. A region has one export that writes, or one for each of several named writers. Any
/// thread may call it.
///
/// Exports rank by when they were made. But nbdkit says only with a connection whether it is read-only, so
/// one takes over at its first connection that may write, and the others have a client that nobody fences.
class RegionExport {
 public:
  /// `writer` is empty for the region's only one.
  RegionExport(const Options& options, std::string_view region, std::string_view writer);

  [[nodiscard]] uint64_t size() const { return reader_.size(); }
  [[nodiscard]] bool is_sealed() { return reader_.is_sealed(); }
  /// For connections that never write.
  [[nodiscard]] BlockDevice& reader() { return reader_; }
  /// Returns once no write of an earlier export can land, unless the two have different names. Throws
  /// `fenced` if a later one has taken over before that, or `unavailable`, and may then be called again.
  [[nodiscard]] BlockDevice& writer();

 private:
  void fence_other_kind(WriteLine::Deadline deadline);

  BlockDevice reader_;
  BlockDevice writer_;
  Options of_other_kind_;
  std::timed_mutex taking_over_;  ///< Guards the rest.
  /// Has the name that covers the other kind of writer, named or not, until this export has taken over. It
  /// joins after `writer_`, so of two exports that start together at least one fences the other.
  std::optional<Client> namesake_;
  bool has_taken_over_ = false;
};

}  // namespace pagepool
