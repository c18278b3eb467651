#pragma once

#include "client_core/links/directory_session.h"
#include "client_core/routing/mapping_cache.h"

namespace pagepool {

/// Keeps the layouts of the open regions current, whether or not they are used, and forgets dropped regions.
class LayoutFollower {
 public:
  LayoutFollower(Network& network, DirectorySession& directory, MappingCache& mappings)
      : network_(network), directory_(directory), mappings_(mappings) {}

  /// Tells the directory of the open regions that it has not heard of on this link.
  void on_turn();
  /// False if no working directory would have sent it.
  [[nodiscard]] bool on_news(const LayoutNews& news);

 private:
  Network& network_;
  DirectorySession& directory_;
  MappingCache& mappings_;
  LinkId link_{};
  uint64_t openings_ = 0;  ///< How many of MappingCache::openings() the directory knows of, on that link.
};

}  // namespace pagepool
