#pragma once

#include <filesystem>

#include "runtime/system.h"

namespace pagepool {

/// As with O_TMPFILE, which an overlay may lack. Empty if it fails.
[[nodiscard]] Descriptor make_nameless_file(const std::filesystem::path& dir);

/// Whether files in `dir`, which must be writable, may end with the machine's power. That is so on a tmpfs,
/// on a RAM disk, on whatever lies on either, and on whatever leads to no disk and no other machine.
[[nodiscard]] bool may_lie_in_memory(const std::filesystem::path& dir);

}  // namespace pagepool
