#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "agent/departures.h"

namespace pagepool::agent {

/// Shares a machine's processes out among the agent's threads.
///
/// A process keeps its thread for as long as it lives. Only then can a guest's new link end its old one, so
/// that nothing which it sent on the old one is read later.
class Shares {
 public:
  Shares(size_t threads, Departures::HasEnded has_ended)
      : has_ended_(std::move(has_ended)), processes_of_(threads) {}

  /// A new process gets the thread that has the fewest. Those whose ids are not known all count as process 0.
  [[nodiscard]] size_t thread_of(uint32_t process, Instant now);
  /// Gives a process its thread before it first calls.
  void assign(uint32_t process, size_t thread);

 private:
  void forget_ended();

  Departures::HasEnded has_ended_;
  absl::btree_map<uint32_t, size_t> threads_;
  std::vector<size_t> processes_of_;
  Instant look_at_{};
};

}  // namespace pagepool::agent
