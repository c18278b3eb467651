#pragma once

#include <map>
#include <string>

#include "protocol/directory_messages.h"
#include "protocol/settings.h"

namespace pagepool {

/// In this many times Settings::takeover, a server that has no leader dials every directory.
inline constexpr int kTakeoversToBeDialled = 5;

/// The servers and clients that keep coming to a standby in search of the leader. They show what the leader
/// cannot know: that they run, and that another directory is in their reach.
class Seekers {
 public:
  explicit Seekers(const Settings& settings) : settings_(settings) {}

  void on_join(const Join& join, Instant now);
  void on_enrol(const Enrol& enrol, Instant now);
  /// Another directory has begun to lead, and they have yet to try it.
  void on_new_leader(Instant now);
  /// This one no longer leads, and was out of touch with `missed` servers.
  void on_own_term_over(size_t missed, Instant now);
  /// Whether to take over, because somebody has long been seeking. A directory that has just led does so only
  /// if it would do better, so that the lead comes to rest with the one that misses the fewest servers.
  [[nodiscard]] bool need_another_leader(size_t shards, Instant now);

 private:
  struct Search {
    Instant began{};
    Instant latest{};
  };
  /// A shard that has found the leader between two visits comes with a later index, and so starts anew.
  using ShardAtIndex = std::tuple<std::string, uint32_t, uint64_t>;

  /// Nobody who is seeking stays away for longer.
  [[nodiscard]] Duration client_round() const { return 3 * settings_.link_timeout; }
  [[nodiscard]] Duration server_round() const { return kTakeoversToBeDialled * settings_.takeover; }
  void visit(Search& search, Instant now);
  void prolong_trouble(Instant now);
  [[nodiscard]] size_t servers_seeking() const;
  [[nodiscard]] bool is_long(const Search& search, Duration round) const;

  const Settings& settings_;
  std::map<ShardAtIndex, Search> shards_;
  std::map<uint64_t, Search> clients_;  ///< By nonce.

  // What this directory knows of its own reach holds while the trouble lasts, but not for ever.
  size_t missed_ = 0;
  size_t takeovers_ = 0;
  Instant trouble_until_ = Instant::min();
  Instant forget_at_ = Instant::min();

  Duration long_search_{};
  bool has_challenged_ = false;
  Instant next_for_clients_ = Instant::min();
};

}  // namespace pagepool
