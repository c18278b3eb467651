#pragma once

#include <optional>

#include "runtime/system.h"

namespace pagepool {

/// A DraftFile that is also removed if SIGTERM, SIGINT or SIGHUP ends the program. There is one at a time.
class GuardedDraft {
 public:
  GuardedDraft(const std::filesystem::path& path, mode_t mode);
  ~GuardedDraft();
  GuardedDraft(const GuardedDraft&) = delete;
  GuardedDraft& operator=(const GuardedDraft&) = delete;

  const DraftFile* operator->() const { return &*draft_; }

 private:
  std::optional<DraftFile> draft_;
};

}  // namespace pagepool
