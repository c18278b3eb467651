#include "cli/pool_files.h"

#include <fmt/core.h>

#include "runtime/require.h"
#include "runtime/system.h"

namespace pagepool {

const DirectoryEntry& add_directory(Config& config, const Address& address,
                                    const std::filesystem::path& etcd_data,
                                    const std::vector<std::string>& spent_names) {
  require(address.port <= UINT16_MAX - kDirectoryPorts, "--directory: the port is too high");
  for (const DirectoryEntry& other : config.directories) {
    require(other.address.hostname != address.hostname ||
                std::abs(other.address.port - address.port) >= kDirectoryPorts,
            fmt::format("--directory: two on {} must be {} ports apart", address.hostname, kDirectoryPorts));
  }
  for (size_t number = 0;; ++number) {
    DirectoryEntry entry = numbered_directory(number, address, std::filesystem::absolute(etcd_data));
    if (std::ranges::count(config.directories, entry.name, &DirectoryEntry::name) == 0 &&
        std::ranges::count(spent_names, entry.name) == 0)
      return config.directories.emplace_back(std::move(entry));
  }
}

std::vector<std::string> rewrite_pool_files(
    const std::filesystem::path& dir, const std::function<void(Config&)>& step,
    const std::function<void(Config& own, const Config& pool)>& follow) {
  Config pool = load_config_as_written(dir / "pool.toml");
  for (const Role role : kRoles)
    require(pool.credentials.key(role).has_value(), fmt::format("pool.toml lacks the {} key", name_of(role)));
  step(pool);
  // pool.toml goes last, so that a step which was cut short can be run again.
  std::vector<std::pair<std::string, Config>> files;
  for (const auto& [name, role] :
       {std::pair("host.toml", Role::kClient), {"operator.toml", Role::kOperator}}) {
    if (!exists(dir / name)) continue;
    Config own = load_config_as_written(dir / name);
    require(own.credentials.pool == pool.credentials.pool, fmt::format("{} is another pool's", name));
    follow(own, pool);
    files.emplace_back(dir / name, own.limited_to(role));
  }
  files.emplace_back(dir / "pool.toml", pool);
  std::vector<std::string> written;
  for (const auto& [path, contents] : files) write_text(written.emplace_back(path), format_config(contents));
  return written;
}

}  // namespace pagepool
