#pragma once

#include "pool/pool.h"

namespace pagepool::sim {

/// Does for the servers that start from now on what a server's main thread does: it ends the process when the
/// directory says so, and starts the next one on the same memory.
class Errands {
 public:
  enum class Disk : uint8_t { kSound, kMissing };

  explicit Errands(Pool& pool);

  /// Whether the directory has said that the machines may be switched off.
  [[nodiscard]] static bool are_parked(const Json& status);
  /// Switches a parked server's machine off, and on again after `outage`.
  void cycle_power(Server& server, Duration outage, Disk disk);
  /// Starts the next process, which has read the memory back from disk.
  Server& unpark(Server& ended);
  /// The last process that had the memory which is in that server's parked file.
  [[nodiscard]] Server& on_disk(const std::string& name);

 private:
  struct File {
    const Server* parker = nullptr;
    std::vector<Vintage> vintages;
  };

  /// Returns the process whose memory the server goes on with.
  Server& park(Server& ended);
  void run(Server& server);
  void start_after(Duration delay, Server& ended, Parked parked);

  Pool& pool_;
  std::map<std::string, File> files_;  ///< None is ever deleted, as if each server were killed just before.
  Parked parked_;                      ///< For the server that is being started.
};

}  // namespace pagepool::sim
