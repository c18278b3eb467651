#include "tests/moves/stopped_host.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "tests/moves/crowd.h"

namespace pagepool {
namespace {

void play_host(const std::string& config, const std::string& name, StoppedHost::Report& report) {
  Client client({.config = config});
  const Region region = client.open_region(name);
  Page page{};
  const auto read_hot_page = [&] {
    const uint64_t floor = report.hot.floor;
    const Request read = client.read(region, kHotPage, page);
    if (read.ok()) ++(report.hot.accept(floor, read.version, page) ? report.reads : report.wrong_reads);
    return read.status;
  };
  const auto passes = [](Status status) { return status == Status::retry || status == Status::unavailable; };

  Status status = Status::ok;
  for (; status == Status::ok || passes(status); std::this_thread::sleep_for(1ms)) status = read_hot_page();
  report.refused_read = status;
  // Should this land, every reader of the hot page will see a value that was never issued.
  report.refused_write = client.write(region, kHotPage, Register::page_for(UINT64_MAX)).status;

  client.renew();
  do {
    status = read_hot_page();
  } while (passes(status));
  report.read_after_renewal = status == Status::ok;
}

}  // namespace

StoppedHost::StoppedHost(const std::string& config, const std::string& region)
    : report_(new (mmap(nullptr, sizeof(Report), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
                  Report),
      process_(fork()) {
  POOL_CHECK(process_ >= 0, "cannot fork");
  if (process_ != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  [&]() noexcept { play_host(config, region, *report_); }();
  _exit(0);
}

StoppedHost::~StoppedHost() {
  kill(process_, SIGKILL);
  waitpid(process_, nullptr, 0);
  munmap(report_, sizeof(Report));
}

void StoppedHost::stop() const {
  kill(process_, SIGSTOP);
  siginfo_t info{};
  waitid(P_PID, process_, &info, WSTOPPED | WEXITED | WNOWAIT);
}

void StoppedHost::resume() const { kill(process_, SIGCONT); }

// Only the destructor reaps it, so that its pid is never another process's.
bool StoppedHost::has_exited() const {
  siginfo_t info{};
  waitid(P_PID, process_, &info, WEXITED | WNOHANG | WNOWAIT);
  return info.si_pid != 0;
}

}  // namespace pagepool
