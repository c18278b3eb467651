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
  /// `known` is the file that the server has written, read, or compared with its memory.
  OldParkedFile(const Parking& parking, const Endpoint::Log& log, FileIdentity known, bool is_as_in_memory)
      : parking_(parking), log_(log), known_(std::move(known)), is_as_in_memory_(is_as_in_memory) {}

  void review(std::span<const ShardStats> shards);
  /// There is one that must stay.
  [[nodiscard]] bool is_foreign() const { return is_foreign_; }

 private:
  const Parking& parking_;
  const Endpoint::Log& log_;
  FileIdentity known_;
  bool is_as_in_memory_;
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
