#pragma once

#include <deque>
#include <optional>

#include "pool/client.h"
#include "pool/directory_process.h"
#include "pool/operator.h"
#include "pool/shard_process.h"

namespace pagepool::sim {

struct PoolShape {
  Settings settings;
  WireOptions wire;
  Duration etcd_latency = 1ms;
  uint32_t most_shards = 1;      ///< Each server has from one to this many.
  uint32_t virtual_percent = 0;  ///< The share of computers whose clocks can stop.
  uint32_t zones = 0;            ///< Zero gives each server its own.
  uint64_t shard_capacity_pages = uint64_t{1} << 20U;
  bool link_trials = false;        ///< Without limited ports, a trial would never find a queue.
  Work shard_work;                 ///< By default a shard takes no time.
  Levels first_levels = kLevels;   ///< Of each directory's first start. The pool is made at their newest.
  bool tapes_directories = false;  ///< Their first starts can go back to an image in which they run.
};

/// One start of a memory server.
struct Server {
  enum class State : uint8_t {
    kRunning,
    kCrashed,
    kSwitchedOff,
    kKilled,  ///< Its memory is left, for Pool::revive().
  };

  ShardProfile profile;
  Computer* computer = nullptr;
  std::vector<ShardProcess*> shards;
  State state = State::kRunning;
  Time stopped_at = kEndOfTime;
  const Server* earlier = nullptr;  ///< Whose memory it started with.
  const Server* later = nullptr;
  bool is_taped = false;  ///< Its one shard can go back to an image in which it runs.

  /// The last start that has had its memory.
  [[nodiscard]] const Server& latest() const { return later != nullptr ? later->latest() : *this; }
  [[nodiscard]] const std::string& name() const { return profile.server; }
  [[nodiscard]] bool running() const { return state == State::kRunning; }
};

/// Every process of a simulated pool, dead ones included.
class Pool {
 public:
  /// Starts etcd and three directories.
  Pool(World& world, const PoolShape& shape);

  World& world() { return wire_.world(); }
  Wire& wire() { return wire_; }
  Etcd& etcd() { return etcd_; }
  Operator& admin() { return *admin_; }
  [[nodiscard]] const Settings& settings() const { return shape_.settings; }

  Server& add_server() { return add_server(shape_.shard_capacity_pages); }
  Server& add_server(uint64_t shard_capacity_pages);
  /// Called for each server that starts.
  std::function<void(Server&, ShardConfig&)> configure = [](Server& /*server*/, ShardConfig& /*config*/) {};
  Server& start(const ShardProfile& profile, Computer& computer, const Server* earlier = nullptr);
  /// Starts a new, empty process in the place of one that is dead.
  Server& restart(const Server& dead);
  /// Starts a new process with the memory of one that was killed.
  Server& revive(Server& killed);
  /// `state` says whether this is a fault, or a step that the directory has called safe.
  void stop(Server& server, Server::State state);
  std::deque<Server>& servers() { return servers_; }
  [[nodiscard]] std::vector<Server*> running_servers();
  std::deque<ShardProcess>& shards() { return shards_; }
  /// The shard that is or was that member, or null if no shard has heard that it is.
  [[nodiscard]] ShardProcess* shard(ShardId id);

  Computer& add_computer(const std::string& name);
  Client& add_client(Computer& computer, const Client::Identity& identity = {});

  /// The latest start of each.
  [[nodiscard]] const std::vector<DirectoryProcess*>& directories() const { return directories_; }
  /// Starts again each directory that has exited.
  void restart_directories();
  [[nodiscard]] DirectoryProcess* leader() const;

 private:
  PoolShape shape_;
  Wire wire_;
  Etcd etcd_;
  std::vector<Address> addresses_;
  std::deque<DirectoryProcess> directory_starts_;
  std::vector<DirectoryProcess*> directories_;
  std::deque<Server> servers_;
  std::deque<ShardProcess> shards_;
  std::deque<Client> clients_;
  std::optional<Operator> admin_;
  uint32_t named_servers_ = 0;
};

}  // namespace pagepool::sim
