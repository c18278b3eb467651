#pragma once

#include <atomic>
#include <mutex>

#include "runtime/background_work.h"
#include "runtime/cpu_gauge.h"
#include "runtime/event_queue.h"
#include "runtime/links/link_table.h"
#include "runtime/longest_turn.h"
#include "runtime/peer_priority.h"
#include "runtime/schedule.h"

namespace pagepool {

/// What a Loop shares with its endpoints and hides from everyone else.
struct Loop::Parts {
  EventQueue queue;
  Descriptor bell;  ///< An eventfd, which epoll knows as kNoLink.
  LinkTable links{queue.descriptor()};
  Schedule schedule;
  LongestTurn longest_turn;
  CpuGauge cpu;
  BackgroundWork background{links, schedule};
  PeerPriority peers{links, schedule};
  std::atomic<bool> stopping = false;
  std::mutex posted_mutex;
  std::vector<std::function<void()>> posted;
};

}  // namespace pagepool
