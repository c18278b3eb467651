#pragma once

#include <vector>

#include "client_core/links/directory_session.h"
#include "client_core/routing/mapping_cache.h"

namespace pagepool {

/// Keeps the layouts of the open regions current, whether or not they are used, and forgets dropped regions.
class LayoutFollower {
 public:
  LayoutFollower(Network& network, const DirectorySession& directory, MappingCache& mappings)
      : network_(network), directory_(directory), mappings_(mappings) {}

  /// Has a question waiting at the directory, if there is one and a region is open.
  void on_turn();
  void on_news(const LayoutNews& news);

 private:
  Network& network_;
  const DirectorySession& directory_;
  MappingCache& mappings_;
  AwaitNews asked_;
  LinkId asked_on_{};  ///< Until the answer comes.
};

}  // namespace pagepool
