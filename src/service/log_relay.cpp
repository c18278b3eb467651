#include "service/log_relay.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <iostream>

#include "runtime/descriptors.h"
#include "service/log_queue.h"

namespace pagepool {
namespace {

[[noreturn]] void relay_standard_input() noexcept {
  prctl(PR_SET_NAME, "pagepool-log");
  // A signal for the whole group is meant for the writers, whose last words are yet to come.
  for (const int number : {SIGTERM, SIGINT, SIGQUIT}) std::ignore = std::signal(number, SIG_IGN);
  for (const int number : extra_descriptors()) close(number);
  for (std::string line; std::getline(std::cin, line);) process_log().write(line + '\n');
  process_log().flush();
  _exit(0);
}

void point_output_at(const Descriptor& file) {
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) dup2(file.get(), stream);
}

}  // namespace

LogRelay::LogRelay() : log_(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)) {
  std::array<int, 2> ends{};
  if (!log_ || pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot relay the log");
  const Descriptor reading(ends[0]);
  const Descriptor writing(ends[1]);
  child_ = fork();
  if (child_ < 0) throw_errno("cannot relay the log");
  if (child_ == 0) {
    dup2(reading.get(), STDIN_FILENO);
    relay_standard_input();
  }
  point_output_at(writing);
}

LogRelay::~LogRelay() {
  point_output_at(log_);
  for (const Instant end = clock_now() + LogQueue::kPatience;
       waitpid(child_, nullptr, WNOHANG) == 0 && clock_now() < end;)
    std::this_thread::sleep_for(1ms);
}

}  // namespace pagepool
