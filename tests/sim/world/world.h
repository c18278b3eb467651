#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "world/random.h"

namespace pagepool::sim {

/// True time since the start of a run. No machine can read it.
using Time = Duration;
inline constexpr Time kEndOfTime = Time::max();

/// How often each named thing happened.
using Tally = std::map<std::string, uint64_t, std::less<>>;

/// True time, the queue of what happens next, and the record of what has.
class World {
 public:
  World(uint64_t seed, bool tracing) : random_(seed), tracing_(tracing) {}

  [[nodiscard]] Time now() const { return now_; }
  Random& random() { return random_; }
  /// No two are the same. It leaves random() alone.
  uint64_t draw_secret() { return ++secrets_drawn_; }

  /// Actions due at the same time run in the order in which they were given.
  void at(Time when, std::function<void()> action);
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }
  void run_for(Duration span);
  /// Looks at `done` every `interval`. False if `limit` passed first.
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration limit, Duration interval = 20ms);

  void count(std::string_view event);
  [[nodiscard]] const Tally& tally() const { return tally_; }

  /// Two runs with equal digests did the same things at the same times.
  void absorb(uint64_t value) { digest_ = (digest_ ^ value ^ static_cast<uint64_t>(now_.count())) * kPrime; }
  [[nodiscard]] uint64_t digest() const { return digest_; }

  [[nodiscard]] bool tracing() const { return tracing_; }
  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (tracing_) print(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  static constexpr uint64_t kPrime = 0x100000001b3;

  struct Event {
    Time when;
    uint64_t order;
    size_t slot;

    bool operator<(const Event& other) const {
      return when != other.when ? when > other.when : order > other.order;
    }
  };

  void print(std::string_view line) const;

  Random random_;
  bool tracing_;
  Time now_{};
  uint64_t secrets_drawn_ = 0;
  uint64_t scheduled_ = 0;
  uint64_t digest_ = 0;
  std::vector<Event> heap_;
  std::vector<std::function<void()>> actions_;
  std::vector<size_t> free_slots_;
  Tally tally_;
};

}  // namespace pagepool::sim
