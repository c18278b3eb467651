#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <bit>
#include <span>
#include <thread>
#include <vector>

#include "client_core/client_core.h"
#include "client_core/order/permits.h"
#include "client_core/order/reruns.h"

namespace pagepool {

/// The requests of one call, on their way through the core. It is whom their cookies name.
///
/// **A page's requests take effect oldest first, and new work is as old as its place in the array.** A write
/// in doubt may have landed, so it counts as the oldest. One that fails holds back all that follow it. Where
/// the array puts new work ahead of a failure, and that matters, misplaced_failures() settles it.
///
/// It also keeps the outcomes of the call's own writes in doubt, so it never has more writes at stake than
/// the client remembers.
///
/// A call goes through line_up(), enter(), claim_next() and sort(), and then starts its requests. What takes
/// a time that grows with the call needs no lock.
class Lineup : private Gate {
 public:
  /// The most writes of one call that are under way or in doubt.
  static constexpr size_t kMostAtStake = Doubts::kMost;
  /// With this many doubts a call's other writes end unsent. Any later, they would have to go a few at a
  /// time.
  static constexpr size_t kMostDoubts = kMostAtStake / 2;

  /// Takes the requests that are not finished. One that is `ambiguous` is only handed back. A write that
  /// `is_alone` may go as one with another call's.
  void line_up(std::span<Request> requests, bool is_alone);
  /// Then lets new work start in the order that takes the fewest packets. Not for a batch that submit() has
  /// cut.
  void group(size_t places);
  /// Under the lock. `cut_at` is that of a batch which submit() has cut, or zero.
  void enter(uint64_t cut_at);
  [[nodiscard]] bool has_unclaimed() const { return claimed_ < places_.size(); }
  /// Finds out the age of one more request, under the lock.
  void claim_next();
  void sort();
  /// The last three in one, for a call that is short enough to hold the lock throughout.
  void enter_at_once(uint64_t cut_at);

  [[nodiscard]] bool has_unstarted() const { return unstarted_ > 0; }
  /// The index of the first of those to start.
  [[nodiscard]] size_t next() const { return index_at(next_); }
  /// Whether there is a next request, and it need not wait for others to end.
  [[nodiscard]] bool can_start() const;
  void start_next(ClientCore& core, Instant now);
  /// The next one fails unsent, because the call has been interrupted.
  void skip_next();
  /// The core has handed it back.
  void on_completed(Request& request);
  /// Ends a request if it is still the call's, because the Context has failed. False if it was not.
  bool abandon(size_t index);

  [[nodiscard]] std::span<Request> requests() const { return requests_; }
  [[nodiscard]] uint64_t cookie() const { return std::bit_cast<uint64_t>(this); }
  [[nodiscard]] std::thread::id thread() const { return thread_; }

 protected:
  explicit Lineup(Permits& permits) : permits_(permits) {}
  ~Lineup() = default;

  virtual void on_finished(Request& request) = 0;

 private:
  enum class State : uint8_t { kNotOurs, kInDoubt, kUnstarted, kStarted, kPassed, kResumed };

  /// The lowest ranks that have failed on a page in this call.
  struct Lowest {
    uint64_t any = UINT64_MAX;
    uint64_t write = UINT64_MAX;
  };

  [[nodiscard]] size_t index_at(size_t turn) const { return order_.empty() ? turn : order_[turn]; }
  [[nodiscard]] size_t index_of(const Request& request) const { return &request - requests_.data(); }
  [[nodiscard]] Permits::Place place_of(const Request& request) const;
  [[nodiscard]] bool keeps_order(const Request& request) const;
  [[nodiscard]] uint64_t rank_at(size_t index) const;

  [[nodiscard]] uint64_t number_of(const Request& request) const override { return place_of(request).number; }
  Status on_turn(const Request& request) override;
  void on_ended(Request& request) override;

  Permits& permits_;
  std::span<Request> requests_;
  std::thread::id thread_;
  absl::InlinedVector<State, 64> states_;
  std::vector<Permits::Place> places_;  ///< Empty unless some have failed before.
  size_t claimed_ = 0;
  std::vector<uint64_t> misplaced_;  ///< The marks that have yet to be cancelled.
  std::vector<size_t> order_;        ///< In which they start. Empty if that is the array's, and all do.
  absl::btree_map<PageKey, Lowest> failed_;
  uint64_t first_number_ = 0;
  uint64_t cut_at_ = 0;
  bool is_alone_ = false;
  size_t unstarted_ = 0;
  size_t writes_ = 0;  ///< Under way.
  size_t doubts_ = 0;  ///< Whose outcomes can still be had.
  size_t next_ = 0;
  std::vector<PageKey> written_;  ///< In order. Empty unless the call has reads too.
};

}  // namespace pagepool
