#pragma once

#include <deque>

#include "directory/table/table.h"
#include "protocol/directory_messages.h"

namespace pagepool::directory {

/// The latest changes to the list of clients, kept until every shard has them. So each shard can be told at a
/// time that suits it.
class ClientNews {
 public:
  /// What changed up to an index of the table.
  struct Batch {
    uint64_t index = 0;
    Instant closed{};
    ClientId newest{};                 ///< The highest id handed out by then.
    std::vector<LiveClient> enrolled;  ///< Those with no ticket.
    Range ticketed;
    std::vector<KeyOfTickets> new_keys;  ///< Of clients that had the leader's own.
    std::vector<Range> retired;
    std::vector<Range> timed_out;
  };

  /// Ids must come in order, and all tickets under one key.
  void on_enrolled(const ClientRecord& client);
  void on_new_key(const ClientRecord& client);
  /// Returns whether that takes a further range.
  bool on_retired(ClientId client);
  bool on_timed_out(ClientId client);
  /// Makes a batch of the changes since the last call, if there are any.
  void close(uint64_t index, ClientId newest, Instant now);

  /// Adds the batches after `index`. A shard that already has some of them ends up with the same list.
  void add_to(View& view, uint64_t index) const;
  /// The last batch that was closed by `time`, or null.
  [[nodiscard]] const Batch* closed_by(Instant time) const;
  void forget_through(uint64_t index);

 private:
  Batch open_;  ///< But for these two.
  RangeSet retired_;
  RangeSet timed_out_;
  TicketKey key_;
  std::deque<Batch> batches_;
};

}  // namespace pagepool::directory
