#include "cli/guarded_draft.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <csignal>

namespace pagepool {
namespace {

std::atomic<const char*> doomed = nullptr;

void remove_and_die(int number) {
  if (const char* path = doomed) ::unlink(path);
  std::ignore = std::signal(number, SIG_DFL);
  std::ignore = std::raise(number);
}

}  // namespace

GuardedDraft::GuardedDraft(const std::filesystem::path& path, mode_t mode) {
  // Signals wait until the handler knows the draft's name.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  const absl::Cleanup unblock = [&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  doomed = draft_.emplace(path, mode).draft_path().c_str();
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) {
    if (std::signal(number, remove_and_die) == SIG_IGN) std::ignore = std::signal(number, SIG_IGN);  // nohup
  }
}

GuardedDraft::~GuardedDraft() {
  ::unlink(draft_->draft_path().c_str());
  doomed = nullptr;
}

}  // namespace pagepool
