#pragma once

#include <optional>
#include <random>

#include "client/table/debts.h"

namespace pagepool::hashing {

/// One holder of a writer's number. It stores batches, each exactly once and together with its position.
class Stream {
 public:
  /// Takes the number over. If it is another owner's, this throws `exists` and disturbs nobody.
  Stream(Storage storage, uint32_t number, const Owner& owner);

  [[nodiscard]] const Storage& storage() const { return storage_; }
  /// The position of the last batch that is known to be stored.
  [[nodiscard]] uint64_t position() const { return position_; }
  /// `batch` is whole pages. If this throws, the batch may be stored or not, and must be the next one given.
  void store(Bytes batch, uint64_t position);
  /// Makes the writer unfinished. Call it before any key is gathered.
  void begin();
  /// Lets it be finished as soon as `position` is stored, so that no death can come between the two.
  void end_at(uint64_t position);

 private:
  void take_over(const Owner& owner);
  /// Returns the header as it was before the pages were taken.
  [[nodiscard]] Header reserve(uint64_t pages);
  void make_room(SeenHeader header);
  /// Gives the batches that are being written a while to be stored, since closing the round wastes them.
  [[nodiscard]] bool changes_soon(const SeenHeader& header);
  /// False if the batch's round has closed without it.
  [[nodiscard]] bool commit(BatchAddress address, uint64_t pages, uint64_t position);
  /// The writer's position, as of `header` or later. Throws `conflict` if another has taken the number over.
  [[nodiscard]] uint64_t look_up_position(const Header& header) const;
  [[noreturn]] void fail_as_succeeded() const;
  /// Thousands of tasks may want the header at once.
  void back_off(unsigned conflicts);

  Storage storage_;
  uint32_t number_;
  uint64_t holder_ = 0;
  uint64_t position_ = 0;
  std::optional<Debtor> debtor_;    ///< Empty if the table was found sealed.
  std::optional<Header> reserved_;  ///< What reserve() gave for a batch that is not known to be stored.
  unsigned vain_waits_ = 0;
  std::minstd_rand dice_;
};

}  // namespace pagepool::hashing
