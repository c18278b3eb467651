// Between the directory and a client that has its own links to shards.
//
// Shards correct only the mappings that a client uses. These keep the others current, so that an idle client
// needs no directory, and no server that has gone, when it comes back to a region.
#pragma once

#include <vector>

#include "protocol/directory_messages.h"

namespace pagepool {

struct KnownLayout {
  uint32_t region = 0;
  uint64_t index = 0;  ///< The client has every change to it up to here. With zero, it may have nothing.
};

/// Asks for news of these regions too, until they are dropped or the link ends.
struct FollowLayouts {
  static constexpr MessageType kType{83};
  uint64_t mark = 0;
  std::vector<KnownLayout> layouts;
};

/// An agent sends its guests only drops and growths.
struct LayoutNews {
  static constexpr MessageType kType{84};
  Position position;
  uint64_t mark = 0;  ///< Of the last FollowLayouts whose layouts it brings up to `position`.
  std::vector<LocatedRun> runs;
  std::vector<uint32_t> dropped;
  std::vector<PageKey> last_pages;  ///< Of the regions that may have grown.
};

}  // namespace pagepool
