#pragma once

#include <sys/stat.h>

#include <future>

#include "runtime/system.h"
#include "runtime/threads.h"

namespace pagepool::checkpoints {

/// Keeps a file's time of change fresh while it lives. The last part of a save takes that for progress, and
/// neither a sync nor reading back would show any. It stops with its process, or with the file system.
class Pulse {
 public:
  explicit Pulse(const Descriptor& file)
      : thread_(start_quiet_thread([&file, ended = end_.get_future().share()] {
          while (ended.wait_for(std::chrono::milliseconds(100)) == std::future_status::timeout)
            ::futimens(file.get(), nullptr);
        })) {}
  ~Pulse() {
    end_.set_value();
    thread_.join();
  }
  Pulse(const Pulse&) = delete;
  Pulse& operator=(const Pulse&) = delete;

 private:
  std::promise<void> end_;
  std::thread thread_;
};

}  // namespace pagepool::checkpoints
