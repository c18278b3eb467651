#pragma once

#include "runtime/system.h"

namespace pagepool {

/// Points stdout and stderr at a child process, which takes every line at once and passes it on through a
/// LogQueue. It serves programs that this process runs or becomes, and ends when the last of them has.
class LogRelay {
 public:
  /// Before this process has a second thread, or a process_log().
  LogRelay();
  /// Gives stderr back, once what was written has been passed on or seems to be stuck.
  ~LogRelay();
  LogRelay(const LogRelay&) = delete;
  LogRelay& operator=(const LogRelay&) = delete;

 private:
  Descriptor log_;
  pid_t child_ = 0;
};

}  // namespace pagepool
