#pragma once

#include <deque>
#include <map>

#include "directory/serving/client_service.h"
#include "directory/serving/shard_service.h"

namespace pagepool::directory {

/// Lets guests join and leave only as fast as the shards can be told. A job's processes come and go all at
/// once, and the news of them would otherwise keep the leader from etcd until it lost the lead.
///
/// Other clients are few, and would soon try the standbys, which would then challenge the leader.
///
/// A new leader needs its shards first. So it lets in agents at a pace that goes by their guests, since
/// merely to read those would keep the shards' messages waiting until the shards gave up.
///
/// Every shard hears of each new one too, so a large pool admits those in batches.
class Turnstile {
 public:
  Turnstile(Term& term, ClientService& clients, ShardService& shards)
      : term_(term), clients_(clients), shards_(shards) {}

  void on_join(LinkId link, const Join& join);
  void on_enrol(LinkId link, const Enrol& enrol);
  void on_leave(LinkId link, ClientId client);
  /// Returns when more can be let in.
  [[nodiscard]] Instant run();

 private:
  using Line = std::deque<std::pair<LinkId, Enrol>>;

  [[nodiscard]] bool must_wait(LinkId link) const;
  void admit_shards();
  /// Returns when the next may come.
  Instant admit_agents();
  void admit_first(Line& line);

  Term& term_;
  ClientService& clients_;
  ShardService& shards_;
  std::map<LinkId, Join> new_shards_;
  Instant next_batch_ = Instant::min();
  Line joining_;
  Line agents_;
  Duration owed_for_agents_{};  ///< As of `agents_seen_`. Negative while some may come at once.
  Instant agents_seen_{};
  std::deque<ClientId> leaving_;
};

}  // namespace pagepool::directory
