#include "client/driver.h"

#include <algorithm>
#include <cstdlib>

#include "client_core/outcomes.h"

namespace pagepool {
namespace {

/// How long the program's threads are trusted to come back to the loop. The background thread looks this
/// often, so the sockets go unwatched for at most twice as long: well within a revocation's deadline.
constexpr Duration kGrace = 2ms;

/// Completions leave the loop unattended for this long, and then for as long as one of them takes.
constexpr Duration kLongestCompleting = 1ms;

constexpr size_t kLeastRoomForFinished = 64;

thread_local const Context::Impl* completing_for = nullptr;

/// glibc reserves 64 MiB of addresses for a thread at its first allocation, and hands them on when the thread
/// ends. One that first allocates when none are left gets nothing, however much of the main heap is free.
void take_heap() {
  void* volatile first = std::malloc(1);  // NOLINT(cppcoreguidelines-no-malloc)
  std::free(first);                       // NOLINT(cppcoreguidelines-no-malloc)
}

}  // namespace

Context::Impl::Impl() {
  finished_.reserve(kLeastRoomForFinished);
  running_.reserve(kLeastRoomForFinished);
  thread_ = start_quiet_thread([this] {
    take_heap();
    has_heap_.count_down();
    run_in_background();
  });
  has_heap_.wait();
}

Context::Impl::~Impl() {
  {
    const Lock held = lock();
    stopping_ = true;
    rouse(background_);
  }
  thread_.join();
}

void Context::Impl::fail() {
  failed_ = true;
  next_settle_ = kNever;
  poller_.stop();
  if (leader_ != nullptr) rouse(*leader_);
  for (Waiter* follower : followers_) rouse(*follower);
  for (Interruptible* client : clients_) client->fail_submitted();
  rouse(background_);
}

bool Context::Impl::in_completion() { return completing_for != nullptr; }

bool Context::Impl::is_completing_any_of(std::span<const Request> batch) const {
  const Request* request = being_completed_.load(std::memory_order_acquire);
  return !std::less()(request, batch.data()) && std::less()(request, batch.data() + batch.size());
}

void Context::Impl::check_may_wait() const {
  guard_.check();
  if (in_completion()) throw Error(Status::invalid, "a Completion must not make a call that waits");
}

bool Context::Impl::is_polled(Instant now) const {
  const auto polls = [](const Waiter* waiter) {
    return waiter != nullptr && waiter->kind == Waiter::Kind::kPoll;
  };
  return now < polled_at_ + kGrace || polls(leader_) || std::ranges::any_of(followers_, polls);
}

void Context::Impl::rouse(Waiter& waiter) {
  if (&waiter != leader_) return waiter.roused.notify_one();
  if (std::exchange(leader_wakes_, Instant::min()) != Instant::min()) loop_->wake();
}

void Context::Impl::settle() {
  unsent_ = false;
  if (!attempt([&] { next_settle_ = loop_->settle(); })) {
    for (Interruptible* client : clients_) client->fail_submitted();
  }
  if (leader_ != nullptr && next_settle_ < leader_wakes_) rouse(*leader_);
  if (can_complete()) rouse_completers();
}

void Context::Impl::rouse_completers() {
  const auto rouse_if_willing = [&](Waiter* waiter) {
    if (waiter != nullptr && waiter->kind != Waiter::Kind::kCall) rouse(*waiter);
  };
  rouse_if_willing(leader_);
  std::ranges::for_each(followers_, rouse_if_willing);
  if (can_complete() && (parked_ || !is_polled(clock_now()))) rouse(background_);
}

void Context::Impl::on_submitted(size_t count, Instant now) {
  asynchronous_ += count;
  unsent_ = true;
  if (completing_for == this || (leader_ == nullptr && is_polled(now))) return;
  // A completion may hold up the thread that would lead for any time.
  if (!burst_.continues(now) || count >= Burst::kAmpleRequests || runs_programs_code_) {
    settle();
  } else if (leader_ != nullptr && leader_wakes_ > now + Burst::kLongestWait) {
    rouse(*leader_);
  }
  hand_over();
  burst_.on_returned(clock_now());
}

void Context::Impl::lead(Lock& lock, Waiter& waiter, Instant until) {
  if (unsent_) settle();
  if (failed_) return;
  if (waiter.kind != Waiter::Kind::kCall && can_complete()) until = Instant{};
  leader_ = &waiter;
  leader_wakes_ = until = std::min({until, next_settle_, burst_.take_next_sending()});
  // The background thread never polls, since it would take a core from the program's own.
  const bool awaits_answer =
      waiter.kind == Waiter::Kind::kCall || (waiter.kind != Waiter::Kind::kBackground && asynchronous_ > 0);
  if (!events_.are_left()) poller_.wait(lock, until, awaits_answer, events_);
  leader_ = nullptr;
  if (waiter.kind == Waiter::Kind::kPoll) polled_at_ = clock_now();
  attempt([&] { loop_->dispatch(events_, Loop::LongRound::kBreaksOff); });
  settle();
}

void Context::Impl::follow(Lock& lock, Waiter& waiter, Instant until) {
  const Instant now = clock_now();
  if (now >= next_settle_) return settle();  // A deadline must not wait for a leader that has lost its core.
  if (now >= until) return;
  called_at_ = now;  // If the background thread leads, this makes its turn the last.
  if (!attempt([&] { followers_.push_back(&waiter); })) until = std::min(until, now + kGrace);
  waiter.roused.wait_for(lock, std::min<Duration>(until - now, kLongestTimeout));
  std::erase(followers_, &waiter);
}

// Looks at the sockets even when completions are ready, so that requests which fail at once and are submitted
// again cannot starve the rest.
size_t Context::Impl::take_turn(Lock& lock, Waiter& waiter, Instant until) {
  const bool completes = waiter.kind != Waiter::Kind::kCall;
  if (leader_ == nullptr && !failed_) {
    lead(lock, waiter, until);
  } else if (!completes || !can_complete()) {
    follow(lock, waiter, until);
  }
  called_at_ = clock_now();
  if (waiter.kind == Waiter::Kind::kPoll) polled_at_ = called_at_;
  return completes && can_complete() ? run_completions(lock) : 0;
}

void Context::Impl::give_turn(Lock& lock) {
  Waiter waiter;
  settle();
  // Another leader needs a moment without the lock.
  take_turn(lock, waiter, leader_ == nullptr ? Instant{} : clock_now() + kGrace / 8);
  hand_over();
}

void Context::Impl::hand_over() {
  if (leader_ != nullptr) return;
  if (!followers_.empty()) {
    rouse(*followers_.back());
  } else if (parked_ || (asynchronous_ > 0 && !is_polled(clock_now()))) {
    rouse(background_);
  }
}

void Context::Impl::turn_between_completions(Lock& lock) {
  lock.lock();
  Waiter waiter;
  leader_ == nullptr ? lead(lock, waiter, Instant{}) : settle();
  hand_over();
  lock.unlock();
}

size_t Context::Impl::run_completions(Lock& lock) {
  completing_ = true;
  running_.swap(finished_);
  const size_t count = running_.size();
  asynchronous_ -= count;
  for (const Finished& one : running_) one.submission->before_completion();
  hand_over();

  runs_programs_code_ = true;
  lock.unlock();
  completing_for = this;
  Instant due = clock_now() + kLongestCompleting;
  for (const Finished& one : running_) {
    if (clock_now() >= due) {
      turn_between_completions(lock);
      due = clock_now() + kLongestCompleting;
    }
    const Submitter::Standing standing(one.submission->submitter);
    being_completed_.store(one.request, std::memory_order_release);
    one.submission->complete(*one.request);
    being_completed_.store(nullptr, std::memory_order_release);
  }
  completing_for = nullptr;
  runs_programs_code_ = false;
  lock.lock();

  for (const Finished& one : running_) one.submission->after_completion();
  running_.clear();
  completing_ = false;
  if (unsent_ || failed_) settle();
  rouse_completers();
  return count;
}

size_t Context::Impl::poll(Duration timeout) {
  const Uncancelled whole = begin_waiting_call();
  check_may_wait();
  Lock held = lock();
  Waiter waiter{Waiter::Kind::kPoll};
  polled_at_ = clock_now();
  const Instant until = polled_at_ + std::clamp<Duration>(timeout, {}, kLongestTimeout);
  if (unsent_) settle();
  size_t count = 0;
  do {
    check_for_interrupt(held);
    count = take_turn(held, waiter, is_interrupted() ? polled_at_ : std::min(until, next_interrupt_check()));
  } while (count == 0 && polled_at_ < until && !is_interrupted());
  if (count > 0) polled_at_ = clock_now();
  hand_over();
  return count;
}

void Context::Impl::run_in_background() {
  Lock held = lock();
  while (!stopping_) {
    const Instant now = clock_now();
    const bool called = now < called_at_ + kGrace;
    const bool needed = !failed_ && !is_polled(now) && leader_ == nullptr && (asynchronous_ > 0 || !called);
    if (needed) lead(held, background_, kNever);
    if (can_complete() && !is_polled(clock_now())) {
      run_completions(held);
    } else if (failed_ ? asynchronous_ == 0 && !stopping_ : !needed && leader_ != nullptr && !called) {
      parked_ = true;  // A long wait, whose thread hands over when it ends.
      background_.roused.wait(held);
      parked_ = false;
    } else if (!needed) {
      hand_over();
      background_.roused.wait_for(held, kGrace);
    }
  }
}

}  // namespace pagepool
