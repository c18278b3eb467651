#include "cli/daemon.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace pagepool {

Endpoint::Log daemon_log(const std::string& name) {
  auto logger = std::make_shared<spdlog::logger>(name, std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_pattern("%Y-%m-%d %H:%M:%S.%f %n: %v");
  return [logger](std::string_view line) { logger->info("{}", line); };
}

StopSignals::StopSignals() {
  sigemptyset(&signals_);
  sigaddset(&signals_, SIGTERM);
  sigaddset(&signals_, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
}

bool StopSignals::wait(Duration timeout) const {
  const timespec limit = to_timespec(timeout);
  return sigtimedwait(&signals_, nullptr, &limit) > 0;
}

}  // namespace pagepool
