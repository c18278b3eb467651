#pragma once

#include "client/session.h"

namespace pagepool::checkpoints {

/// What one part of a save tells the directory of the snapshot that it reads. No call but an interrupted one
/// fails the save, which the sums alone show to be right.
class SnapshotHold {
 public:
  /// With `ends_it`, the snapshot goes with this object.
  SnapshotHold(Client::Impl& client, uint64_t id, bool ends_it)
      : client_(client), id_(id), ends_it_(ends_it) {}
  ~SnapshotHold();
  SnapshotHold(const SnapshotHold&) = delete;
  SnapshotHold& operator=(const SnapshotHold&) = delete;

  [[nodiscard]] uint64_t id() const { return id_; }
  void end_with_this() { ends_it_ = true; }
  /// Keeps the snapshot from expiring. It is cheap to call often.
  void keep();
  /// This part has its sums, and has done with the keys that are `saved`.
  void release(const CheckpointOptions& part, Range saved);
  /// For a snapshot whose cut some server has failed to show.
  [[nodiscard]] std::string why_it_failed();

 private:
  void use(SnapshotCall call);

  Client::Impl& client_;
  uint64_t id_;
  bool ends_it_;
  Instant used_ = clock_now();
  std::string failure_;  ///< Of a call, after which it makes no more.
};

}  // namespace pagepool::checkpoints
