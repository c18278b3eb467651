#include "server/replication/replicator.h"

#include "base/check.h"

namespace pagepool {
namespace {

constexpr std::array<NodeId, 2> kNobody{};

bool has(const std::array<NodeId, 2>& nodes, NodeId node) { return nodes[0] == node || nodes[1] == node; }

/// The store keeps the newer of two versions without a word, which here would lose an acknowledged write.
bool store(PageStore& pages, const Replicator::Write& write) {
  const PageKey key = write.record.key;
  const Version before = pages.find(key).value_or(StoredPage{}).stamp.version;
  const Version after = write.stamp.version;
  POOL_CHECK(before.epoch <= after.epoch && before.count < after.count,
             "the version of page {} would go from {}.{} to {}.{}", key, raw(before.epoch), before.count,
             raw(after.epoch), after.count);
  return pages.put(key, write.stamp, write.data);
}

}  // namespace

std::optional<StoredPage> Replicator::latest(PageKey key) const {
  const auto it = by_page_.find(key);
  if (it == by_page_.end() || it->second.last_change == nullptr) return context_.copies.pages.find(key);
  return StoredPage{key, it->second.last_change->stamp, it->second.last_change->data};
}

Replicator::Write* Replicator::last_from(HostId host, PageKey key) {
  const auto it = by_page_.find(key);
  Write* found = nullptr;
  for (Write* write = it != by_page_.end() ? it->second.first.get() : nullptr; write != nullptr;
       write = write->next.get()) {
    if (write->record.host == host) found = write;
  }
  return found;
}

void Replicator::start(std::unique_ptr<Write> write, const Placement& placement) {
  POOL_CHECK(placement.primary == context_.self && placement.condition == Condition::kServed,
             "ordering a write to page {}, which this node does not serve", write->record.key);
  Write& added = *write;
  Queue& queue = by_page_[added.record.key];
  (queue.last != nullptr ? queue.last->next : queue.first) = std::move(write);
  queue.last = &added;
  if (!added.record.conflict) queue.last_change = &added;
  added.id = next_id_++;
  in_order_.push_back(added);
  ++count_;
  send(added, placement);
}

void Replicator::send(Write& write, const Placement& placement) {
  write.epoch = placement.epoch;
  write.sent_to = write.awaited = {placement.backup, placement.incoming};
  for (const NodeId node : write.sent_to) {
    if (node != kNoNode) send_to(node, write);
  }
}

void Replicator::send_to(NodeId node, const Write& write) {
  const Replicate message{
      write.id, in_order_.front().id, write.epoch, write.stamp.version, write.stamp.checksum, write.record};
  partners_.send(node, message, write.record.conflict ? Bytes{} : write.data);
}

void Replicator::on_replicated(NodeId from, const Replicated& confirmation) {
  const auto it = by_page_.find(confirmation.key);
  Write* write = it != by_page_.end() ? it->second.first.get() : nullptr;
  while (write != nullptr && write->id != confirmation.id) write = write->next.get();
  if (write == nullptr) return;
  if (confirmation.epoch != write->epoch) return context_.network.note("old_epoch_confirmation_ignored");
  std::ranges::replace(write->awaited, from, kNoNode);
  finish_confirmed(confirmation.key);
}

void Replicator::finish_confirmed(PageKey key) {
  for (auto it = by_page_.find(key); it != by_page_.end(); it = by_page_.find(key)) {
    const Write& write = *it->second.first;
    if (write.sent_to == kNobody || write.awaited != kNobody) return;
    if (!write.record.conflict && !store(context_.copies.pages, write)) return;
    context_.copies.records.keep(write.record);
    context_.network.send(write.reply_to.link, answer_from(write.record, write.reply_to.tag));
    pop(key);
  }
}

void Replicator::pop(PageKey key) {
  const auto it = by_page_.find(key);
  Queue& queue = it->second;
  std::unique_ptr<Write> write = std::move(queue.first);
  queue.first = std::move(write->next);
  if (queue.last_change == write.get()) queue.last_change = nullptr;
  if (!queue.first) by_page_.erase(it);
  write->unlink();
  blanks_.give(std::move(write));
  --count_;
}

void Replicator::on_relinked(NodeId node) {
  for (const Write& write : in_order_) {
    if (has(write.awaited, node)) send_to(node, write);
  }
}

void Replicator::on_change(Range range) {
  for (auto it = in_order_.begin(); it != in_order_.end();) {
    Write& write = *it++;
    if (!range.contains(write.record.key)) continue;
    const Placement* placement = context_.table.placement_of(write.record.key);
    if (placement == nullptr) {
      // The region was dropped. A move cannot take a page from under an unfinished write.
      context_.network.send(write.reply_to.link, Answer{write.reply_to.tag, Verdict::kNotHere});
      pop(write.record.key);
    } else if (placement->epoch != write.epoch) {
      POOL_CHECK(placement->primary == context_.self, "page {} left with a write unfinished",
                 write.record.key);
      context_.network.note("write_resent_at_new_epoch");
      send(write, *placement);
    }
  }
}

void Replicator::on_heartbeat() {
  std::vector<PageKey> confirmed;
  for (const Write& write : in_order_) {
    if (write.awaited == kNobody) confirmed.push_back(write.record.key);
  }
  for (const PageKey key : confirmed) finish_confirmed(key);
}

bool Replicator::any_in(Range range) const {
  return std::any_of(in_order_.begin(), in_order_.end(),
                     [&](const Write& write) { return range.contains(write.record.key); });
}

bool Replicator::any_from_retired_host() const {
  return std::any_of(in_order_.begin(), in_order_.end(),
                     [&](const Write& write) { return context_.table.roster.is_retired(write.record.host); });
}

uint64_t Replicator::finished_below(NodeId partner) const {
  for (const Write& write : in_order_) {
    if (has(write.sent_to, partner)) return write.id;
  }
  return next_id_;
}

}  // namespace pagepool
