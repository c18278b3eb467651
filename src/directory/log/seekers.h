#pragma once

#include <map>
#include <string>

#include "directory/table/table.h"
#include "protocol/settings.h"

namespace pagepool {

/// In this many times Settings::takeover, a server that has no leader dials every directory.
inline constexpr int kTakeoversToBeDialled = 5;

/// The servers that keep coming to a standby in search of the leader. They show what the leader cannot know:
/// that they run, and that another directory is in their reach.
class Seekers {
 public:
  Seekers(const Table& table, const Settings& settings) : table_(table), settings_(settings) {}

  void on_join(const std::string& server, Instant now);
  /// Another directory has begun to lead, and they have yet to try it.
  void on_new_leader();
  /// This one no longer leads.
  void on_own_term_over(Instant now);
  /// Whether to take over, because half of the servers have long been seeking. A directory that has done so
  /// does not again until they have found a leader, so that directories cannot take turns for ever.
  [[nodiscard]] bool need_another_leader(Instant now);

 private:
  struct Search {
    Instant began{};
    Instant latest{};
  };

  [[nodiscard]] bool are_half(size_t seekers) const;

  const Table& table_;
  const Settings& settings_;
  std::map<std::string, Search> searches_;
  bool has_challenged_ = false;
  Instant barred_until_ = Instant::min();
};

}  // namespace pagepool
