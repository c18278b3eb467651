#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "client_core/common/kept_places.h"
#include "protocol/client_messages.h"
#include "protocol/machine.h"

namespace pagepool::agent {

/// The attempts that wait for room on each link to a shard, or at a server. Guests take turns, so one with
/// many attempts does not delay one with few, and each guest's keep their order, but for one that repeats an
/// attempt which ran out of time.
class Lines {
 public:
  struct Attempt {
    Access access;
    std::vector<std::byte> payload;
  };

  [[nodiscard]] bool has_line(LinkId link) const { return lines_.contains(link); }
  [[nodiscard]] bool has_room_for(Bytes payload) const { return bytes_ + size_of(payload) <= kMostBytes; }
  /// The first link after `link` that has a line, or none.
  [[nodiscard]] LinkId next_after(LinkId link) const;

  /// Returns the turn that the attempt has been given, which is never zero.
  [[nodiscard]] uint64_t add(LinkId link, const Access& access, Bytes payload, Instant now);
  // The link must have a line.
  [[nodiscard]] uint64_t first_tag(LinkId link) const {
    return lines_.at(link).attempts.begin()->first.second;
  }
  [[nodiscard]] Attempt take_first(LinkId link);
  Attempt remove(LinkId link, uint64_t turn, uint64_t tag);
  /// An attempt has run out of time, with that turn or zero if it had been sent. The guest's next attempt for
  /// the page comes no later.
  void keep_turn(ClientId guest, PageKey key, uint64_t turn, Instant now) {
    kept_.keep({guest, key}, std::max(turn, kFront), now);
  }

 private:
  static constexpr uint64_t kFront = 1;
  static constexpr size_t kMostBytes = size_t{64} << 20U;

  using Place = std::pair<uint64_t, uint64_t>;  ///< A turn and a tag.
  struct Share {
    uint64_t last_turn = 0;
    uint32_t attempts = 0;
  };
  struct Line {
    uint64_t turn = kFront;  ///< The latest of any attempt that left from the front.
    absl::btree_map<Place, Attempt> attempts;
    absl::btree_map<ClientId, Share> shares;  ///< Of the guests that have attempts here.
  };

  [[nodiscard]] static size_t size_of(Bytes payload) { return sizeof(Attempt) + payload.size(); }
  Attempt take(LinkId link, Place place);

  absl::btree_map<LinkId, Line> lines_;
  KeptPlaces<std::pair<ClientId, PageKey>> kept_;
  size_t bytes_ = 0;
};

}  // namespace pagepool::agent
