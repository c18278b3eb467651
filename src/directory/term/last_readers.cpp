#include "directory/term/last_readers.h"

namespace pagepool::directory {

bool LastReaders::have_given_up(ShardId evicted) {
  if (retirees_.mark().unnamed > retirees_.mark().stopped) return false;
  if (!evicted_.contains(evicted)) begin_count();
  return awaited_.empty();
}

// A client that joins later is never told of those shards.
void LastReaders::begin_count() {
  index_ = table_.totals().last_eviction;
  evicted_.clear();
  for (const auto& [id, shard] : table_.shards()) {
    if (shard.evicted()) evicted_.insert(id);
  }
  awaited_.clear();
  for (const auto* records : {&table_.clients(), &table_.timed_out()}) {
    for (const auto& [id, client] : *records) {
      if (may_read(client)) awaited_.insert(client_id(client));
    }
  }
  // One that is fenced may be cut off with the shard, and then neither has heard of that.
  for (const auto& [id, retiree] : retirees_.listed()) {
    if (retiree.may_read && retiree.index > retirees_.mark().stopped) awaited_.insert(id);
  }
}

}  // namespace pagepool::directory
