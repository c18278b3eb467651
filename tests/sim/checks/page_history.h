#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/ids.h"

namespace pagepool::sim {

/// Judges the calls on one page as they return, from what programs see alone: P1, P6, P7 and fencing.
///
/// Contents name their history. A write fills every word with its own number, and each fetch_add has two bits
/// of one word to itself, so a read shows the last write and exactly which additions followed it. A history
/// is linearizable if the writes can be given the versions 1, 2, 3... in a way that fits every such sight.
///
/// The other small writes are made to act as additions. A fetch_or sets the addition's bit, a swap sets it if
/// the word is as last seen, and a write_range stores a byte that it has to itself. A tally takes the word as
/// its count, and the one before, as last seen, as its key.
class PageHistory {
 public:
  /// What the history needs to remember of a call until it returns.
  struct Call {
    uint64_t floor = 0;   ///< The highest version that had been returned when it began.
    uint32_t write = 0;   ///< Its number, if it writes.
    uint32_t fences = 0;  ///< How many fences had taken hold when it began.
  };

  /// A page that is restored goes from version 0 straight to `first_version`, and counts on from there.
  explicit PageHistory(PageKey key, uint64_t first_version = 1);

  /// Starts a call by `client`. Chooses a write's contents, in `buffer`, or an addition's place and bytes.
  [[nodiscard]] Call begin(uint64_t client, Request& request, Request::Page buffer);
  /// Starts a write that has failed with no effect once more, unchanged. It keeps its number.
  [[nodiscard]] Call begin_again(const Call& failed);
  /// Whether its client has begun a later write that has landed or been in doubt.
  [[nodiscard]] bool has_newer_write(const Call& call) const;
  /// Its program has put it behind a new write to its bytes, so it must never be sent.
  void misplace(const Call& failed) { writes_[failed.write].is_misplaced = true; }
  /// Judges a result. A write in doubt may be finished again, with its first Call.
  void finish(const Call& call, Request request);
  /// From now on, no write by `client` may land.
  void fence(uint64_t client);
  /// Judges again what was seen before the versions of some writes were known.
  void review() const;

  [[nodiscard]] uint64_t version() const { return shown_as(floor_); }
  /// No version can be higher than the number of writes that have begun.
  [[nodiscard]] uint64_t most_version() const { return shown_as(writes_.size() - 1); }
  [[nodiscard]] bool has_room_for_addition() const;

 private:
  static constexpr uint64_t kOpenEnded = UINT64_MAX;
  static constexpr uint32_t kNobody = UINT32_MAX;

  struct Write {
    uint64_t client = 0;
    uint32_t addition = kNobody;  ///< Its index among the additions, if it is one.
    uint64_t earliest = 0;        ///< The versions that it may have made.
    uint64_t latest = kOpenEnded;
    uint64_t turn = 0;      ///< Rises with each write that begins, or begins again.
    bool was_sent = false;  ///< It has given `ok`, or been in doubt.
    bool is_misplaced = false;
    bool landed = false;
    bool refused = false;
    bool placed = false;
  };

  /// What a small operation found.
  struct WordSight {
    uint64_t version;
    uint32_t index;
    uint64_t word;
  };

  [[nodiscard]] uint64_t shown_as(uint64_t count) const { return count == 0 ? 0 : count + skipped_; }
  [[nodiscard]] Request counted_from_one(Request request) const;
  void make_addition(uint32_t number, Request& request, Request::Page buffer);
  void see_findings(const Request& request);
  void see_page(uint64_t version, const std::byte* page);
  void see_word(const WordSight& sight);
  void check_word(const WordSight& sight) const;
  [[nodiscard]] std::vector<uint32_t> additions_in(uint32_t index, uint64_t word) const;
  void see_version(const Call& call, uint64_t version);
  void land(uint32_t number, uint64_t earliest, uint64_t latest);
  void place(uint32_t number);
  void check_age(uint32_t number) const;
  void refuse(uint32_t number);
  void check_gaps() const;

  PageKey key_;
  uint64_t skipped_;  ///< The versions kept here are lower by this than those that programs see.
  uint64_t floor_ = 0;
  uint64_t turns_ = 0;
  std::vector<uint32_t> begun_again_;  ///< The numbers of those writes.
  std::vector<Write> writes_;          ///< Number 0 stands for the zeros that a page starts with.
  std::vector<uint32_t> additions_;    ///< Their numbers.
  std::vector<uint32_t> makers_;       ///< By version: the number of the write that made it, if known.
  std::vector<uint32_t> unplaced_;     ///< Writes that may have landed, at a version that is not known.
  std::vector<uint64_t> fenced_;
  std::vector<WordSight> word_sights_;
  std::array<uint64_t, kPageSize / sizeof(uint64_t)> last_seen_{};  ///< What swaps expect.
};

}  // namespace pagepool::sim
