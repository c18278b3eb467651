#pragma once

#include <filesystem>

namespace pagepool {

/// Whether files in `dir`, which must be writable, may end with the machine's power. That is so on a tmpfs,
/// on a RAM disk, and on an overlay, a loop device or a mapped device that lies on either.
[[nodiscard]] bool may_lie_in_memory(const std::filesystem::path& dir);

}  // namespace pagepool
