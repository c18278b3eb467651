// Puts load on a region through the public library, and records every call and return. It judges nothing.
#pragma once

#include <atomic>
#include <fstream>
#include <mutex>
#include <random>
#include <thread>

#include "pagepool/pagepool.hpp"
#include "tests/faults/recorder/contents.h"
#include "tests/faults/recorder/stall_watch.h"

namespace pagepool::recorder {

struct Workload {
  std::string region;
  std::string history;
  uint32_t writer = 1;  ///< Different for each process that writes to the region.
  uint32_t clients = 4;
  uint32_t rate = 2000;
  uint32_t depth = 512;
  uint32_t timeout_ms = 100;
  double reads = 0.5;
  std::vector<uint64_t> hot_pages;  ///< These get `hot_share` of the calls. The rest go to any page.
  double hot_share = 0.5;
  bool once = false;  ///< Read or write each page once, in order, and end.
  bool insist = false;
  bool batch = false;        ///< See Recorder::run_batches().
  uint32_t small_batch = 0;  ///< See Recorder::run_small_batches().
  bool renew = false;        ///< After `lease_expired`.
  std::optional<size_t> cache_bytes;
};

class Recorder {
 public:
  explicit Recorder(Workload workload);

  /// Returns when `stop` is set or the workload is over, and every call has returned.
  void run(const std::atomic<bool>& stop);
  /// Once `start` is set, each client writes its share of the region in one batch, and then idles until
  /// `stop`. Most of the writes are made to conflict, so that they can share their bytes and take no memory.
  void run_batches(const std::atomic<bool>& start, const std::atomic<bool>& stop);
  /// As run(), but the calls are small operations, which go `small_batch` at a time. A batch is run again for
  /// as long as that may end a doubt.
  void run_small_batches(const std::atomic<bool>& stop);

 private:
  /// One call, from its first submission to its last return.
  struct Slot {
    Request request;
    Words words{};
    Swap<uint64_t> swap;
    uint64_t id = 0;
    uint32_t client = 0;
    std::chrono::nanoseconds invoked{};
    std::chrono::nanoseconds due{};  ///< The deadline of the latest submission.
    std::chrono::nanoseconds stalled_before{};
    std::chrono::nanoseconds submitted{};  ///< When the latest submission had been made.
    uint64_t strays_before = 0;
    std::chrono::nanoseconds returned{};
  };

  [[nodiscard]] bool chance(double share) { return std::bernoulli_distribution(share)(random_); }
  [[nodiscard]] uint64_t choose_page();
  [[nodiscard]] Request choose_request(Slot& slot);
  [[nodiscard]] Request choose_addition(Slot& slot, uint64_t page);
  void begin(Slot& slot, uint32_t client);
  void on_return(const Slot& slot);
  void submit(Slot& slot);
  void collect(bool stopping);
  void note_if_late(const Slot& slot);
  void note_if_passed_over(const Slot& slot);
  void renew_expired();
  void record(std::string_view kind, const Slot& slot, std::string_view status);

  Workload workload_;
  std::ofstream history_;
  std::mt19937_64 random_;
  StallWatch stalls_;
  uint64_t calls_ = 0;
  std::thread::id thread_ = std::this_thread::get_id();
  std::chrono::nanoseconds previous_poll_{};  ///< When the poll before the latest one began.
  std::atomic<uint64_t> strays_ = 0;          ///< Completions that ran on the library's thread.
  uint64_t strays_over_ = 0;                  ///< How many had, when this thread last ran one.
  std::vector<uint64_t> versions_;  ///< The latest seen of each page, which conditional writes expect.
  std::vector<uint64_t> counters_;  ///< The same for swaps.
  std::vector<Slot> slots_;
  std::vector<Slot*> idle_;
  std::mutex mutex_;
  std::vector<Slot*> returned_;  ///< Guarded by `mutex_`.
  std::vector<bool> expired_;
  Region region_;
  std::shared_ptr<Context> context_ = std::make_shared<Context>();
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace pagepool::recorder
