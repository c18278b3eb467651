// The three files that `pagepool init` writes.
#pragma once

#include <functional>

#include "runtime/config.h"

namespace pagepool {

/// Adds a directory with the first free name. Throws Error(invalid) if its ports cannot be had.
const DirectoryEntry& add_directory(Config& config, const Address& address,
                                    const std::filesystem::path& etcd_data,
                                    const std::vector<std::string>& spent_names = {});

/// Has `step` change what pool.toml holds, and `follow` bring each other file in line with it. Returns the
/// files that it wrote.
std::vector<std::string> rewrite_pool_files(
    const std::filesystem::path& dir, const std::function<void(Config&)>& step,
    const std::function<void(Config& own, const Config& pool)>& follow);

}  // namespace pagepool
