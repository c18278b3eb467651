#pragma once

#include <deque>
#include <map>

#include "directory/serving/client_service.h"
#include "directory/serving/shard_service.h"

namespace pagepool::directory {

/// Lets guests join and leave only as fast as the shards can be told. A job's processes come and go all at
/// once, and the news of them would otherwise keep the leader from etcd until it lost the lead.
///
/// Other clients are few, and never wait: they would try the standbys, which would then challenge the leader.
///
/// A new leader needs its shards before its guests, so those that return wait while shards await their Views.
///
/// Every shard hears of each new one too, so a large pool admits those in batches.
class Turnstile {
 public:
  Turnstile(Term& term, ClientService& clients, ShardService& shards)
      : term_(term), clients_(clients), shards_(shards) {}

  void on_join(LinkId link, const Join& join);
  void on_enrol(LinkId link, const Enrol& enrol);
  void on_leave(LinkId link, ClientId client);
  /// True if more can be let in at once.
  [[nodiscard]] bool run();

 private:
  using Line = std::deque<std::pair<LinkId, Enrol>>;

  [[nodiscard]] bool must_wait(LinkId link) const;
  void admit_shards();
  void admit_first(Line& line);

  Term& term_;
  ClientService& clients_;
  ShardService& shards_;
  std::map<LinkId, Join> new_shards_;
  Instant next_batch_ = Instant::min();
  Line joining_;
  Line returning_;
  std::deque<ClientId> leaving_;
};

}  // namespace pagepool::directory
