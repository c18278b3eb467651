// TRIAL. Switches and counters in a file that PAGEPOOL_TRIAL names. See tools/benchmarks/trial_packets.py.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace pagepool::trial {

enum class Knob { udp_peer, udp_client, rearm, short_round, hold, unpaced, peek, share, end };
enum class Stat { sends, send_ns, recvs, recv_ns, empty, dsends, dsend_ns, drecvs, drecv_ns, epolls, sleeps, timers, options, busy_ns, joins, join_ns, helps, help_ns, bulk, end };

inline volatile int64_t* words() {
  static volatile int64_t* const found = [] {
    const char* path = getenv("PAGEPOOL_TRIAL");
    const int file = path != nullptr ? open(path, O_RDWR) : -1;
    return static_cast<int64_t*>(mmap(nullptr, 1 << 20, PROT_READ | PROT_WRITE,
                                      file < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, file, 0));
  }();
  return found;
}
inline int64_t knob(Knob which) { return words()[static_cast<int>(which)]; }
inline thread_local volatile int64_t* own = nullptr;
/// Only shards count.
inline void enrol() { own = words() + 64 + 32 * __atomic_fetch_add(words() + 63, 1, __ATOMIC_RELAXED); }
inline void add(Stat stat, int64_t amount = 1) {
  if (own != nullptr) own[static_cast<int>(stat)] = own[static_cast<int>(stat)] + amount;
}
inline int64_t now() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}
struct Timed {
  Stat count;
  int64_t began = own != nullptr ? now() : 0;
  ~Timed() {
    if (own == nullptr) return;
    add(count);
    add(Stat{static_cast<int>(count) + 1}, now() - began);
  }
};

}  // namespace pagepool::trial
