#include "directory/log/writer.h"

namespace pagepool {
namespace {

/// Far below etcd's 1.5 MiB, because everything that follows a commit waits for it.
constexpr size_t kBatchBytes = 256 << 10;
/// A chunk rides along with a commit that a frozen slice may be waiting for.
constexpr size_t kChunkBytes = 32 << 10;

}  // namespace

LogWriter::LogWriter(StoreKeys keys, Table& table, Head head, std::optional<std::string> stored_head,
                     uint64_t snapshot_log_bytes, Levels supported)
    : keys_(std::move(keys)),
      table_(table),
      head_(std::move(head)),
      stored_head_(std::move(stored_head)),
      snapshot_log_bytes_(snapshot_log_bytes),
      supported_(supported) {}

void LogWriter::record(const Change& change) {
  if (queue_.empty() || queue_.back().changes.size() >= kBatchBytes)
    queue_.push_back({.after = table_.position()});
  queue_.back().changes += encode_change(change);
  if (const auto* run = std::get_if<Run>(&change)) save_runs(run->range);
  if (const auto* drop = std::get_if<DropRegion>(&change))
    save_runs(keys_of(table_.regions().at(drop->id).region));
  table_.apply(change);
  queue_.back().until = table_.position();
}

void LogWriter::raise_level(uint32_t level) {
  if (level <= level_) return;
  prove_leadership();
  queue_.back().level = level_ = level;
}

void LogWriter::prove_leadership() {
  if (queue_.empty()) queue_.push_back({table_.position(), table_.position()});
}

void LogWriter::resign() {
  resigning_ = true;
  prove_leadership();
}

void LogWriter::begin() {
  StoreTransaction transaction{keys_.head(), stored_head_};
  prove_leadership();
  add_batch(transaction);
  const bool snapshot_due = head_.logged_bytes >= std::max(snapshot_log_bytes_, head_.snapshot.bytes / 4);
  // Only with an empty queue is the table what this commit makes it.
  if (!chunks_.empty()) {
    add_chunk(transaction);
  } else if (snapshot_due && queue_.empty() && head_.position.index > head_.snapshot.index) {
    cut_snapshot(transaction);
  }
  head_.commits = committed_ + 1;
  head_.resigned = resigning_ && queue_.empty();
  stored_head_ = encode_head(head_);
  transaction.puts.push_back({keys_.head(), *stored_head_});
  transaction_ = std::move(transaction);
}

bool LogWriter::succeeded(const StoreAnswer& answer) const {
  return answer.outcome == StoreOutcome::kDone ||
         (answer.outcome == StoreOutcome::kCompareFailed && !answer.found.empty() &&
          answer.found.front().value == stored_head_);
}

void LogWriter::finish() {
  transaction_.reset();
  completes_snapshot_ = false;
  ++committed_;
}

void LogWriter::add_batch(StoreTransaction& transaction) {
  const Batch& batch = queue_.front();
  if (!batch.changes.empty()) {
    const KeyValue& put = transaction.puts.emplace_back(
        KeyValue{keys_.log(batch.after.index), encode_entry(batch.after, batch.changes)});
    head_.logged_bytes += put.key.size() + put.value.size();
    head_.position = batch.until;
  }
  head_.level = std::max(head_.level, batch.level);
  queue_.pop_front();
}

void LogWriter::cut_snapshot(StoreTransaction& transaction) {
  snapshot_ = {.index = head_.position.index};
  table_.describe_records([&](const Change& change) { save(change); });
  unsaved_.assign(kEverything, {});
  logged_before_snapshot_ = head_.logged_bytes;
  // Earlier leaders may have left snapshots unfinished.
  transaction.deletes.push_back(
      {keys_.chunk(head_.snapshot.index + 1, 0), keys_.chunk(snapshot_.index + 1, 0)});
}

void LogWriter::save(const Change& change) {
  if (chunks_.empty() || chunks_.back().size() >= kChunkBytes) chunks_.emplace_back();
  chunks_.back() += encode_change(change);
}

void LogWriter::save_runs(Range keys) {
  unsaved_.for_each(keys, [&](Range due, std::monostate /*in*/) {
    table_.runs().for_each(due, [&](Range range, const Placement& run) { save(Run{range, run}); });
  });
  unsaved_.erase(keys);
}

void LogWriter::add_chunk(StoreTransaction& transaction) {
  while (chunks_.size() == 1 && !unsaved_.empty()) {
    const PageKey next = unsaved_.first_from(0)->range.first;
    const auto* run = table_.runs().first_from(next);
    save_runs({next, run != nullptr ? run->range.end : kEverything.end});
  }
  transaction.puts.push_back({keys_.chunk(snapshot_.index, snapshot_.chunks++),
                              encode_entry({head_.position.term, snapshot_.index}, chunks_.front())});
  snapshot_.bytes += chunks_.front().size();
  chunks_.pop_front();
  if (!chunks_.empty()) return;

  transaction.deletes.push_back({keys_.chunk(0, 0), keys_.chunk(snapshot_.index, 0)});
  // The log stays for one more snapshot, so that a standby that is a moment behind need not load this one.
  if (head_.snapshot.index > 0)
    transaction.deletes.push_back({keys_.log(0), keys_.log(head_.snapshot.index)});
  head_.snapshot = snapshot_;
  completes_snapshot_ = true;
  head_.logged_bytes -= logged_before_snapshot_;
}

}  // namespace pagepool
