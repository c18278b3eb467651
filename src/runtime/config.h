// The pool's TOML file, which clients, servers, directories and operators all read. See
// docs/reference/configuration.md.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/settings.h"
#include "runtime/credentials.h"

namespace pagepool {

/// One [[directory]]. A client's file needs only `name` and `address`; an address left out has port 0.
struct DirectoryEntry {
  std::string name;
  Address address;
  Address http;  ///< Metrics, the health check and the dashboard.
  Address etcd_client;
  Address etcd_peer;
  std::filesystem::path etcd_data;  ///< Once loaded, a relative path has been joined to the file's folder.
};

inline constexpr const char* kLoopback = "127.0.0.1";
inline constexpr int kDirectoryPorts = 4;

/// The entry "d<number>", on kDirectoryPorts ports from that of `address`. HTTP stays on loopback.
[[nodiscard]] DirectoryEntry numbered_directory(size_t number, const Address& address,
                                                const std::filesystem::path& data_folder);

struct Config {
  Credentials credentials;
  std::vector<DirectoryEntry> directories;
  Settings settings;
  bool require_agent = false;  ///< Clients never connect directly.

  [[nodiscard]] std::vector<Address> directory_addresses() const;
  /// Throws Error(invalid) if there is none of that name.
  [[nodiscard]] const DirectoryEntry& directory(std::string_view name) const;
  /// Without the keys of the roles above `role`.
  [[nodiscard]] Config limited_to(Role role) const;
};

/// Reads `path`, or $PAGEPOOL_CONFIG if that is empty. Throws Error(invalid) that names the file, line and
/// cause.
[[nodiscard]] Config load_config(const std::filesystem::path& path);
/// For a file that is to be written again, and copied elsewhere: its relative paths stay so.
[[nodiscard]] Config load_config_as_written(const std::filesystem::path& path);

/// The text of a file that load_config() reads back as `config`.
[[nodiscard]] std::string format_config(const Config& config);

/// As in the file.
[[nodiscard]] std::string format_pool_id(PoolId pool);

/// A new pool id and three new keys.
[[nodiscard]] Credentials generate_credentials();

}  // namespace pagepool
