#pragma once

#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "runtime/loop_pair.h"

namespace pagepool {

/// A thread for each of a process's loops, until it is destroyed. Loops that may poll run as LoopPairs.
class LoopThreads {
 public:
  /// The threads are called `name` and a number.
  LoopThreads(std::vector<LoopPair::Member> members, Duration busy_poll, const std::string& name);
  ~LoopThreads();
  LoopThreads(const LoopThreads&) = delete;
  LoopThreads& operator=(const LoopThreads&) = delete;

 private:
  std::deque<LoopPair> pairs_;
  std::vector<Loop*> singles_;
  std::vector<std::thread> threads_;
};

}  // namespace pagepool
