#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Takes one snapshot. Every shard holds back the regions' writes and finishes those under way, and once all
/// have done so they go on. A shard that tires of the wait spoils that try, and another follows.
class SnapshotCutter {
 public:
  enum class Progress : uint8_t { kWaiting, kTaken, kGivenUp };

  /// The regions must stay as they are meanwhile.
  SnapshotCutter(Term& term, std::vector<Region> regions);

  [[nodiscard]] Progress advance();
  void give_up() { term_.snapshots.end(id_, "a server did not answer in time, or the caller had gone"); }

  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] const std::string& obstacle() const { return obstacle_; }

 private:
  [[nodiscard]] Progress try_to_close();
  [[nodiscard]] bool have_all_reopened(const SnapshotBook::Entry& entry) const;

  Term& term_;
  std::vector<Region> regions_;
  Instant deadline_;
  Instant next_try_{};
  uint64_t id_ = 0;  ///< Of the latest try.
  bool is_trying_ = false;
  std::string obstacle_ = "a server is out of touch";
};

}  // namespace pagepool::directory
