#include "service/log_queue.h"

#include <fmt/core.h>

#include <cstdlib>
#include <exception>

#include "base/standard_error.h"
#include "pagepool/pagepool.hpp"
#include "runtime/threads.h"

namespace pagepool {

LogQueue::LogQueue(Descriptor file, size_t room)
    : file_(std::move(file)), room_(room), thread_(start_quiet_thread([this] { run(); })) {}

LogQueue::~LogQueue() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void LogQueue::add(std::string_view text) {
  entries_.push_back({std::string(text)});
  waiting_bytes_ += text.size();
  ++added_;
  changed_.notify_all();
}

void LogQueue::write(std::string_view line) {
  const std::lock_guard lock(mutex_);
  if (waiting_bytes_ + line.size() <= room_) return add(line);
  if (entries_.empty() || !entries_.back().text.empty()) add({});
  ++entries_.back().dropped;
}

void LogQueue::flush(std::string_view last_words, Duration patience) {
  std::unique_lock lock(mutex_);
  add(last_words);
  changed_.wait_for(lock, patience, [this, last = added_] { return finished_ >= last; });
}

bool LogQueue::put(std::string_view text) const {
  try {
    write_fully(file_, std::as_bytes(std::span(text)), "the log");
    return true;
  } catch (const Error&) {
    return false;
  }
}

void LogQueue::run() {
  pthread_setname_np(pthread_self(), "log");
  std::unique_lock lock(mutex_);
  for (uint64_t untold = 0;;) {
    changed_.wait(lock, [this] { return stopping_ || !entries_.empty(); });
    if (entries_.empty()) return;
    const Entry entry = std::move(entries_.front());
    entries_.pop_front();
    lock.unlock();
    untold += entry.dropped;
    if (untold > 0 && put(fmt::format("pagepool: lines that this log could not take: {}\n", untold)))
      untold = 0;
    if (!put(entry.text)) ++untold;
    lock.lock();
    waiting_bytes_ -= entry.text.size();
    ++finished_;
    changed_.notify_all();
  }
}

LogQueue& process_log() {
  // Never destroyed, since its thread may be in a write that does not end.
  static LogQueue* const queue = [] {
    auto* made = new LogQueue(Descriptor(STDERR_FILENO), size_t{1} << 20U);
    divert_errors([](std::string_view text) { process_log().flush(text); });
    std::ignore = std::atexit([] { process_log().flush(); });
    static const std::terminate_handler usual = std::get_terminate();
    std::set_terminate([] {
      process_log().flush();
      usual();
    });
    return made;
  }();
  return *queue;
}

}  // namespace pagepool
