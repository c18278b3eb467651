#include "client/fork_guard.h"

#include <pthread.h>

#include "pagepool/pagepool.hpp"

namespace pagepool {
namespace {

// Changed only in a new child, which has one thread.
uint64_t forks = 0;

}  // namespace

ForkGuard::ForkGuard() : generation_(forks) {
  static const int kFailed = pthread_atfork(nullptr, nullptr, [] { ++forks; });
  if (kFailed != 0) throw std::bad_alloc();
}

bool ForkGuard::forked() const { return generation_ != forks; }

void ForkGuard::check() const {
  if (forked())
    throw Error(Status::invalid, "a Client or Context cannot be used after fork(); make a new one");
}

}  // namespace pagepool
