#pragma once

#include "directory/planning/mover.h"

namespace pagepool::directory {

/// Makes room for a repair whose only free room is on the server that has the surviving copy. It moves the
/// backups of other pages to that server, and the Repairer takes the places that they leave.
///
/// One such move is always enough for a page. If the pages fit twice over, a server that has room while all
/// others are full cannot hold every page. A page that it lacks has a backup elsewhere, which can come to it.
class RoomMaker {
 public:
  RoomMaker(Term& term, Chooser& chooser, Mover& mover) : term_(term), chooser_(chooser), mover_(mover) {}

  void run();
  /// Whether a repair waits for moves that are under way.
  [[nodiscard]] bool is_busy() const { return busy_; }

 private:
  /// Starts moves of up to `pages` to `keeper`.
  void bring_to(const ServerEntry& keeper, uint64_t pages);
  /// The backups that could go to `keeper`, the best first.
  [[nodiscard]] std::vector<Replica> candidates_for(const ServerEntry& keeper);

  Term& term_;
  Chooser& chooser_;
  Mover& mover_;
  Trigger trigger_;
  bool busy_ = false;
};

}  // namespace pagepool::directory
