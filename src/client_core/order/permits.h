// Keeps each page's order through failures, in whatever calls a program runs them again.
//
// A client numbers each request as it takes it. One that fails gets a *permit*, which keeps that number, and
// its copies name the permit by a *mark*. A failed write is sent again only with its permit, and a later
// write to the same bytes cancels that. So whatever is lost or forgotten here ends in a refusal.
//
// The rest only spares programs such refusals. A failure that the program may have given up cannot hold its
// page for good, so it holds a later request back only if it has been in use more recently than that one.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>
#include <memory>

#include "client_core/order/shape.h"
#include "client_core/outcomes.h"

namespace pagepool {

class Permits {
 public:
  /// What a request knows of its order.
  struct Place {
    uint64_t number = 0;
    uint64_t mark = 0;   ///< Zero until it has failed.
    uint64_t since = 0;  ///< When the program last got it back unfinished. Zero if it is new work.
    uint64_t turn = 0;   ///< Where it lay in that call. Completions need not come in a call's order.
  };

  /// Requests take their turns by rank: oldest first, but that a write in doubt, which any other write would
  /// bury, is ahead of all that are not.
  [[nodiscard]] static uint64_t rank_of(uint64_t number, bool is_doubt) {
    return is_doubt ? number : number | uint64_t{1} << 63U;
  }

  /// So many are kept beyond the most that calls in progress have been given at once.
  static constexpr size_t kSpare = 65536;

  explicit Permits(uint64_t nonce) : nonce_(nonce) {}

  /// The first of `count` numbers, which are higher than all before. They tell the time too.
  [[nodiscard]] uint64_t take_numbers(size_t count) { return std::exchange(clock_, clock_ + count); }
  void on_entered(size_t requests) { most_in_calls_ = std::max(most_in_calls_, in_calls_ += requests); }
  void on_cut(size_t requests) { most_in_calls_ = std::max(most_in_calls_, in_calls_ + requests); }
  void on_left(size_t requests) { in_calls_ -= requests; }

  /// The place of a request with this mark, which a call has been given. It is `fresh` unless it failed here.
  [[nodiscard]] Place claim(uint64_t mark, Place fresh);
  /// At the front of its page's line: `ok`, which uses up its permit, `retry` or `ambiguous`.
  [[nodiscard]] Status on_turn(const Request& request, Place place);
  /// It may have changed its page.
  void on_written(const Request& write, uint64_t number);
  /// Returns its mark. `has_passed` says that on_turn() gave `ok`.
  [[nodiscard]] uint64_t on_failed(const Request& request, Place place, uint64_t turn, bool has_passed);
  void on_handed_back(uint64_t mark);
  void cancel(uint64_t mark);
  /// Whether this client gave the mark out. It alone needs no lock.
  [[nodiscard]] bool is_own(uint64_t mark) const;
  /// Whether a write with this mark would be refused.
  [[nodiscard]] bool has_cancelled(uint64_t mark) const { return is_own(mark) && !by_mark_.contains(mark); }
  /// How many writes have been left in doubt after that time, up to `most`.
  [[nodiscard]] size_t doubts_since(uint64_t since, size_t most) const;

 private:
  struct Permit {
    [[nodiscard]] uint64_t rank() const { return rank_of(number, is_doubt); }

    PageKey page = 0;
    uint64_t number = 0;
    uint64_t failed_at = 0;
    uint64_t turn = 0;  ///< Where it lay in the call in which it failed, by the numbers that call took.
    uint64_t latest_turn = 0;  ///< The same, or where it lies in a call that has been given it since.
    Shape shape;
    bool is_doubt = false;
    bool is_passed = false;
  };
  using Marks = absl::btree_map<uint64_t, uint64_t>;
  /// A page's failed reads, or its failed writes.
  struct Line {
    [[nodiscard]] uint64_t lowest_rank() const {
      return std::min(lowest_passed, marks.empty() ? UINT64_MAX : marks.begin()->first);
    }

    Marks marks;  ///< By rank.
    // Those that a later request has passed lie here instead, until they are used again. So no request looks
    // at each failure that the program has given up.
    Marks passed_by_failure;  ///< Their ranks, by `failed_at`.
    Marks passed_by_turn;     ///< The same by `latest_turn`.
    uint64_t lowest_passed = UINT64_MAX;
  };
  struct Page {
    Line reads;
    Line writes;
    /// The marks of the writes that are not in doubt, by shape and number.
    absl::btree_map<std::pair<Shape, uint64_t>, uint64_t> unsent;
    size_t permits = 0;

    Line& line_of(const Permit& permit) { return is_write(permit.shape.operation) ? writes : reads; }
  };

  /// Whether one that is ahead of it in the line has been in use more recently.
  [[nodiscard]] bool holds_back(const Line& line, Place place) const;
  void pass(Line& line, Place place);
  /// Comes before its times change.
  void use_again(uint64_t mark, Permit& permit);
  void set_failed_now(uint64_t mark, Permit& permit);

  uint64_t nonce_;
  uint64_t clock_ = 1;
  std::atomic<uint64_t> marks_given_ = 0;
  size_t in_calls_ = 0;
  size_t most_in_calls_ = 0;
  // Trees, because a hash table of millions would take a second to grow, under the client's lock.
  absl::btree_map<uint64_t, Permit> by_mark_;
  absl::btree_map<PageKey, std::unique_ptr<Page>> by_page_;
  Marks by_age_;                      ///< By `failed_at`.
  absl::btree_set<uint64_t> doubts_;  ///< Their `failed_at`.
};

}  // namespace pagepool
