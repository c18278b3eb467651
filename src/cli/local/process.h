// Starts and finds the background processes of a local pool.
//
// A process holds a POSIX lock on its pid file, which lasts through exec() and ends with the process. The
// kernel names the lock's holder, so a stale or edited file can never make us signal somebody else.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/system.h"

namespace pagepool {

/// Runs this program with `arguments` in a session of its own, on `cores` if there are any.
void start_process(const std::vector<std::string>& arguments, const std::vector<uint32_t>& cores,
                   const std::filesystem::path& pid_file, const std::filesystem::path& log_file);

[[nodiscard]] std::optional<pid_t> running_process(const std::filesystem::path& pid_file);

/// A handle on the holder of a pid file, if it has one, which stays right when pids are reused.
class ProcessHandle {
 public:
  explicit ProcessHandle(const std::filesystem::path& pid_file);

  explicit operator bool() const { return static_cast<bool>(handle_); }
  /// SIGKILL, which also ends a stopped process.
  void kill() const;
  /// Whether it is gone, and its ports are free, within `timeout`.
  [[nodiscard]] bool ends_within(Duration timeout) const;

 private:
  Descriptor handle_;
};

}  // namespace pagepool
