#pragma once

#include "directory/table/table.h"
#include "protocol/machine.h"
#include "protocol/settings.h"

namespace pagepool::directory {

/// What the leader has heard from one member.
struct Contact {
  LinkId link{};
  Instant heard{};
  bool seen = false;    ///< It has joined in this term.
  bool proven = false;  ///< It has shown that it knows its id, so it will answer for copies that it is given.
  bool examined = false;  ///< Pages have gone to it and come back, or it held copies when this term began.
  uint64_t settled = 0;
  uint64_t pages_held = 0;
  std::optional<uint64_t> pages_sent;
  Bottleneck sending{};
  Bottleneck receiving{};
  std::vector<NodeId> suspects;
  Instant avoided_until{};
};

/// For each accuser, since when it has been one.
using Accusers = absl::btree_map<NodeId, Instant>;

/// Which members are in touch, and what they say of each other. None of it is committed, and a new leader
/// starts afresh.
class Watch {
 public:
  Watch(const Table& table, const Settings& settings, Instant now);

  /// Takes the time of each event. After a gap the silence may be our own, so it restarts all timers.
  void observe(Instant now);
  [[nodiscard]] Instant now() const { return now_; }
  /// The longest that the leader sleeps.
  [[nodiscard]] Duration tick() const { return std::min(settings_.heartbeat / 2, settings_.grace() / 8); }
  /// How long ago `then` was, as far as this leader has been there to see.
  [[nodiscard]] Duration since(Instant then) const { return now_ - std::max(then, fresh_start_); }
  /// Every member has joined this leader, or has had the time to.
  [[nodiscard]] bool has_gathered() const { return unseen_ == 0 || now_ - began_ > settings_.grace(); }
  /// Changes with everything here but the time.
  [[nodiscard]] uint64_t revision() const { return revision_; }

  void on_admission(NodeId node);
  void on_join(NodeId node, LinkId link, bool proven);
  void on_report(NodeId node, const Report& report);
  void on_close(NodeId node);
  void on_eviction(NodeId node);
  void on_examined(const ServerEntry& server);

  /// `node` must be a member.
  [[nodiscard]] const Contact& contact(NodeId node) const { return contacts_.at(node); }
  [[nodiscard]] bool is_in_touch(NodeId node) const;
  [[nodiscard]] bool is_in_touch(const ServerEntry& server) const;
  [[nodiscard]] bool is_examined(const ServerEntry& server) const;
  /// Its link broke, or it is silent. A node that has yet to find a new leader is neither this nor in touch.
  [[nodiscard]] bool has_lost_touch(NodeId node) const;
  /// In touch and unsuspected: fit to take part in a change.
  [[nodiscard]] bool is_ready(NodeId node) const;
  [[nodiscard]] const absl::btree_map<NodeId, Accusers>& accused() const { return accused_; }
  /// Restarts the clock of an accusation.
  void adjourn(NodeId accused, NodeId accuser) { accused_.at(accused).at(accuser) = now_; }
  /// By all transfers, in this term.
  [[nodiscard]] uint64_t pages_sent() const { return pages_sent_; }

  /// By all members.
  [[nodiscard]] uint64_t pages_held() const { return pages_held_; }

  /// Most servers have stalled lately, so the fault is in what they share.
  [[nodiscard]] bool is_slow_everywhere() const { return now_ < slow_until_; }
  void expect_slowness_for(Duration span) { slow_until_ = now_ + span; }

  /// Gives `node` no new copy for a while.
  void avoid(NodeId node, Duration span);

  /// How much two servers are to be kept apart, since the link between them was found cut.
  enum class Rift : uint8_t { kNone, kHealing, kFresh };
  void record_rift(ServerId one, ServerId other);
  [[nodiscard]] Rift rift(ServerId one, ServerId other) const;

 private:
  struct RiftRecord {
    Instant found{};
    Duration fresh_for{};
  };

  void set_suspects(NodeId node, Contact& contact, std::vector<NodeId> suspects);

  const Settings& settings_;
  Instant now_;
  Instant began_;
  Instant fresh_start_;
  Instant slow_until_ = Instant::min();
  uint64_t revision_ = 1;
  size_t unseen_ = 0;
  uint64_t pages_sent_ = 0;
  uint64_t pages_held_ = 0;
  std::map<NodeId, Contact> contacts_;
  absl::btree_map<NodeId, Accusers> accused_;
  absl::btree_map<std::pair<ServerId, ServerId>, RiftRecord> rifts_;
};

}  // namespace pagepool::directory
