#pragma once

#include <map>

#include "checks/arrivals.h"
#include "checks/committed_table.h"

namespace pagepool::sim {

/// The five steps of a move, in order for every page, judged from messages, commits and stores:
/// 1. No page is copied while a client holds its mapping, unless that client has missed the deadline and is
/// refused.
/// 2. No page is written, scanned or granted between its copy and the verdict, unless the source gives up
/// before it asks. It may be read, until another shard can have taken a write.
/// 3. The source asks to publish only what the target has acknowledged, and only that is committed.
/// 4. The target serves only after the commit. Ownership checks this for every shard.
/// 5. The source frees its copy only after the target has said that it serves.
class MoveOrder final : public ShardObserver {
 public:
  MoveOrder(Pool& pool, CommittedTable& table, const Arrivals& arrivals);

 private:
  struct Revocation {
    uint64_t id;
    Instant due;
    std::vector<Range> grants;
    Time ignored = kEndOfTime;  ///< When the shard went on without an acknowledgement.
  };

  struct Holder {
    const Socket* socket = nullptr;
    RangeMap<bool> grants;
    std::vector<Revocation> unanswered;
  };

  enum class Step : uint8_t { kCopied, kConfirmed, kAsked, kThawed };

  struct Progress {
    Epoch since;
    uint64_t transfer;
    Step step;

    bool operator==(const Progress&) const = default;
  };

  /// A page that the source has asked to publish, and has yet to hear the target serves.
  struct Kept {
    PageKey key;
    Epoch since;
    ShardId source;
    ShardId target;
  };

  struct Source {
    std::map<LinkId, Holder> holders;
    RangeMap<Progress> progress;
    std::vector<Kept> kept;
  };

  void on_shard_sent(ShardProcess& shard, Socket& socket, const Frame& frame) override;
  void on_shard_given(ShardProcess& shard, Socket& socket, const Frame& frame) override;
  void on_shard_step(ShardProcess& shard) override;

  void on_message(ShardProcess& shard, Socket& socket, const Mapping& mapping);
  void on_message(ShardProcess& shard, Socket& socket, const Revoke& revoke);
  void on_message(ShardProcess& shard, Socket& socket, const Pages& pages);
  void on_message(ShardProcess& shard, Socket& socket, const Publish& publish);
  void on_message(ShardProcess& shard, Socket& socket, const Replicate& write);
  void on_answer(ShardProcess& shard, Socket& socket, const Revoked& revoked);
  void on_answer(ShardProcess& shard, Socket& socket, const PagesReceived& received);
  void on_answer(ShardProcess& shard, Socket& socket, const Handover& handover);
  void on_served(ShardProcess& shard, Range range);
  void check_read(ShardProcess& shard, PageKey key, Time arrived);
  void check_not_fenced(const ShardProcess& shard, const Socket& socket, Time arrived);
  void check_commit(Range range, const Placement& before, const Placement& after);
  [[nodiscard]] bool may_free(const ShardProcess& source, const Kept& kept) const;

  Pool& pool_;
  const CommittedTable& table_;
  const Arrivals& arrivals_;
  std::map<const ShardProcess*, Source> sources_;
  std::set<LinkId> detours_;
  /// When each page was first written at each epoch.
  std::map<PageKey, std::map<Epoch, Time>> first_writes_;
};

}  // namespace pagepool::sim
