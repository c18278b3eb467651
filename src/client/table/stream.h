#pragma once

#include <optional>
#include <random>

#include "client/table/storage.h"

namespace pagepool::hashing {

/// One holder of a writer's number. It stores batches, each exactly once and together with its position.
class Stream {
 public:
  /// Takes the number over, unless it has finished.
  Stream(Storage storage, uint32_t number);

  /// As of the last batch that is known to be stored.
  [[nodiscard]] Progress stored() const { return stored_; }
  [[nodiscard]] bool has_predecessor() const { return has_predecessor_; }
  /// `batch` is whole pages. If this throws, the batch may be stored or not, and must be the next one given.
  void store(Bytes batch, Progress progress);
  /// As pass_barrier(), once everything is stored.
  void wait_for_others(const Header& header, uint64_t step, std::chrono::microseconds timeout) const;

 private:
  void take_over(const Header& header);
  /// Sets `stored_`, and returns the record's holder.
  uint64_t learn_progress(const Header& header);
  /// Returns the header as it was before the pages were taken.
  [[nodiscard]] Header reserve(uint64_t pages);
  void make_room(SeenHeader header);
  /// Gives the batches that are being written a while to be stored, since closing the round wastes them.
  [[nodiscard]] bool changes_soon(const SeenHeader& header);
  /// False if the batch's round has closed without it.
  [[nodiscard]] bool commit(BatchAddress address, Bytes batch, Progress progress);
  /// The progress in it is as of `header` or later.
  [[nodiscard]] WriterRecord read_record(const Header& header) const;
  void require_holder(uint64_t holder) const;
  /// Thousands of tasks may want the header at once.
  void back_off(unsigned conflicts);

  Storage storage_;
  uint32_t number_;
  uint64_t holder_ = 0;
  bool has_predecessor_ = false;
  Progress stored_;
  std::optional<Header> reserved_;  ///< What reserve() gave for a batch that is not known to be stored.
  unsigned vain_waits_ = 0;
  std::minstd_rand dice_;
};

}  // namespace pagepool::hashing
