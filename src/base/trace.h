// TRIAL: logs what each thread does, and each step of the observer's accesses. See tools/benchmarks/trace_report.cpp.
#pragma once
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <iterator>
#include <string>

namespace pagepool::trace {
enum State : uint16_t { kLoop, kRecv, kSend, kAccess, kIdle, kSleep, kTurn, kBeat, kPing, kScrub, kFree, kCopy, kView, kRevoke, kRenew, kOff, kStates };
enum Kind : uint16_t { kState, kIn, kOut, kPark, kEnd, kSyscall };
struct Event { int64_t t; uint64_t key; uint16_t kind, type; uint32_t aux; };
struct Header { uint64_t count, role, generation; };
struct Control { uint64_t generation, switches[15]; };
struct Thread {
  bool tried = false;
  Header* header = nullptr;
  uint64_t most = 0;
  uint16_t state = kLoop, why = 0;
  int64_t rx = 0, polled = 0;
};
inline thread_local Thread self;
inline int64_t now(clockid_t clock = CLOCK_MONOTONIC) {
  timespec at{};
  clock_gettime(clock, &at);
  return at.tv_sec * 1'000'000'000 + at.tv_nsec;
}
inline volatile Control& control() {
  static Control* const page = [] {
    const int file = open("/dev/shm/trace/control", O_RDWR);
    if (file < 0) return new Control{};
    auto* found = static_cast<Control*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    close(file);
    return found;
  }();
  return *page;
}
inline uint64_t option(int number) { return control().switches[number]; }
inline void begin() {
  self.tried = true;
  const char* size = getenv("TRACE_MB");
  if (size == nullptr) return;
  char name[32] = {};
  pthread_getname_np(pthread_self(), name, sizeof name);
  std::ifstream in("/proc/self/cmdline");
  const std::string command{std::istreambuf_iterator<char>(in), {}};
  const char* agent = getenv("PAGEPOOL_AGENT");
  uint64_t role = 0;
  if (strncmp(name, "shard", 5) == 0) role = 3;
  else if (agent != nullptr && strcmp(agent, "observer") == 0) role = command.find("--state-dir") != std::string::npos ? 2 : 1;
  if (command.find("--dependent") != std::string::npos) role = 1;
  if (role == 0 || (role != 1 && getenv("VARIANTS") != nullptr)) return;
  const size_t bytes = size_t(atoi(size)) << (role == 1 ? 19 : 20);
  const int file = open(("/dev/shm/trace/t" + std::to_string(gettid())).c_str(), O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, bytes) != 0) abort();
  self.header = static_cast<Header*>(mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | (role == 3 ? MAP_POPULATE : 0), file, 0));
  close(file);
  if (role != 3) madvise(self.header, bytes, 23);
  self.header->role = role;
  self.most = bytes / sizeof(Event) - 2;
}
inline bool on() { return self.header != nullptr; }
inline void put(Kind kind, uint16_t type, uint64_t key = 0, uint32_t aux = 0, int64_t t = 0) {
  Header* header = self.header;
  if (header == nullptr) return;
  const uint64_t generation = control().generation;
  if (generation == 0) return;
  if (header->generation != generation) header->generation = generation, header->count = 0;
  if (header->count < self.most) reinterpret_cast<Event*>(header + 1)[header->count++] = {t != 0 ? t : now(), key, kind, type, aux};
}
inline void enter(uint16_t state) {
  if (self.state == state) return;
  self.state = state;
  self.polled = 0;
  if (on() && self.header->role == 3) put(kState, state);
}
struct Scope {
  uint16_t before = self.state;
  explicit Scope(uint16_t state, bool force = false) { if (force || before != kCopy) enter(state); }
  ~Scope() { enter(before); }
};
inline void on_poll() {
  if (!on() || self.state != kIdle) return;
  const int64_t at = now();
  if (self.polled != 0 && at - self.polled > 15'000 && self.header->role == 3) put(kState, kOff, 0, 0, self.polled), put(kState, kIdle, 0, 0, at);
  self.polled = at;
}
inline bool is_observed(uint64_t key) { return key >> 36 == option(0); }
template <typename Message>
void mark(Kind kind, const Message& message, uint64_t link = 0) {
  if (!on()) return;
  constexpr auto type = static_cast<uint16_t>(Message::kType);
  uint64_t key = 0;
  if constexpr (type == 14 || type == 15 || type == 32) key = message.key;
  else if constexpr (type == 31) key = message.record.key;
  else return;
  if (!is_observed(key)) return;
  put(kind, type, key, kind == kOut ? uint32_t(link) : self.rx == 0 ? 0 : uint32_t(now(CLOCK_REALTIME) - self.rx));
}
inline uint16_t state_for(uint16_t type) {
  switch (type) {
    case 14: case 15: case 31: case 32: return kAccess;
    case 33: case 34: return kPing;
    case 12: case 35: return kRenew;
    case 18: return kRevoke;
    default: return type >= 36 && type <= 45 ? kCopy : kView;
  }
}
}  // namespace pagepool::trace
