#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "cli/parking.h"
#include "runtime/block_supplier.h"
#include "runtime/endpoint.h"
#include "server/shard.h"
#include "service/counterfoils.h"

namespace pagepool {

/// One shard with its own loop, port and thread. Other threads reach it only through `loop.ask()`.
struct ShardThread {
  ShardThread(const Config& config, const ShardConfig& shard_config, const Address& listen,
              BlockSource& blocks, Endpoint::Log log);
  ~ShardThread();
  ShardThread(const ShardThread&) = delete;
  ShardThread& operator=(const ShardThread&) = delete;

  Loop loop;
  Endpoint endpoint;
  Shard shard;
  std::thread thread;
};

/// A running memory server.
class ServerProcess {
 public:
  /// `profile` is the whole server's: the shards divide its capacity, and take ports from that of its
  /// address. Throws Error, before any shard has joined the pool, if one of them cannot listen on
  /// `listen_hostname`, or if the memory cannot be mapped or used.
  ServerProcess(const Config& config, const ShardProfile& profile, bool zone_is_default,
                const std::string& listen_hostname, MemoryFolder& memory, const Parking& parking);

  [[nodiscard]] const std::vector<std::unique_ptr<ShardThread>>& shards() const { return shards_; }
  /// The random number by which the directory tells this process from others of its name.
  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] const Counterfoils& counterfoils() const { return counterfoils_; }
  void set_credentials(const Credentials& credentials) const;
  void set_stopping(Stopping stopping) const;
  void set_keeping(const Keeping& keeping) const;
  /// What the directory has told any shard to do, for which all then leave the pool. StopSignals::wake() is
  /// called when there is something.
  [[nodiscard]] Evicted take_errand() const;
  /// Throws if the pool will not have this server: Error(denied) if that is for its key.
  void check_accepted() const;

 private:
  uint64_t id_ = random_value<uint64_t>();
  Counterfoils counterfoils_;
  BlockSupplier blocks_;
  std::vector<std::unique_ptr<ShardThread>> shards_;
};

}  // namespace pagepool
