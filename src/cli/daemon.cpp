#include "cli/daemon.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace pagepool {

Endpoint::Log daemon_log(const std::string& name) {
  auto logger = std::make_shared<spdlog::logger>(name, std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_pattern("%Y-%m-%d %H:%M:%S.%f %n: %v");
  return [logger](std::string_view line) { logger->info("{}", line); };
}

void ignore_stray_signals() {
  const auto ignore = [](int number) {
    struct sigaction action {};
    sigaction(number, nullptr, &action);
    // A preloaded profiler has a handler of its own.
    if (action.sa_handler == SIG_DFL) std::ignore = std::signal(number, SIG_IGN);
  };
  // SIGQUIT and SIGABRT ask for a core dump, and keep that meaning.
  for (const int number : {SIGHUP, SIGUSR1, SIGUSR2, SIGALRM, SIGVTALRM, SIGPROF, SIGIO, SIGPWR, SIGSTKFLT,
                           SIGXCPU, SIGXFSZ, SIGTTOU}) {
    ignore(number);
  }
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) ignore(number);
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
