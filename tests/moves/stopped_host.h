#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>

#include "tests/moves/register.h"

namespace pagepool {

/// A host in a process of its own, which reads the hot page until its lease is refused, and then renews.
/// Make it before this process has threads.
class StoppedHost {
 public:
  /// Shared with that process.
  struct Report {
    Register hot;
    std::atomic<uint64_t> reads = 0;
    std::atomic<uint64_t> wrong_reads = 0;
    std::atomic<Status> refused_read = Status::ok;
    std::atomic<Status> refused_write = Status::ok;
    std::atomic<bool> read_after_renewal = false;
  };

  StoppedHost(const std::string& config, const std::string& region);
  ~StoppedHost();
  StoppedHost(const StoppedHost&) = delete;
  StoppedHost& operator=(const StoppedHost&) = delete;

  [[nodiscard]] Report& report() const { return *report_; }
  /// Returns once the process has stopped.
  void stop() const;
  void resume() const;
  [[nodiscard]] bool has_exited() const;

 private:
  Report* report_;
  pid_t process_;
};

}  // namespace pagepool
