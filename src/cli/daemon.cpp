#include "cli/daemon.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/auxv.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <cstdlib>
#include <cstring>

#include "protocol/names.h"
#include "service/log_queue.h"

namespace pagepool {
namespace {

class QueuedSink final : public spdlog::sinks::base_sink<std::mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    queue_.write({line.data(), line.size()});
  }
  void flush_() override { queue_.flush(); }

 private:
  LogQueue& queue_ = process_log();
};

Endpoint::Log log_to(spdlog::sink_ptr sink, const std::string& name) {
  auto logger = std::make_shared<spdlog::logger>(name, std::move(sink));
  logger->set_pattern("%Y-%m-%d %H:%M:%S.%f %n: %v");
  return [logger](std::string_view line) { logger->info("{}", escape_c1_controls(line)); };
}

}  // namespace

Endpoint::Log daemon_log(const std::string& name) { return log_to(std::make_shared<QueuedSink>(), name); }

Endpoint::Log daemon_log(const std::string& name, const LogRelay& /*relay*/) {
  return log_to(std::make_shared<spdlog::sinks::stderr_sink_mt>(), name);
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

static const char* notify_socket() {
  return std::getenv("NOTIFY_SOCKET");  // NOLINT(concurrency-mt-unsafe): we never set it.
}

bool is_a_unit() { return notify_socket() != nullptr; }

static void notify(std::string_view news) {
  const char* variable = notify_socket();
  if (variable == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t size = std::string_view(variable).copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(socket.get(), news.data(), news.size(), MSG_NOSIGNAL, reinterpret_cast<const sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + size);
}

void report_ready() { notify("READY=1"); }

void report_status(const std::string& text) { notify("STATUS=" + text.substr(0, text.find('\n'))); }

void become_installed_program() {
  std::string line = read_text("/proc/self/cmdline");
  std::vector<char*> arguments;
  for (size_t at = 0; at < line.size(); at += std::strlen(&line[at]) + 1) arguments.push_back(&line[at]);
  arguments.push_back(nullptr);
  // Unlike /proc/self/exe, this follows a link that has been pointed at another release.
  const auto* path =
      reinterpret_cast<const char*>(getauxval(AT_EXECFN));  // NOLINT(performance-no-int-to-ptr)
  process_log().flush();
  execv(path, arguments.data());
  throw_errno(std::string("cannot start ") + path);
}

StopSignals::StopSignals() {
  sigemptyset(&signals_);
  sigaddset(&signals_, SIGTERM);
  sigaddset(&signals_, SIGINT);
  sigaddset(&signals_, SIGURG);
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
}

StopSignals::StopSignals(std::function<void()> on_hangup) : StopSignals() {
  on_hangup_ = std::move(on_hangup);
  sigaddset(&signals_, SIGHUP);  // Linux keeps a blocked signal pending even if it is ignored.
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
}

bool StopSignals::wait(Duration timeout) const {
  const timespec limit = to_timespec(timeout);
  const int number = sigtimedwait(&signals_, nullptr, &limit);
  if (number == SIGHUP) on_hangup_();
  return number == SIGTERM || number == SIGINT;
}

void StopSignals::wake() { syscall(SYS_tgkill, getpid(), getpid(), SIGURG); }

}  // namespace pagepool
