#pragma once

#include "directory/admin/admin.h"
#include "directory/log/replicated_log.h"
#include "directory/serving/layout_feed.h"
#include "directory/serving/region_service.h"
#include "directory/serving/shard_service.h"
#include "directory/serving/table_events.h"
#include "directory/serving/turnstile.h"

namespace pagepool::directory {

/// Everything that a directory does only while it leads. It lasts for one term, and hands each message to the
/// part that deals with it.
class Leader {
 public:
  Leader(Network& network, ReplicatedLog& log, const Settings& settings, const Survey& survey, Instant now);

  /// False if it connected before this term: what it brings may be older than what the last leader was told.
  [[nodiscard]] bool on_accept(LinkId link, Role role, Instant connected, Instant now);
  /// Whether `link` is a client's own, and so may carry the links of that client's guests.
  [[nodiscard]] bool may_carry(LinkId link);
  void on_guest(LinkId link, LinkId carrier, Levels levels, Instant now);
  void on_guests_present(std::span<const GuestStamp> stamps, Instant now);
  void on_frame(LinkId link, const Frame& frame, Instant now);
  void on_close(LinkId link, Instant now);
  Instant on_turn(Instant now);
  /// The log has had an answer, and still leads.
  void on_commit();

  void set_levels(LinkId link, Levels levels) { term_.outbox.peer(link)->levels = levels; }
  void close_links() { term_.outbox.close_all(); }
  void begin_stop() { planner_.begin_stop(); }
  [[nodiscard]] std::string status() const;
  [[nodiscard]] size_t servers_missed() const { return term_.watch.servers_missed(term_.table); }

 private:
  /// Each is false if the peer has no business sending the frame.
  [[nodiscard]] bool from_stranger(LinkId link, Role role, const Frame& frame);
  [[nodiscard]] bool from_shard(ShardId shard, const Frame& frame);
  [[nodiscard]] bool from_client(LinkId link, ClientId client, const Frame& frame);
  [[nodiscard]] bool from_operator(LinkId link, const Frame& frame);
  [[nodiscard]] bool call_region(LinkId link, ClientId client, const Frame& frame);
  void answer_calls();
  void on_join(LinkId link, const Join& join);
  void on_report(ShardId shard, const Report& report);
  /// Halts, once a commit has shown that this is not merely a deposed leader.
  void doubt_history(std::string_view reporter, Position seen);
  /// If `seen` is not in this table's history, tells the peer why, closes its link and returns true.
  [[nodiscard]] bool disowns(LinkId link, Bookmark seen);
  void forget(LinkId link);
  void store_vouching();

  ReplicatedLog& log_;
  Term term_;
  PoolSettings settings_{term_};
  Planner planner_;
  ShardService shards_;
  CachePermits caches_;
  ClientService clients_;
  Turnstile turnstile_{term_, clients_, shards_};
  RegionTimes times_;
  RegionService regions_;
  LayoutFeed feed_{term_};
  Traffic traffic_;
  CorruptPages corrupt_{term_};
  TableEvents events_;
  AgentKeys agents_{term_.outbox};
  Admin admin_;
  Trigger vouching_;
  bool is_vouched_ = false;  ///< As of the last tick.
  /// An answer takes a commit. While pages move these wait to share the beat's, which theirs would delay.
  std::vector<std::pair<LinkId, AdminCall>> calls_;
  /// Why to halt, once the commit with this number shows that we are not merely a deposed leader.
  std::optional<std::pair<uint64_t, std::string>> doubt_;
};

}  // namespace pagepool::directory
