#pragma once

#include <list>

#include "checks/referee.h"

namespace pagepool::sim {

/// The 99th percentile of the time that accesses take.
struct Tail {
  Duration overall{};
  /// In the median ninth of the time. A search for a link's capacity is rare in a real drain, but may take
  /// several percent of one that is scaled down.
  Duration usual{};
};

/// Clients that read and write given pages. The referee judges every answer.
class Accesses {
 public:
  Accesses(Pool& pool, Referee& referee, std::vector<Client*> clients, std::vector<PageKey> pages,
           uint32_t reads_percent)
      : world_(pool.world()),
        referee_(referee),
        clients_(std::move(clients)),
        pages_(std::move(pages)),
        reads_percent_(reads_percent) {}

  /// Runs the world until each page is written and each client has every mapping.
  void fill();
  /// From now on, the pages of a server that is about to crash are left alone until they are repaired.
  /// Accesses to them would pile up and then all come at once, which no scheduler of copies can prevent.
  void spare(const Server& victim);
  /// From now on, accesses begin at random whatever becomes of the earlier ones.
  /// With a `burst`, they take turns of that length with silence.
  void keep_rate(double per_second, Duration burst = {});
  /// From now on, each access that ends begins another.
  void keep_open(size_t count);
  /// Since the last call, of the accesses to extents whose primary was not moving.
  [[nodiscard]] Tail take_tail();

 private:
  void begin(Client& client, PageKey key, Operation operation);
  void begin_any();
  void await_fewer_than(size_t count);
  [[nodiscard]] bool is_still(PageKey key) const;

  World& world_;
  Referee& referee_;
  std::vector<Client*> clients_;
  std::vector<PageKey> pages_;
  uint32_t reads_percent_;
  std::list<PageCall> calls_;
  std::set<ShardId> spared_;
  size_t kept_open_ = 0;
  std::vector<Duration> waits_;
};

}  // namespace pagepool::sim
