#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// What a new copy needs of its node.
struct Need {
  uint64_t pages = 0;
  const NodeEntry* beside = nullptr;       ///< The replica that it will be paired with.
  const NodeEntry* replacing = nullptr;    ///< The replica that is moving.
  const ServerEntry* preferred = nullptr;  ///< Wins unless it is unsafe or full.
  bool urgent = false;                     ///< A poor place is better than none.
  bool repairs = false;           ///< An overcommitted node has room for it only while it has memory left.
  bool keep_zones_apart = false;  ///< No place is better than one in the zone of `beside`.
};

/// What is wrong with a place for a copy, the worst first. The lowest is best.
struct Drawbacks {
  bool unfit = false;  ///< It is sick, or has yet to pass its exam.
  bool draining = false;
  bool crowded = false;  ///< It has room only once it has freed something, such as its remnants.
  bool rift = false;
  bool same_zone = false;
  bool unwanted = false;
  bool new_partner = false;  ///< One of the pair has enough partners already.

  auto operator<=>(const Drawbacks&) const = default;
};

struct Offer {
  const NodeEntry* node = nullptr;
  Drawbacks drawbacks;
  uint64_t shared = 0;  ///< Pages that the two servers share already.
};

/// Decides where copies go.
class Chooser {
 public:
  explicit Chooser(const Term& term) : term_(term) {}

  /// The servers whose shards have all joined and are ready, draining ones included.
  [[nodiscard]] const std::vector<const ServerEntry*>& ready_servers();
  /// Neither sick nor waiting to pass its exam.
  [[nodiscard]] bool is_fit(const ServerEntry& server) const {
    return !server.is_sick() && !is_on_trial(server);
  }
  /// It has yet to pass its exam, and there is another server that could give one.
  [[nodiscard]] bool is_on_trial(const ServerEntry& server) const;
  /// The ready servers that are fit and not draining.
  [[nodiscard]] std::vector<const ServerEntry*> takers();
  /// The emptiest of the places with the fewest drawbacks, or null.
  [[nodiscard]] const NodeEntry* choose(const Need& need);
  /// Empty if the copy must not go to `server`.
  [[nodiscard]] std::optional<Offer> offer(const ServerEntry& server, const Need& need) const;
  /// Whether an elective move may bring `pages` to this very node.
  [[nodiscard]] bool accepts(const NodeEntry& node, uint64_t pages) const;

 private:
  [[nodiscard]] const NodeEntry* choose_shard(const ServerEntry& server, const Need& need,
                                              bool at_once) const;
  [[nodiscard]] bool has_room(const NodeEntry& node, const Need& need, bool at_once) const;

  const Term& term_;
  Trigger refresh_;
  std::vector<const ServerEntry*> ready_;
  uint64_t largest_capacity_ = 1;
};

/// Whether two servers are partners, or could be without either having too many.
[[nodiscard]] bool may_pair(const ServerEntry& one, const ServerEntry& other);
/// The pages that `node` has not reserved for its copies.
[[nodiscard]] uint64_t unreserved_pages(const NodeEntry& node);
/// The pages that `node` has not reserved for its copies or its remnants.
[[nodiscard]] uint64_t free_pages(const NodeEntry& node);

}  // namespace pagepool::directory
