#pragma once

#include <absl/container/btree_map.h>

#include "directory/term/outbox.h"
#include "protocol/directory_messages.h"

namespace pagepool::directory {

/// What one leader has heard from the servers of a stopped pool. Their stored steps outlast their processes
/// and their power, and a Join may be long under way. But whoever opens a link is running.
class StopCall {
 public:
  /// Only links that arrive after `now` answer.
  void begin(Arrival now) { began_ = now; }
  /// The same for is_held_by().
  void on_stop_command(Arrival now) { commanded_ = now; }

  /// Whether a later process of that server has been heard.
  [[nodiscard]] bool is_late(ServerId server, const Join& join, Arrival arrival) const;
  /// A new process begins the call again. Returns false if this shard had answered already.
  bool hear(ServerId server, const Join& join, bool has_copies, LinkId link, Arrival arrival, Arrival now);

  /// Whether a link that arrived then was opened after every process that has been heard had begun.
  [[nodiscard]] bool is_answer(Arrival arrival) const { return arrival > began_; }
  /// The last that was heard, or zero.
  [[nodiscard]] uint64_t process_of(ServerId server) const;
  /// By every shard of one process.
  [[nodiscard]] bool is_answered_by(ServerId server) const;
  /// Whether the last process that was heard has run since the last `stop`.
  [[nodiscard]] bool is_held_by(ServerId server) const;
  /// Whether that shard has shown that it has no copies, or only old ones.
  [[nodiscard]] bool is_empty(ServerId server, uint32_t shard_index) const;
  /// The links that are too old to answer, each once.
  [[nodiscard]] std::vector<LinkId> take_old_links();

 private:
  struct Word {
    LinkId link{};
    Arrival arrival;
    bool has_copies = false;
  };
  struct Caller {
    uint64_t process = 0;
    uint32_t shards = 0;
    Arrival latest;
    absl::btree_map<uint32_t, Word> words;  ///< The latest of each shard.
  };

  Arrival began_;
  Arrival commanded_;
  absl::btree_map<ServerId, Caller> callers_;
};

}  // namespace pagepool::directory
