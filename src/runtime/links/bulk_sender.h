#pragma once

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "runtime/links/send_queue.h"
#include "runtime/system.h"

namespace pagepool {

/// Makes the system calls that send a loop's copies, on a thread of its own.
class BulkSender {
 public:
  void send(const Descriptor& socket, SendQueue bytes) {
    {
      const std::lock_guard lock(mutex_);
      jobs_.emplace_back(Descriptor(dup(socket.get())), std::move(bytes));
    }
    work_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (work_.wait(lock, stop, [this] { return !jobs_.empty(); })) {
      auto [socket, bytes] = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      ChunkPool spent;
      pollfd writable{socket.get(), POLLOUT};
      while (bytes.send(socket.get(), spent) && bytes.size() != 0 && !stop.stop_requested())
        poll(&writable, 1, 10);
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any work_;
  std::deque<std::pair<Descriptor, SendQueue>> jobs_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace pagepool
