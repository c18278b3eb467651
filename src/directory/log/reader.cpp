#include "directory/log/reader.h"

#include "base/slices.h"

namespace pagepool {
namespace {

/// A much larger answer keeps etcd from the leader's commits.
constexpr size_t kBytesPerRead = size_t{2} << 20U;

/// How many more keys of about the sizes of these one read may ask for.
size_t keys_like(const std::vector<KeyValue>& found) {
  size_t bytes = 1;
  for (const KeyValue& stored : found) bytes += stored.value.size();
  return std::max<size_t>(kBytesPerRead * std::max<size_t>(found.size(), 1) / bytes, 2);
}

bool is_same(Position left, Position right) { return left.term == right.term && left.index == right.index; }

}  // namespace

void LogReader::start_over() {
  table_ = Table{};
  log_keys_ = {};
  snapshots_ = {};
  stage_ = Stage::kHead;
}

StoreRead LogReader::next_read() const {
  if (stage_ == Stage::kLog) return {keys_.log_and_head(table_.position().index), limit_};
  if (stage_ == Stage::kHead) return {{keys_.head(), keys_.log_and_head(0).end}, 1};
  const SnapshotName& snapshot = head_.snapshot;
  if (stage_ == Stage::kOldestKey) return {{keys_.log(0), keys_.log(snapshot.index)}, 1};
  return {{keys_.chunk(snapshot.index, chunks_read_), keys_.chunk(snapshot.index, snapshot.chunks)},
          std::min(limit_, kMostChunks)};
}

LogReader::Progress LogReader::on_answer(const StoreAnswer& answer) {
  if (stage_ == Stage::kOldestKey) return on_oldest_key(answer);
  if (answer.outcome != StoreOutcome::kDone) {
    limit_ = std::max(limit_ / 4, 2U);
    return Progress::kBehind;
  }
  limit_ = static_cast<uint32_t>(std::min<size_t>(
      std::min(limit_ * 2, capped(Pass::kReadLog, kMostLogKeys, 2)), keys_like(answer.found)));
  if (stage_ == Stage::kHead) return on_head(answer);
  return stage_ == Stage::kSnapshot ? on_chunks(answer) : on_log(answer);
}

LogReader::Progress LogReader::on_head(const StoreAnswer& answer) {
  if (!take_head(answer)) return give_up(why_unreadable(answer.found.back()));
  // Keys go only when a snapshot is replaced, so a gap under an unchanged snapshot will never close.
  if (loading_ == head_.snapshot.index) return give_up("part of the directory's log is missing from etcd");
  loading_ = head_.snapshot.index;
  chunks_read_ = 0;
  stage_ = head_.snapshot.chunks > 0 ? Stage::kOldestKey : Stage::kLog;
  return Progress::kBehind;
}

// The table does not need that key. Without it, a later deletion is only larger.
LogReader::Progress LogReader::on_oldest_key(const StoreAnswer& answer) {
  const auto oldest = answer.found.empty() ? std::nullopt : decode_entry(answer.found.front().value);
  log_keys_.forget_below(oldest ? oldest->after.index : head_.snapshot.index);
  stage_ = Stage::kSnapshot;
  return Progress::kBehind;
}

LogReader::Progress LogReader::on_chunks(const StoreAnswer& answer) {
  if (answer.found.empty()) return on_gap();
  for (const KeyValue& stored : answer.found) {
    if (stored.key != keys_.chunk(head_.snapshot.index, chunks_read_++)) return on_gap();
    const auto chunk = decode_entry(stored.value);
    if (!chunk) return give_up(why_unreadable(stored));
    for (const Change& change : chunk->changes) table_.restore(change);
  }
  if (chunks_read_ == head_.snapshot.chunks) stage_ = Stage::kLog;
  return Progress::kBehind;
}

LogReader::Progress LogReader::on_log(const StoreAnswer& answer) {
  for (const KeyValue& stored : answer.found) {
    if (stored.key == keys_.head()) break;
    const auto entry = decode_entry(stored.value);
    if (!entry) return give_up(why_unreadable(stored));
    if (!is_same(entry->after, table_.position())) return on_gap();
    log_keys_.add(entry->after.index);
    for (const Change& change : entry->changes) table_.apply(change);
  }
  if (answer.more) return Progress::kBehind;
  if (!take_head(answer)) return give_up(why_unreadable(answer.found.back()));
  if (!is_same(head_.position, table_.position())) return on_gap();
  loading_.reset();
  if (head_.snapshot.index != snapshots_[1]) {
    // A leader begins a snapshot only when it has deleted what the last one replaced.
    log_keys_.forget_below(snapshots_[0]);
    snapshots_ = {snapshots_[1], head_.snapshot.index};
  }
  return Progress::kCurrent;
}

bool LogReader::take_head(const StoreAnswer& answer) {
  head_ = {};
  stored_head_.reset();
  if (answer.found.empty() || answer.found.back().key != keys_.head()) return true;
  stored_head_ = answer.found.back().value;
  auto head = decode_head(*stored_head_);
  if (head) head_ = std::move(*head);
  return head.has_value();
}

LogReader::Progress LogReader::on_gap() {
  start_over();
  return Progress::kBehind;
}

LogReader::Progress LogReader::give_up(std::string problem) {
  problem_ = std::move(problem);
  return Progress::kStuck;
}

}  // namespace pagepool
