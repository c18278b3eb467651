#include "server/replication/backup.h"

namespace pagepool {

void Backup::on_replicate(LinkId link, NodeId from, const Replicate& write, Bytes page) {
  const bool intact = write.record.conflict ||
                      (page.size() == kPageSize && page_checksum(write.record.key, page) == write.checksum);
  if (!intact) context_.network.note("replica_damaged_on_wire");
  // Closing the link makes the primary send again, and keeps later writes from overtaking this one.
  if (!intact || !apply(link, from, write, page)) callers_.close(link);
}

bool Backup::apply(LinkId link, NodeId from, const Replicate& write, Bytes page) {
  const PageKey key = write.record.key;
  const Placement* placement = context_.table.placement_of(key);
  if (context_.table.is_behind(placement, write.epoch)) {
    if (early_.size() >= kMaxEarly) return false;
    context_.network.note("replica_ahead_of_table");
    early_.push_back({link, from, write, {page.begin(), page.end()}});
    return true;
  }
  if (placement == nullptr || placement->epoch != write.epoch || placement->primary != from ||
      !placement->replicates_to(context_.self)) {
    context_.network.note("old_epoch_replica_dropped");
    return true;
  }
  if (!write.record.conflict && !context_.copies.pages.put(key, {write.version, write.checksum}, page))
    return false;
  context_.copies.records.keep(write.record);
  on_finished(from, write.finished_below);
  unfinished_[from].push_back({write.id, key});
  context_.network.send(link, Replicated{write.id, key, write.epoch});
  return true;
}

void Backup::on_finished(NodeId primary, uint64_t id) {
  const auto it = unfinished_.find(primary);
  if (it == unfinished_.end()) return;
  while (!it->second.empty() && it->second.front().id < id) it->second.pop_front();
}

void Backup::on_view() {
  for (const Early& early : std::exchange(early_, {})) {
    if (callers_.hear(early.link) != nullptr && !apply(early.link, early.from, early.write, early.page)) {
      callers_.close(early.link);
    }
  }
}

void Backup::keep_only(const absl::btree_set<NodeId>& named) {
  absl::erase_if(unfinished_, [&](const auto& entry) { return !named.contains(entry.first); });
}

std::vector<PageKey> Backup::unfinished_in(Range range) const {
  std::vector<PageKey> keys;
  for (const auto& [primary, writes] : unfinished_) {
    for (const Applied& write : writes) {
      if (range.contains(write.key)) keys.push_back(write.key);
    }
  }
  return keys;
}

}  // namespace pagepool
