#pragma once

#include "directory/planning/move_planner.h"

namespace pagepool::directory {

/// Makes room for a repair or a drain whose only free room is on the server that has the pages' other copy.
/// It moves the backups of other pages to that server, and the RepairPlanner or Drainer takes the places that
/// they leave.
///
/// One such move is always enough for a page. If the pages fit twice over, a server that has room while all
/// others are full cannot hold every page. A page that it lacks has a backup elsewhere, which can come to it.
///
/// An overcommitted shard is found full only once a repair has it as its backup, and may have to stay that.
/// Then the room is made on that very shard.
class RoomMaker {
 public:
  RoomMaker(Term& term, Chooser& chooser, MovePlanner& mover)
      : term_(term), chooser_(chooser), mover_(mover) {}

  void run();
  /// Whether a repair or a drain waits for moves that are under way.
  [[nodiscard]] bool is_busy() const { return busy_; }

 private:
  /// `pages` that are on `survivor` need a place elsewhere. `limits` say how poor a place any copy may be
  /// given.
  void make_room(const ServerEntry& survivor, uint64_t pages, Need limits);
  /// Starts to move a whole copy from `full` to any shard that has memory left, a backup if it can.
  void make_room_on(const ShardEntry& full);
  /// Starts moves of up to `pages` to `survivor`.
  void bring_to(const ServerEntry& survivor, uint64_t pages, const Need& limits);
  /// The backups that could go to `survivor`, the best first.
  [[nodiscard]] std::vector<Replica> candidates_for(const ServerEntry& survivor);

  Term& term_;
  Chooser& chooser_;
  MovePlanner& mover_;
  Trigger trigger_;
  bool busy_ = false;
};

}  // namespace pagepool::directory
