#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

#include "runtime/system.h"

namespace pagepool {

/// Writes lines on a thread of its own, so that a stalled reader or disk holds up no other thread. Lines that
/// find no room or cannot be written are dropped, and a line in their place says how many they were.
class LogQueue {
 public:
  /// How long the end of a process waits for its log.
  static constexpr Duration kPatience = 2s;

  /// Up to `room` bytes may wait.
  LogQueue(Descriptor file, size_t room);
  /// Waits until every line has been written.
  ~LogQueue();
  LogQueue(const LogQueue&) = delete;
  LogQueue& operator=(const LogQueue&) = delete;

  /// `line` has its newline.
  void write(std::string_view line);
  /// Adds `last_words` even if there is no room, and waits until they and all before them have been written,
  /// or for `patience`.
  void flush(std::string_view last_words = {}, Duration patience = kPatience);

 private:
  struct Entry {
    std::string text;
    uint64_t dropped = 0;  ///< Lines just before it.
  };

  void add(std::string_view text);
  void run();
  [[nodiscard]] bool put(std::string_view text) const;

  Descriptor file_;
  size_t room_;
  std::mutex mutex_;  ///< Guards all below. It is never held during a write.
  std::condition_variable changed_;
  std::deque<Entry> entries_;
  size_t waiting_bytes_ = 0;
  uint64_t added_ = 0;
  uint64_t finished_ = 0;
  bool stopping_ = false;
  std::thread thread_;
};

/// The queue of a daemon's stderr. From the first call, print_error() goes through it, and it is flushed at
/// exit() and std::terminate().
[[nodiscard]] LogQueue& process_log();

}  // namespace pagepool
