#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace pagepool::assembler {

/// Another process of this program. It is killed if it is still running when this is destroyed.
class WorkerProcess {
 public:
  explicit WorkerProcess(std::vector<std::string> arguments);
  ~WorkerProcess();
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] bool running();

 private:
  pid_t pid_ = 0;
  bool ended_ = false;
};

}  // namespace pagepool::assembler
