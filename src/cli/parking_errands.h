// When a server writes its memory to disk or reads it back, and what it logs of that.
#pragma once

#include "cli/parking.h"
#include "runtime/endpoint.h"
#include "server/vintages.h"

namespace pagepool {

[[nodiscard]] Prevails what_prevails(const Parking& parking, std::span<const ShardStats> shards);
/// Whether the memory is older than the file, or a damaged copy of it.
[[nodiscard]] bool is_outdone(const Parking& parking, std::span<const ShardStats> shards);

/// Deletes a server's file once the pool has admitted it, if that pool can do without the file. Its disk may
/// also be mounted later.
class OldParkedFile {
 public:
  /// `shown` is the file whose pages the server has in its memory, if any.
  OldParkedFile(const Parking& parking, const Config& config, const Endpoint::Log& log, FileIdentity shown)
      : parking_(parking), config_(config), log_(log), shown_(std::move(shown)) {}

  void review(std::span<const ShardStats> shards);
  /// There is one that must stay.
  [[nodiscard]] bool is_foreign() const { return is_foreign_; }

 private:
  /// Nothing while no directory answers.
  [[nodiscard]] std::optional<bool> is_spare(std::span<const ShardStats> shards,
                                             std::span<const Vintage> file, bool is_shown) const;

  const Parking& parking_;
  const Config& config_;
  const Endpoint::Log& log_;
  FileIdentity shown_;
  std::optional<FileIdentity> reviewed_;
  bool is_foreign_ = false;
};

/// For memory that holds nothing. It stays empty if the file is damaged.
void unpark(const Parking& parking, const Endpoint::Log& log);
/// For memory that is_outdone(). It goes only for a file that is sound.
void read_again(const Parking& parking, std::span<const ShardStats> shards, const Endpoint::Log& log);
/// Does the errand of a stop, unless that is cancelled meanwhile. After a failure the errand comes again.
void park(const Parking& parking, std::span<const ShardStats> shards, uint64_t stop, const Config& config,
          Bookmark seen, const Endpoint::Log& log);

}  // namespace pagepool
