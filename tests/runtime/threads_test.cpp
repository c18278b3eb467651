#include "runtime/threads.h"

#include <gtest/gtest.h>

#include <csignal>
#include <future>

namespace pagepool {
namespace {

TEST(Threads, ADetachedOneRunsAndTakesNoSignals) {
  auto blocked = std::make_shared<std::promise<bool>>();
  std::future<bool> answer = blocked->get_future();
  start_detached_thread([blocked] {
    sigset_t mask;
    pthread_sigmask(SIG_SETMASK, nullptr, &mask);
    blocked->set_value(sigismember(&mask, SIGTERM) == 1);
  });
  EXPECT_TRUE(answer.get());
}

}  // namespace
}  // namespace pagepool
