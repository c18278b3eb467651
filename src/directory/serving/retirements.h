#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Knows which retired clients may still have a write under way, so that one client's unfinished write holds
/// up nobody else's fence. Once a retirement has reached every shard it is final, so no later fault makes a
/// takeover wait for it again.
///
/// None of this is stored. A new leader takes it that a client of any name has just been retired.
class Retirements {
 public:
  /// What is left of a client that has gone.
  struct Retiree {
    std::vector<ClientId> ids;  ///< All that it has had.
    std::string name;
    std::optional<std::string> job;  ///< Unless that is untold.
  };

  explicit Retirements(Term& term) : term_(term), any_name_(term.table.totals().index), awaited_(any_name_) {}

  /// Call it after the retirement of `id` has been recorded. Without `retiree.ids`, its writes hold up
  /// everybody.
  void add(ClientId id, Retiree retiree);
  void run();

  /// Whether no write can land from a client that was retired by `index`, and that `is_meant`.
  [[nodiscard]] bool have_stopped(uint64_t index, const std::function<bool(const Retiree&)>& is_meant) const;

  /// At or after the retirement of every client with this name whose writes may yet land.
  [[nodiscard]] uint64_t index_for(const std::string& name) const;
  /// Whether no write can land from a client with this name that was retired by `index`, which index_for()
  /// has given.
  [[nodiscard]] bool has_name_stopped(uint64_t index, const std::string& name) const;

 private:
  static constexpr size_t kMostRemembered = 65536;

  struct Recent {
    uint64_t index = 0;
    Retiree retiree;
  };

  [[nodiscard]] bool is_idle() const { return any_name_ <= stopped_ && by_name_.empty() && writing_.empty(); }
  /// Empty if this leader never knew the client, or has forgotten it.
  [[nodiscard]] std::optional<Retiree> find(ClientId id) const;

  Term& term_;
  uint64_t any_name_;
  uint64_t awaited_;      ///< It stands still until it is reached, since shards are always a little behind.
  uint64_t stopped_ = 0;  ///< Of the clients retired by then, only those in `writing_` have not stopped.
  absl::btree_map<std::string, uint64_t> by_name_;
  absl::btree_map<ClientId, Recent> recent_;  ///< Those retired since `stopped_`.
  absl::btree_map<ClientId, Retiree> writing_;
};

}  // namespace pagepool::directory
