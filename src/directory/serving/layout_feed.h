#pragma once

#include <deque>
#include <map>

#include "directory/term/term.h"
#include "protocol/layout_messages.h"

namespace pagepool::directory {

/// Tells clients what has changed in the layouts that they hold. It answers in rounds and at a bounded pace,
/// so that neither a drain nor a failover brings every client to the directory at once.
class LayoutFeed {
 public:
  explicit LayoutFeed(Term& term) : term_(term) {}

  /// False if no working client would ask this.
  [[nodiscard]] bool on_ask(LinkId link, AwaitNews ask);
  /// Returns when it has more to send.
  [[nodiscard]] Instant run();

 private:
  struct Asker {
    std::vector<KnownLayout> layouts;
    uint64_t index = 0;  ///< The lowest of theirs.
  };

  void look_for_emptied_servers();
  void begin_round();
  [[nodiscard]] LayoutNews news_for(const Asker& asker) const;

  Term& term_;
  std::map<LinkId, Asker> askers_;
  std::deque<LinkId> line_;  ///< Those askers that are to be answered now.
  Trigger round_;
  uint64_t looked_at_ = 0;
  /// When a server last became empty. It is about to be called safe to switch off, so that news waits for no
  /// round.
  uint64_t emptied_at_ = 0;
  Instant paid_to_{};
};

}  // namespace pagepool::directory
