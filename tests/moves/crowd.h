#pragma once

#include <deque>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/time.h"
#include "pagepool/pagepool.hpp"
#include "tests/moves/register.h"

namespace pagepool {

// Every other page of the region is written once, with its number as its value.
inline constexpr uint64_t kHotPage = 0;
inline constexpr uint64_t kCounterPage = 1;

/// Hosts with the default timeout that all hold a region's mappings. The first rewrites kHotPage without
/// pause. The others take turns to read it, to add to kCounterPage, and to read the rest.
class Crowd {
 public:
  struct Findings {
    uint64_t wrong_reads = 0;    ///< P1.
    uint64_t forked_writes = 0;  ///< P3: two writes built on one version, or one on a version never made.
    uint64_t late_calls = 0;     ///< P5.
    uint64_t hard_failures = 0;  ///< P5: an error that is not retryable.
    uint64_t retries = 0;
    uint64_t hot_reads = 0;
    std::set<uint64_t> counted;  ///< What each addition found in the counter.
  };

  Crowd(const std::string& config, const std::string& region, size_t hosts, Register& hot);

  /// Keeps the load going for one poll.
  void step();
  /// Starts nothing more, and waits for what has started. A call that may be retried is.
  void finish();
  [[nodiscard]] const Findings& findings() const { return findings_; }

 private:
  struct Member {
    explicit Member(const Options& options) : client(options) {}

    Request request;
    Page page{};
    uint64_t floor = 0;
    Instant submitted{};
    uint64_t strays = 0;
    bool busy = false;
    Client client;
  };

  void begin(Member& member);
  void submit(Member& member);
  void collect();
  void judge(Member& member);

  Register& hot_;
  std::shared_ptr<Context> context_ = std::make_shared<Context>();
  std::thread::id thread_ = std::this_thread::get_id();
  std::mutex mutex_;
  std::vector<Member*> done_;
  std::atomic<uint64_t> strays_ = 0;  ///< Completions that ran on the background thread.
  uint64_t strays_over_ = 0;          ///< How many had, when this thread last ran one.
  std::deque<Member> members_;
  Region region_;
  Instant last_poll_{};
  size_t busy_ = 0;
  uint64_t turn_ = 0;
  Findings findings_;
};

}  // namespace pagepool
