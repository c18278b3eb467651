#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <string>

/// For trials only: switches and counters that all processes share, and a log of what each thread does.
namespace pagepool::trace {

enum Knob { kOn, kAllowed, kIn, kPages, kPause, kProbes, kBbr, kOut, kX, kY, kZ, kU, kV, kW,
            kStored = 32, kRounds, kSearching, kQueued, kBackoff, kCapacity, kProbed, kPrepared, kEmptied, kLost, kUsed };
inline std::atomic<int64_t>& knob(int which) {
  static auto* const all = [] {
    const char* name = std::getenv("PAGEPOOL_KNOBS");
    return static_cast<std::atomic<int64_t>*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE,
        name ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, name ? open(name, O_RDWR) : -1, 0));
  }();
  return all[which];
}

enum Kind : uint8_t { kPoll, kSleep, kOff, kAccess, kChunkIn, kChunkOut, kSmall, kPing, kOther, kTurn, kStates,
                      kRecv = kStates, kSend, kSent, kGot, kRx, kConn, kHopAccess, kHopTag, kHopAnswer,
                      kHopPeer, kPark, kBegan, kDone, kAs };
struct Event {
  int64_t time;
  uint64_t kind : 8, arg : 56;
};
inline constexpr size_t kEvents = 40'000'000;
inline thread_local Event* log = nullptr;
inline thread_local bool was_idle = false;
inline thread_local int64_t arrived = 0;
inline int64_t now(clockid_t clock = CLOCK_BOOTTIME) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}
inline void begin() {
  static const char* const name = std::getenv("PAGEPOOL_TRACE");
  if (log || !name) return;
  const int file = open((name + ("." + std::to_string(gettid()))).c_str(), O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, kEvents * sizeof(Event)) != 0) return;
  log = static_cast<Event*>(mmap(nullptr, kEvents * sizeof(Event), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  for (size_t i = 0; i < std::stoul(std::getenv("PAGEPOOL_EVENTS")); i += 256) log[i].time = 0;
}
inline bool on() { return log && knob(kOn).load(std::memory_order_relaxed) && log[0].time < int64_t{kEvents} - 2; }
inline void at(int64_t time, Kind kind, uint64_t arg = 0) {
  if (on()) log[++log[0].time] = {time, kind, arg & ((1ULL << 56) - 1)};
}
inline void mark(Kind kind, uint64_t arg = 0) {
  if (on()) at(now(), kind, arg);
}

}  // namespace pagepool::trace
