#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "runtime/system.h"

namespace pagepool {

/// One process of a local pool, with all that is needed to start it again.
struct LocalProcess {
  std::string name;
  std::string command;  ///< "etcd", "directory" or "server".
  std::vector<std::string> arguments;
  std::vector<uint32_t> cores;
  std::string address;
  std::string http;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalProcess, name, command, arguments, cores, address, http)

/// What a local pool's next server will be like.
struct LocalServer {
  uint64_t memory = 0;
  uint32_t shards = 0;
  bool overcommit = false;
  uint32_t first_cpu = 0;
  uint32_t cpus = 0;  ///< Zero leaves it unpinned.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalServer, memory, shards, overcommit, first_cpu, cpus)

struct LocalPlan {
  std::vector<LocalProcess> processes;
  LocalServer next_server;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalPlan, processes, next_server)

/// The folder of `pagepool up`. One command at a time has it: the constructor waits for its turn.
class PoolFolder {
 public:
  explicit PoolFolder(const std::filesystem::path& path);
  ~PoolFolder();
  PoolFolder(const PoolFolder&) = delete;
  PoolFolder& operator=(const PoolFolder&) = delete;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path config_file() const { return path_ / "pool.toml"; }
  [[nodiscard]] std::filesystem::path pid_file(const LocalProcess& process) const {
    return path_ / (process.name + ".pid");
  }
  [[nodiscard]] std::filesystem::path log_file(const LocalProcess& process) const {
    return path_ / (process.name + ".log");
  }
  /// An etcd member's data, or nothing.
  [[nodiscard]] std::filesystem::path data_folder(const LocalProcess& process) const {
    return path_ / process.name;
  }

  [[nodiscard]] bool has_pool() const { return exists(plan_file()); }
  /// Where `pagepool stop` has put the servers' memory.
  [[nodiscard]] std::vector<std::filesystem::path> parked_files() const;
  /// Throws Error(invalid) unless has_pool().
  [[nodiscard]] LocalPlan plan() const;
  void save(const LocalPlan& plan) const;

  void start(const LocalProcess& process) const;
  /// Kills those that run, waits for them to go, and returns how many they were.
  size_t stop(std::span<const LocalProcess> processes) const;
  /// Stops every process, and removes all that `up` made but the logs.
  size_t discard() const;

 private:
  [[nodiscard]] std::filesystem::path plan_file() const { return path_ / "processes.json"; }
  [[nodiscard]] std::filesystem::path lock_file() const { return path_ / "pagepool.lock"; }

  std::filesystem::path path_;
  Descriptor lock_;
};

}  // namespace pagepool
