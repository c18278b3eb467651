#include "client/submitter.h"

#include <pthread.h>

#include <utility>

namespace pagepool {
namespace {

// Plain pointers, because a program's own destructors may call the library after this thread's have run.
thread_local std::shared_ptr<Submitter>* own_submitter = nullptr;
thread_local const std::shared_ptr<Submitter>* stood_for = nullptr;

struct FreesOwnSubmitter {
  ~FreesOwnSubmitter() { delete std::exchange(own_submitter, nullptr); }
};

}  // namespace

Submitter::Standing::Standing(const std::shared_ptr<Submitter>& submitter) { stood_for = &submitter; }

Submitter::Standing::~Standing() { stood_for = nullptr; }

const std::shared_ptr<Submitter>& Submitter::current() {
  if (stood_for != nullptr && !(*stood_for)->guard_.forked()) return *stood_for;
  if (own_submitter == nullptr) {
    own_submitter = new std::shared_ptr<Submitter>;
    [[maybe_unused]] thread_local const FreesOwnSubmitter kAtThreadExit;
  }
  if (!*own_submitter || (*own_submitter)->guard_.forked()) *own_submitter = std::make_shared<Submitter>();
  return *own_submitter;
}

Uncancelled begin_waiting_call() {
  // Cancelling unwinds the stack, and this is the first thing on it.
  struct Farewell {
    ~Farewell() {
      if (goes_on || own_submitter == nullptr) return;
      const std::shared_ptr<Submitter> own = std::move(*own_submitter);
      if (!own || own->guard_.forked()) return;
      own->is_ending_ = true;
      while (const uint32_t left = own->unfinished_) own->unfinished_.wait(left);
    }
    bool goes_on = false;
  } farewell;
  pthread_testcancel();
  farewell.goes_on = true;
  allocate_thread_locals();
  return {};
}

}  // namespace pagepool
