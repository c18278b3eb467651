#pragma once

#include <list>
#include <mutex>
#include <thread>

#include "runtime/event_queue.h"
#include "runtime/links/send_queue.h"

namespace pagepool {

/// A thread that makes the system calls of a server's copies, so that no access waits behind them.
///
/// A loop gives it a link's socket, and from then on reads and writes that link through rings in memory.
class Courier {
 public:
  /// What a loop gets in exchange for a socket.
  struct Rings {
    Descriptor bells;
    std::unique_ptr<SharedRings> rings;
  };

  Courier();
  ~Courier();
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;

  /// Any thread. Gives no rings, and leaves `socket` alone, if memory or descriptors are short.
  [[nodiscard]] Rings take(Descriptor& socket);

 private:
  struct Route {
    Descriptor socket;
    Rings loop;
    SendQueue to_socket;
    SendQueue to_loop;
    bool readable = true;
    bool rung = true;
  };

  void run();
  [[nodiscard]] bool look(Duration timeout);
  /// False once either end has closed.
  [[nodiscard]] bool carry(Route& route);

  EventQueue queue_;
  Descriptor bell_;
  std::mutex mutex_;
  std::list<Route> taken_;
  std::list<Route> routes_;
  ChunkPool chunks_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace pagepool
