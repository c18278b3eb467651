// What long-running commands share.
#pragma once

#include <csignal>
#include <string>

#include "runtime/endpoint.h"

namespace pagepool {

/// Writes each line to stderr with the time and `name`. Any thread may call it.
[[nodiscard]] Endpoint::Log daemon_log(const std::string& name);

/// Holds back SIGTERM and SIGINT for wait(). Make it before any thread, since threads inherit the mask.
class StopSignals {
 public:
  StopSignals();

  /// Whether one of them had come, or came within `timeout`. Each is reported once.
  [[nodiscard]] bool wait(Duration timeout) const;

 private:
  sigset_t signals_{};
};

}  // namespace pagepool
