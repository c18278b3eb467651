#pragma once

#include <map>
#include <set>

#include "pool/shard_process.h"

namespace pagepool::sim {

/// When the pages of some copies went by.
class Flow {
 public:
  void add(Time now, size_t pages) {
    times_.insert(times_.end(), pages, now);
    chunks_ += pages > 0 ? 1 : 0;
  }

  [[nodiscard]] size_t pages() const { return times_.size(); }
  [[nodiscard]] double mean_chunk() const {
    return static_cast<double>(pages()) / static_cast<double>(chunks_);
  }
  [[nodiscard]] Time first() const { return times_.front(); }
  [[nodiscard]] Time last() const { return times_.back(); }
  [[nodiscard]] size_t pages_between(Time from, Time to) const;
  /// Pages a second, without the first and the last fifth, whose share a real amount of data makes tiny.
  [[nodiscard]] double steady_rate() const;
  /// Pages a second, over the busiest span of that length.
  [[nodiscard]] double peak_rate(Duration span) const;

 private:
  std::vector<Time> times_;
  size_t chunks_ = 0;
};

/// Watches the copies on the wire, as a switch could.
class Tap final : public Observer {
 public:
  /// Through the port and direction that carried the most pages of that priority.
  [[nodiscard]] const Flow& busiest(Priority priority) const;
  /// As all servers together sent them.
  [[nodiscard]] const Flow& sent(Priority priority) const { return sent_.at(raw(priority)); }
  /// The most shards that have waited for one server's credit at once.
  [[nodiscard]] size_t most_senders() const { return most_senders_; }
  /// The most pages that one shard has sent for moves and heard no verdict on.
  [[nodiscard]] size_t most_frozen() const { return most_frozen_; }

 private:
  struct Source {
    std::map<PageKey, Epoch> frozen;
    bool has_news = false;
  };

  void on_sent(Socket& from, const Frame& frame) override;
  void on_delivered(Socket& to, const Frame& frame) override;
  void count_frozen(const ShardProcess& shard, const Pages& chunk);

  std::map<std::pair<const Actor*, uint64_t>, Priority> priorities_;
  std::array<std::map<std::string, Flow>, kPriorities> ports_;
  std::array<Flow, kPriorities> sent_;
  std::map<const Computer*, std::map<const Actor*, int64_t>> asked_;
  std::map<const Actor*, Source> sources_;
  size_t most_senders_ = 0;
  size_t most_frozen_ = 0;
};

}  // namespace pagepool::sim
