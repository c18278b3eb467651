#pragma once

#include <list>

#include "checks/referee.h"

namespace pagepool::sim::overload {

/// What became of the accesses that ended in some span of time.
struct Served {
  double rate = 0;  ///< Of those that succeeded, a second.
  uint64_t failed = 0;
  Duration p99{};  ///< Of the waits, failed accesses included.
  Duration longest{};
};

/// Programs that read and write given pages. The referee judges every answer.
class Load {
 public:
  Load(World& world, Referee& referee, std::vector<Client*> clients, std::vector<PageKey> pages)
      : world_(world), referee_(referee), clients_(std::move(clients)), pages_(std::move(pages)) {}

  struct Demand {
    uint32_t read_percent = 0;
    Duration timeout = 10s;
    /// Accesses begin at random at this rate, whatever becomes of the earlier ones. With zero, each that ends
    /// begins another.
    double rate = 0;
    size_t most_open = 0;    ///< Programs wait once this many have not ended, as at `max_in_flight`.
    bool retries = false;    ///< An access that fails is made again 5 ms later, and its wait goes on.
    Duration patience = 1h;  ///< For so long.
  };

  /// Runs the world until each page is written.
  void fill();
  void set(const Demand& demand);
  /// Runs the world for `span`.
  [[nodiscard]] Served measure(Duration span);

 private:
  void begin(Client& client, PageKey key, Operation operation, Time began);
  void begin_any();
  void plan_arrival();
  void await_fewer_than(size_t count);

  World& world_;
  Referee& referee_;
  std::vector<Client*> clients_;
  std::vector<PageKey> pages_;
  Demand demand_;
  uint64_t demands_ = 0;
  std::list<PageCall> calls_;
  uint64_t done_ = 0;
  uint64_t failed_ = 0;
  std::vector<Duration> waits_;
};

}  // namespace pagepool::sim::overload
