#pragma once

#include "directory/planning/mover.h"

namespace pagepool::directory {

/// Spaces out the starts of moves so that they keep to a rate. A node paces each move that it sends, but
/// cannot know of the many short ones that others send.
class Allowance {
 public:
  /// Whether a move may start. A rate of zero is no limit.
  [[nodiscard]] bool permits(const Term& term, uint64_t bytes_per_second) {
    const auto earned_in = [&](Duration span) {
      return std::chrono::duration<double>(span).count() * static_cast<double>(bytes_per_second) / kPageSize;
    };
    const double most_saved = earned_in(2 * term.watch.tick());
    debt_ = bytes_per_second == 0 ? 0 : std::max(debt_ - earned_in(term.now() - paid_until_), -most_saved);
    paid_until_ = term.now();
    return debt_ <= 0;
  }

  /// Unwritten pages cost nothing to move, so this goes by how much of the sender's reservation is written.
  void charge(const Term& term, const NodeEntry& sender, uint64_t pages) {
    const auto held = static_cast<double>(term.watch.contact(sender.id()).pages_held);
    debt_ += static_cast<double>(pages) * std::min(1.0, held / static_cast<double>(sender.usage.copies));
  }

  /// The moves that were charged for have been cancelled.
  void forgive() { debt_ = 0; }

 private:
  double debt_ = 0;  ///< In pages.
  Instant paid_until_{};
};

}  // namespace pagepool::directory
