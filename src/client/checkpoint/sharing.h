#pragma once

#include "client/checkpoint/manifest.h"

namespace pagepool::checkpoints {

/// Who may use what a save makes: its own user, and the folder's group if the folder is set up for one. The
/// umask can take more away, but the usual one would leave the pages open to every local user.
class Sharing {
 public:
  /// `folder` must exist.
  explicit Sharing(const Path& folder);

  [[nodiscard]] mode_t file_mode() const;
  /// Leaves one that is there already. It makes no folder above it.
  void make_subfolder(const Path& path) const;

 private:
  mode_t group_ = 0;  ///< The folder's bits for its group, or none.
};

}  // namespace pagepool::checkpoints
