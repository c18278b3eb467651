#pragma once

#include <absl/container/btree_map.h>

#include "server/links/directory_link.h"
#include "server/shard_context.h"

namespace pagepool {

/// Joins the members that reach no directory to this shard's leader. Two such partners would otherwise hold
/// up every fence, and cannot be evicted, since they have the only copies of their pages.
class Detours {
 public:
  Detours(ShardContext& context, const DirectoryLink& directory) : context_(context), directory_(directory) {}
  ~Detours();
  Detours(const Detours&) = delete;
  Detours& operator=(const Detours&) = delete;

  /// Takes over `link`, which is from a member.
  void open(LinkId link);
  /// False unless `link` is one of these.
  [[nodiscard]] bool pass_on(LinkId link, const Frame& frame);
  /// Closes both of its links, if it is one of these.
  void close(LinkId link);
  /// Closes those that their users should have ended long ago.
  void prune();

 private:
  struct End {
    LinkId other{};
    Instant opened{};
  };

  ShardContext& context_;
  const DirectoryLink& directory_;
  absl::btree_map<LinkId, End> ends_;
};

}  // namespace pagepool
