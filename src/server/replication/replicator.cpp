#include "server/replication/replicator.h"

#include "base/check.h"

namespace pagepool {
namespace {

constexpr std::array<NodeId, 2> kNobody{};

bool has(const std::array<NodeId, 2>& nodes, NodeId node) { return nodes[0] == node || nodes[1] == node; }

/// The store keeps the newer of two versions without a word, which here would lose an acknowledged write.
bool store(PageStore& pages, const Replicator::Write& write) {
  const PageKey key = write.record.key;
  const Version before = write.page ? pages.find(key).value_or(StoredPage{}).stamp.version : write.base;
  const Version after = write.stamp.version;
  POOL_CHECK(before.epoch <= after.epoch && before.count < after.count,
             "the version of page {} would go from {}.{} to {}.{}", key, raw(before.epoch), before.count,
             raw(after.epoch), after.count);
  return write.page ? pages.put(key, write.stamp, *write.page)
                    : pages.patch(key, before, write.stamp, write.patches);
}

}  // namespace

std::optional<StoredPage> Replicator::latest(PageKey key) {
  const auto it = by_page_.find(key);
  if (it == by_page_.end() || it->second.last_change == nullptr) return context_.copies.pages.find(key);
  return page_after(*it->second.last_change);
}

StoredPage Replicator::page_after(const Write& write) {
  const PageKey key = write.record.key;
  if (write.page) return {key, write.stamp, *write.page};
  copy_bytes(draft_, context_.copies.pages.find(key).value_or(StoredPage::unwritten(key)).data);
  for (const Write* earlier = by_page_.at(key).first.get(); earlier != write.next.get();
       earlier = earlier->next.get()) {
    if (earlier->page) draft_ = *earlier->page;
    apply_patches(earlier->patches, draft_);
  }
  return {key, write.stamp, draft_};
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

void Replicator::start(std::unique_ptr<Write> write, Bytes page, const Placement& placement) {
  POOL_CHECK(placement.primary == context_.self && placement.condition == Condition::kServed,
             "ordering a write to page {}, which this node does not serve", write->record.key);
  Write& added = *write;
  if (!page.empty()) {
    added.page = pages_.take();
    copy_bytes(*added.page, page);
  }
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

Replicate Replicator::message_of(const Write& write, Form form) const {
  return {write.id,
          in_order_.front().id,
          write.epoch,
          write.stamp.version,
          write.stamp.checksum,
          write.record,
          form,
          write.base};
}

void Replicator::send_to(NodeId node, const Write& write) {
  if (write.page) return partners_.send(node, message_of(write, Form::kPage), *write.page);
  if (const LinkId link = partners_.link_to(node); link != kNoLink)
    context_.network.pack(link, message_of(write, Form::kPatches), write.patches);
}

// The stored page may have been damaged since the write was ordered. Waiting for a mend could be for ever,
// since the other copy may already be a version ahead, and this one cannot follow until the write finishes.
void Replicator::send_whole(NodeId node, const Write& write) {
  const StoredPage page = page_after(write);
  partners_.send(node, message_of(write, page.intact() ? Form::kPage : Form::kDamagedPage), page.data);
}

void Replicator::on_replicated(NodeId from, const Replicated& confirmation) {
  const auto it = by_page_.find(confirmation.key);
  Write* write = it != by_page_.end() ? it->second.first.get() : nullptr;
  while (write != nullptr && write->id != confirmation.id) write = write->next.get();
  if (write == nullptr) return;
  if (confirmation.epoch != write->epoch) return context_.network.note("old_epoch_confirmation_ignored");
  if (confirmation.needs_page) {
    send_whole(from, *write);
    while ((write = write->next.get()) != nullptr) send_to(from, *write);
    return;
  }
  std::ranges::replace(write->awaited, from, kNoNode);
  finish_confirmed(confirmation.key);
}

void Replicator::finish_confirmed(PageKey key) {
  for (auto it = by_page_.find(key); it != by_page_.end(); it = by_page_.find(key)) {
    const Write& write = *it->second.first;
    if (write.sent_to == kNobody || write.awaited != kNobody) return;
    if (!write.record.conflict && !store(context_.copies.pages, write)) return;
    context_.copies.records.keep(write.record);
    write.reply_to.send(context_.network, write.record);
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
  if (write->page) pages_.give(std::move(write->page));
  write->patches.clear();
  write->record.findings.clear();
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
      write.reply_to.send(context_.network, Verdict::kNotHere);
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
