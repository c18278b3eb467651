#pragma once

#include <functional>

#include "tests/support/memory_store.h"
#include "world/world.h"

namespace pagepool::sim {

/// An etcd cluster as its clients see it: linearizable, slow at times, and sometimes silent about what it
/// did.
class Etcd {
 public:
  using Reply = std::function<void(const StoreAnswer&)>;
  using CommitHandler = std::function<void(const StoreTransaction&)>;

  /// A request that is not answered within `timeout` gets kUnknown.
  Etcd(World& world, Duration latency, Duration timeout)
      : world_(world), latency_(latency), timeout_(timeout) {}

  /// The client can reach etcd from `reachable` on.
  void commit(StoreRequestId id, StoreTransaction transaction, Time reachable, Reply reply);
  void read(StoreRequestId id, StoreRead read, Time reachable, Reply reply);
  void on_commit(CommitHandler handler) { on_commit_ = std::move(handler); }

  void stop(Time until) { stopped_until_ = std::max(stopped_until_, until); }
  /// Until then, some requests and answers are lost or very late.
  void falter(Time until) { faltering_until_ = std::max(faltering_until_, until); }
  MemoryStore& contents() { return contents_; }
  [[nodiscard]] uint64_t commits() const { return commits_; }
  [[nodiscard]] uint64_t committed_bytes() const { return committed_bytes_; }
  [[nodiscard]] uint64_t stored_bytes() const;

 private:
  void serve(StoreRequestId id, Time reachable, std::function<StoreAnswer()> run, Reply reply);
  [[nodiscard]] Duration trip();

  World& world_;
  Duration latency_;
  Duration timeout_;
  MemoryStore contents_;
  CommitHandler on_commit_;
  Time stopped_until_{};
  Time faltering_until_{};
  uint64_t commits_ = 0;
  uint64_t committed_bytes_ = 0;
};

}  // namespace pagepool::sim
