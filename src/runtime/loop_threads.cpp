#include "runtime/loop_threads.h"

namespace pagepool {

LoopThreads::LoopThreads(std::vector<LoopPair::Member> members, Duration busy_poll, const std::string& name) {
  const size_t paired = busy_poll > 0s ? members.size() / 2 * 2 : 0;
  for (size_t i = 0; i < paired; i += 2) {
    LoopPair& pair = pairs_.emplace_back(std::move(members[i]), std::move(members[i + 1]), busy_poll);
    threads_.emplace_back([&pair] { pair.run_first(); });
    threads_.emplace_back([&pair] { pair.run_second(); });
  }
  for (size_t i = paired; i < members.size(); ++i) {
    Loop* loop = singles_.emplace_back(&members[i].loop);
    threads_.emplace_back([loop, busy_poll] { loop->run(busy_poll); });
  }
  for (size_t i = 0; i < threads_.size(); ++i)
    pthread_setname_np(threads_[i].native_handle(), (name + std::to_string(i)).c_str());
}

LoopThreads::~LoopThreads() {
  for (LoopPair& pair : pairs_) pair.stop();
  for (Loop* loop : singles_) loop->stop();
  for (std::thread& thread : threads_) thread.join();
}

}  // namespace pagepool
