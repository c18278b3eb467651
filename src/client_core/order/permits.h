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

#include <unordered_map>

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
  /// Whether a write with this mark would be refused.
  [[nodiscard]] bool has_cancelled(uint64_t mark) const { return is_own(mark) && !by_mark_.contains(mark); }
  /// How many writes have been left in doubt after that time, up to `most`.
  [[nodiscard]] size_t doubts_since(uint64_t since, size_t most) const;

 private:
  /// What a write does, and to which bytes.
  struct Shape {
    [[nodiscard]] static Shape of(const Request& write);
    [[nodiscard]] bool clashes_with(Shape other) const;
    auto operator<=>(const Shape&) const = default;

    Operation operation{};
    uint16_t first = 0;
    uint16_t end = 0;
  };
  struct Permit {
    PageKey page = 0;
    uint64_t number = 0;
    uint64_t failed_at = 0;
    uint64_t turn = 0;  ///< Where it lay in the call in which it failed, by the numbers that call took.
    uint64_t latest_turn = 0;  ///< The same, or where it lies in a call that has been given it since.
    Shape shape;
  };
  struct Page {
    absl::btree_map<uint64_t, uint64_t> marks;           ///< By number.
    absl::btree_map<uint64_t, uint64_t> writes;          ///< The same, without the reads.
    absl::btree_set<std::pair<Shape, uint64_t>> unsent;  ///< The writes that are not in doubt, with numbers.
  };

  [[nodiscard]] bool is_own(uint64_t mark) const;
  void set_failed_now(uint64_t mark, Permit& permit, bool is_doubt);

  uint64_t nonce_;
  uint64_t clock_ = 1;
  uint64_t marks_given_ = 0;
  size_t in_calls_ = 0;
  size_t most_in_calls_ = 0;
  // Abseil's hash tables cannot even be destroyed once they have failed to grow. These are never iterated.
  std::unordered_map<uint64_t, Permit> by_mark_;
  std::unordered_map<PageKey, Page> by_page_;
  absl::btree_map<uint64_t, uint64_t> by_age_;  ///< Their marks, by `failed_at`.
  absl::btree_set<uint64_t> doubts_;            ///< Their `failed_at`.
};

}  // namespace pagepool
