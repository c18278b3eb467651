// What long-running commands share.
#pragma once

#include <csignal>
#include <string>

#include "runtime/endpoint.h"

namespace pagepool {

class LogRelay;

/// Writes each line to stderr with the time and `name`. Any thread may call it, and it never waits.
[[nodiscard]] Endpoint::Log daemon_log(const std::string& name);
/// The same through a relay, so that no line is lost if the process becomes another program.
[[nodiscard]] Endpoint::Log daemon_log(const std::string& name, const LogRelay& relay);

/// Ignores the signals that would end the process although nobody meant them to, such as the SIGHUP of a
/// closed terminal or of a log rotation. A program that it execs ignores them too.
void ignore_stray_signals();

/// Whether systemd started the process, as a unit of Type=notify.
[[nodiscard]] bool is_a_unit();
/// Tells systemd, if so.
void report_ready();
/// The line that `systemctl status` shows.
void report_status(const std::string& text);

/// Replaces this process's program with the one that is now at the path from which it was started, and gives
/// that the same arguments. Throws if it cannot.
[[noreturn]] void become_installed_program();

/// Holds back SIGTERM and SIGINT for wait(). Make it before any thread, since threads inherit the mask.
class StopSignals {
 public:
  StopSignals();
  /// wait() also runs `on_hangup` when SIGHUP has come.
  explicit StopSignals(std::function<void()> on_hangup);

  /// Whether one of them had come, or came within `timeout`. Each is reported once.
  [[nodiscard]] bool wait(Duration timeout) const;
  /// Ends the main thread's present or next wait(). Any thread may call it.
  static void wake();

 private:
  sigset_t signals_{};
  std::function<void()> on_hangup_;
};

}  // namespace pagepool
