#pragma once

#include <vector>

#include "client_core/links/directory_session.h"
#include "client_core/routing/mapping_cache.h"

namespace pagepool {

/// Asks the directory where pages are when no shard can say, and no more often than is of use.
class Locator {
 public:
  Locator(Network& network, const Settings& settings, DirectorySession& directory, MappingCache& mappings)
      : network_(network), settings_(settings), directory_(directory), mappings_(mappings) {}

  /// Does nothing if the directory is away, or has just been asked about these pages.
  void ask(PageKey key, Instant now);
  /// Whether an open region still had the size that this client knows at some time from `since` on. If that
  /// is not known, it asks, unless it awaits too many answers already.
  [[nodiscard]] bool confirms_size(uint32_t region, Instant since, Instant now);
  /// Ignores a reply that is not to one of its own calls. Returns whether any mapping changed.
  [[nodiscard]] bool on_reply(const RegionReply& reply, Instant now);

 private:
  struct Inquiry {
    uint64_t tag = 0;  ///< Zero once it is answered.
    Range range;
    LinkId link{};
    Instant until{};  ///< No other call asks about `range` before this.
  };

  struct SizeCheck {
    uint64_t tag = 0;
    uint32_t region = 0;
    LinkId link{};
    Instant asked{};
  };

  [[nodiscard]] bool on_size(const RegionReply& reply);

  Network& network_;
  const Settings& settings_;
  DirectorySession& directory_;
  MappingCache& mappings_;
  std::vector<Inquiry> inquiries_;
  std::vector<SizeCheck> size_checks_;  ///< Those that are unanswered.
  /// When each region's last check that found no growth was sent.
  absl::btree_map<uint32_t, Instant> confirmed_;
};

}  // namespace pagepool
