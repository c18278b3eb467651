#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include "cli/commands.h"

namespace {

/// A server has a link to every client, which is far more than the usual soft limit of 1024.
void allow_every_descriptor() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

/// Otherwise a file or a link would get the number of a closed stream, and with it whatever is printed. Reads
/// and writes still fail.
void occupy_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) std::ignore = open("/", O_PATH);
  }
}

}  // namespace

int main(int count, char** arguments) {
  using namespace pagepool;
  occupy_closed_streams();
  allow_every_descriptor();
  for (const int number : {SIGPIPE, SIGXFSZ}) std::ignore = std::signal(number, SIG_IGN);
  // In the order of --help.
  const std::vector<Declaration> declarations{
      declare_up_and_down, declare_status,      declare_top,         declare_events,   declare_region,
      declare_df,          declare_checkpoints, declare_put_and_get, declare_movement, declare_absences,
      declare_failures,    declare_settings,    declare_upgrade,     declare_init,     declare_keys,
      declare_tenant,      declare_directories, declare_bench,       declare_server,   declare_agent,
      declare_directory,   declare_etcd};
  return run_program(std::span(arguments, count), declarations);
}
