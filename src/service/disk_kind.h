#pragma once

#include <filesystem>

#include "runtime/system.h"

namespace pagepool {

/// As with O_TMPFILE, which an overlay may lack. Empty if it fails.
[[nodiscard]] Descriptor make_nameless_file(const std::filesystem::path& dir);

/// An operator puts this file in a folder to say that its storage outlasts a power cut.
inline constexpr const char* kVouchingFile = "outlasts-power-cuts";

/// Whether files in `dir`, which must be writable, may end with the machine's power. That is so on a tmpfs,
/// on a RAM disk, on whatever lies on either or ignores flushes, and on whatever leads to no disk and no
/// other machine. But for a tmpfs, kVouchingFile overrules that.
[[nodiscard]] bool may_lie_in_memory(const std::filesystem::path& dir);
/// Whether other mounts, even of other machines, may use the same room.
[[nodiscard]] bool may_be_shared(const std::filesystem::path& dir);

}  // namespace pagepool
