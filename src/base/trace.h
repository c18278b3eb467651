// Trial only: says where a shard's turns go, every half second.
#pragma once
#include <unistd.h>
#include <sys/resource.h>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <algorithm>
namespace pagepool::trace {
inline int64_t ns() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000LL + t.tv_nsec; }
struct Cause { const char* name; int64_t time, count, most, turn, in_long; };
struct State {
  Cause causes[400]; int touched[400]; int touches; int current; int64_t last, began, slot, squares, turns[6], sent, received, accesses; FILE* file; bool on;
};
inline thread_local State state;
inline thread_local bool lazy;
inline int variant() { static const int n = getenv("VARIANTS") ? atoi(getenv("VARIANTS")) : 1; static const int b = getenv("VARIANT") ? atoi(getenv("VARIANT")) : 0; return b + state.slot % n; }
inline void turn_to(int cause) {
  const int64_t now = ns();
  Cause& c = state.causes[state.current];
  if (c.turn == 0) state.touched[state.touches++] = state.current;
  c.turn += std::max<int64_t>(now - state.last, 1);
  state.last = now; state.current = cause;
}
struct Scope {
  int outer;
  Scope(int cause, const char* name) : outer(state.current) { if (!state.on) return; turn_to(cause); state.causes[cause].name = name; ++state.causes[cause].count; }
  ~Scope() { if (state.on) turn_to(outer); }
};
inline void begin() { if (state.on) state.last = state.began = ns(); }
inline void totals(int64_t sent, int64_t received, int64_t accesses) {
  state.sent = sent; state.received = received; state.accesses = accesses;
  static const char* folder = getenv("TURNS");
  if (state.file || !folder) return;
  char name[200]; snprintf(name, 200, "%s/%d", folder, gettid());
  state.file = fopen(name, "w"); state.on = true; begin();
}
inline void end() {
  if (!state.on) return;
  turn_to(0);
  const int64_t took = state.last - state.began;
  ++state.turns[took < 50000 ? 0 : took < 100000 ? 1 : took < 250000 ? 2 : took < 500000 ? 3 : took < 1000000 ? 4 : 5];
  for (int i = 0; i < state.touches; ++i) {
    Cause& c = state.causes[state.touched[i]];
    c.time += c.turn; c.most = std::max(c.most, c.turn);
    if (took >= 500000) c.in_long += c.turn;
    c.turn = 0;
  }
  state.touches = 0;
  if (state.last / 500000000 == state.slot) return;
  rusage use; getrusage(RUSAGE_THREAD, &use);
  fprintf(state.file, "[%ld,%ld,%ld,%ld,[%ld,%ld,%ld],[", state.slot, state.sent, state.received, state.accesses, use.ru_minflt, use.ru_nvcsw, use.ru_nivcsw);
  for (int64_t& n : state.turns) { fprintf(state.file, "%ld,", n); n = 0; }
  fprintf(state.file, "],{");
  for (int i = 0; i < 400; ++i) {
    Cause& c = state.causes[i];
    if (c.time) fprintf(state.file, "'%s%.0d':(%ld,%ld,%ld,%ld),", c.name ? c.name : "loop", i >= 100 ? i - 100 : 0, c.time, c.count, c.most, c.in_long);
    c = {c.name};
  }
  fprintf(state.file, "}]\n"); fflush(state.file);
  state.slot = state.last / 500000000;
}
}
#define TRACE(id, name) const ::pagepool::trace::Scope trace_scope(id, name)
