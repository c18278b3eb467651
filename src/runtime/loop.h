#pragma once

#include <sys/epoll.h>

#include <array>
#include <functional>
#include <future>
#include <memory>

#include "base/time.h"
#include "protocol/cpu_shares.h"
#include "runtime/system.h"

namespace pagepool {

class Endpoint;

/// An epoll loop that drives any number of machines, each through an Endpoint.
///
/// One thread at a time may use a loop and its endpoints. The calls marked "any thread" need no lock, so that
/// several threads can take turns under a mutex of their own:
///
///     lock;  Instant until = loop.settle();
///     unlock;  loop.wait(until - clock_now(), events);
///     lock;  loop.dispatch(events);  loop.settle();
///
/// After fork() the child shares the parent's sockets, so it must neither use nor destroy the loop.
class Loop {
 public:
  /// What one wait() found. It is harmless to dispatch events that have gone stale.
  struct Events {
    std::array<epoll_event, 256> ready;
    size_t count = 0;
    size_t served = 0;

    [[nodiscard]] bool are_left() const { return served < count; }
  };
  /// What dispatch() does when its events take long.
  enum class LongRound : uint8_t {
    kGoesOn,
    /// Deadlines cannot wait for the rest, which is left in the events. Dispatch it before the next wait().
    kBreaksOff
  };

  /// Throws Error if the process is out of descriptors. A loop must outlive its endpoints.
  Loop();
  ~Loop();
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;

  /// Any thread, but one at a time. Returns when something has happened, or after `timeout`, which may be
  /// zero or less.
  void wait(Duration timeout, Events& events) const;
  /// Reads sockets and hands frames to machines. Runs posted functions. Does a step of background work if
  /// nothing else is ready, and otherwise those that are owed.
  void dispatch(Events& events, LongRound long_round = LongRound::kGoesOn);
  /// From now on run() dispatches with LongRound::kBreaksOff.
  void keep_turns_short() { long_round_ = LongRound::kBreaksOff; }
  /// Gives a turn to each machine that had events, was touched or is due, and then sends what is queued.
  /// Returns when to settle next if nothing happens before: a time that has passed, a later one or kNever.
  Instant settle();

  /// For a shard, before it has links: those to other servers do not wait behind those of clients.
  void put_peers_first();

  /// From now on a local link that has been read gets no bell, which spares both of its ends a system call
  /// for each message. So has_ring_input() must come before each wait().
  void keep_rings_awake();
  /// Whether some local link gets no bell, and so is worth polling.
  [[nodiscard]] bool has_awake_rings() const;
  /// Whether one of those has input for the next settle(). If none has and the caller `will_sleep`, they ask
  /// for bells again.
  [[nodiscard]] bool has_ring_input(bool will_sleep);

  /// Settles, waits and dispatches until stop(). While events come often, it polls for up to `busy_poll`
  /// before it sleeps.
  void run(Duration busy_poll = {});
  /// The longest that run() has taken between two waits, in the last minute or two.
  [[nodiscard]] Duration longest_turn() const;
  /// Has run() measure cpu_shares(), which are otherwise zero.
  void watch_cpu();
  [[nodiscard]] CpuShares cpu_shares() const;
  /// Any thread. Makes run() settle once more and return.
  void stop();
  /// Any thread. Ends a wait(), now or when the next one starts.
  void wake() const;
  /// Any thread. Runs `work` in a dispatch(), in the order of posting. If it calls a machine, it should also
  /// touch() that machine's endpoint.
  void post(std::function<void()> work);

  /// Any thread. Posts `work`, and gives its result. That never comes if the loop has stopped.
  template <typename Work>
  [[nodiscard]] auto ask(Work work) {
    auto task = std::make_shared<std::packaged_task<decltype(work())()>>(std::move(work));
    auto result = task->get_future();
    post([task] { (*task)(); });
    return result;
  }

  struct Parts;

 private:
  friend class Endpoint;
  std::unique_ptr<Parts> parts_;
  LongRound long_round_ = LongRound::kGoesOn;
};

}  // namespace pagepool
