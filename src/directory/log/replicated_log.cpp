#include "directory/log/replicated_log.h"

#include "base/check.h"

namespace pagepool {
namespace {

// How often each happens in Settings::takeover.
constexpr int kIdleCommits = 3;
constexpr int kIdlePolls = 3;
constexpr int kBusyPolls = 6;  ///< While the table changes, when a late takeover would hold up moves.
constexpr int kRetries = 60;

/// A head that has not changed for this many times Settings::takeover is not just waiting for a takeover, or
/// for etcd's election.
constexpr int kTakeoversToStandStill = 3;
/// Enough for etcd's election, but not for another leader to evict half of the servers, and etcd to be
/// restored after that.
constexpr int kTakeoversWithoutGap = 6;

}  // namespace

std::string describe_lost_history(std::string_view reporter, Position seen, Position stored) {
  return fmt::format(
      "etcd has lost part of this pool's history, as when it is wiped or restored from an old copy: {} has "
      "seen change {} of term {:x}, which is not among the {} changes that etcd holds",
      reporter, seen.index, seen.term, stored.index);
}

ReplicatedLog::ReplicatedLog(Network& network, Store& store, const Settings& settings, std::string name,
                             uint64_t seed, const Handshakes& handshakes, Levels levels)
    : network_(network),
      store_(store),
      settings_(settings),
      handshakes_(handshakes),
      levels_(levels),
      name_(std::move(name)),
      terms_(seed),
      keys_(network.pool()),
      reader_(keys_, table_) {}

LogWriter& ReplicatedLog::writer() {
  POOL_CHECK(writer_.has_value(), "only a leader writes");
  return *writer_;
}

bool ReplicatedLog::is_settled() const { return !writer_ || known_.index == table_.position().index; }

bool ReplicatedLog::is_current(Instant now) const {
  // An etcd that takes no writes still serves reads, and so keeps a standby caught up.
  const bool log_moves = leads() || now - watched_since_ <= kTakeoversToStandStill * settings_.takeover;
  return !halted_ && log_moves && caught_up_ && now - *caught_up_ <= settings_.takeover;
}

void ReplicatedLog::halt(std::string reason) {
  network_.note("directory_halted");
  halted_ = std::move(reason);
  writer_.reset();
  heeding_ = false;
}

void ReplicatedLog::on_answer(const StoreAnswer& answer, Instant now) {
  if (!awaiting_ || raw(answer.id) != requests_) return;
  awaiting_ = false;
  if (!heeding_) return;
  next_request_ = answer.outcome == StoreOutcome::kUnknown ? now + settings_.takeover / kRetries : now;
  if (writer_) {
    on_commit(answer, now);
  } else {
    on_read(answer, now);
  }
}

Instant ReplicatedLog::on_turn(Instant now) {
  if (halted_) return kNever;
  if (writer_ && writer_->transaction() && now - commit_begun_ >= settings_.takeover) {
    step_down("etcd does not answer", now);
  }
  if (writer_) return write(now);
  if (awaiting_) return kNever;
  if (now < next_request_) return next_request_;
  asked_ = now;
  store_.read(next_request(), reader_.next_read());
  return kNever;
}

Instant ReplicatedLog::write(Instant now) {
  LogWriter& log = writer();
  if (!log.transaction()) {
    const Instant due = commit_begun_ + settings_.takeover / kIdleCommits;
    if (!log.has_work() && now < due) return due;
    log.note_keys(own_keys_);
    log.begin();
    commit_begun_ = now;
  }
  const Instant deadline = commit_begun_ + settings_.takeover;
  if (awaiting_) return deadline;
  if (now < next_request_) return std::min(next_request_, deadline);
  store_.commit(next_request(), log.transaction().value());
  return deadline;
}

void ReplicatedLog::on_read(const StoreAnswer& answer, Instant now) {
  const auto progress = reader_.on_answer(answer);
  if (reader_.head().level > levels_.newest) return halt(why_not_at(reader_.head().level, levels_));
  if (progress == LogReader::Progress::kStuck) return halt(reader_.problem());
  if (progress == LogReader::Progress::kBehind) return;
  if (!table_.extends(known_))
    return halt(describe_lost_history("this directory", known_, table_.position()));
  if (known_.index != table_.position().index) changed_at_ = now;
  if (known_.term != table_.position().term) seekers_.on_new_leader(now);
  known_ = table_.position();
  leader_name_ = reader_.head().leader;
  if (watched_head_ != reader_.stored_head() && caught_up_) leader_seen_ = *caught_up_;
  caught_up_ = now;
  consider_takeover(now);
}

void ReplicatedLog::consider_takeover(Instant now) {
  if (watched_head_ != reader_.stored_head()) {
    if (watched_head_) outdated_seen_ = now;
    watched_head_ = reader_.stored_head();
    watched_since_ = now;
  }
  const Instant deadline = watched_since_ + settings_.takeover;
  Head head = reader_.head();
  const bool vacant =
      !watched_head_ || head.resigned || head.position.term == own_term_ || asked_ >= deadline;
  const bool willing = ambitious_ && !has_withdrawn_key() && !waits_for_outdated_programs(now);
  const bool sought = seekers_.need_another_leader(table_.shards().size(), now);
  if (!willing || (!vacant && !sought)) {
    const bool busy = now - changed_at_ < 2 * settings_.takeover;
    next_request_ = now + settings_.takeover / (busy ? kBusyPolls : kIdlePolls);
    if (willing) next_request_ = std::min(next_request_, deadline);
    return;
  }
  if (!vacant) {
    network_.note("unreached_leader_challenged");
    network_.log(fmt::format("servers or clients cannot reach {}: trying to take over", head.leader));
  }
  head.leader = name_;
  own_term_ = terms_() | 1U;
  began_vouched_ = !head.is_unvouched && now < leader_seen_ + kTakeoversWithoutGap * settings_.takeover;
  writer_.emplace(keys_, table_, reader_.log_keys(), std::move(head), watched_head_,
                  settings_.snapshot_log_bytes, levels_);
  writer_->record(BeginTerm{{own_term_, table_.position().index}});
  writer_->raise_level(watched_head_ ? levels_.oldest : levels_.newest);
  writer_->set_vouched(began_vouched_);
}

bool ReplicatedLog::has_withdrawn_key() {
  if (!reader_.head().keys.bars(own_keys_)) return false;
  if (!std::exchange(told_of_keys_, true))
    network_.log("not leading with a key that the pool has withdrawn: restart it with the current pool.toml");
  return true;
}

// Only the levels that it has say whether a server is left from before the pool was stopped.
void ReplicatedLog::on_server_call(Levels levels, Instant now) {
  if (levels.oldest < levels_.oldest) outdated_seen_ = now;
}

// To lead a pool whose level this program no longer has, it must raise that level, with none of the checks of
// `pagepool upgrade`. Servers that lack the new one could never be reached again, and their pages with them.
// So it waits until the pool has stopped: no other directory leads, and nothing of an older release dials.
bool ReplicatedLog::waits_for_outdated_programs(Instant now) {
  const uint32_t level = reader_.head().level;
  if (!watched_head_ || level >= levels_.oldest) return false;
  const Instant seen = std::max(outdated_seen_, handshakes_.outdated_caller);
  if (seen >= watched_since_ && !std::exchange(told_of_outdated_, true)) {
    network_.log(
        fmt::format("not leading while the pool runs at format level {}, which is too old for this program. "
                    "Go back, and {}",
                    level, upgrade_in_between(level)));
  }
  return now < std::max(watched_since_, seen) + kTakeoversToBeDialled * settings_.takeover;
}

void ReplicatedLog::on_commit(const StoreAnswer& answer, Instant now) {
  LogWriter& log = writer();
  if (answer.outcome == StoreOutcome::kUnknown) return network_.note("commit_outcome_unknown");
  if (!log.succeeded(answer)) return step_down("another directory has taken over", now);
  if (answer.outcome != StoreOutcome::kDone) network_.note("commit_recognised");

  ++counters_.commits;
  for (const KeyValue& put : log.transaction().value().puts) counters_.committed_bytes += put.value.size();
  if (log.completes_snapshot()) ++counters_.snapshots;
  log.finish();
  known_ = log.head().position;
  caught_up_ = leader_seen_ = commit_begun_;
  if (log.committed() == 1) {
    ++counters_.terms;
    leader_name_ = name_;
    network_.note("directory_took_over");
    network_.log(fmt::format("leading from change {}", known_.index));
  }
  if (log.head().resigned) step_down("it is stopping", now);
}

void ReplicatedLog::step_down(std::string_view reason, Instant now) {
  if (leads()) {
    network_.note("directory_stepped_down");
    network_.log(fmt::format("no longer leading: {}", reason));
  }
  if (writer_ && writer_->committed() == 0) {
    table_.take_back_term();  // Another standby was quicker. To read a large table again takes seconds.
  } else if (!is_settled()) {
    reader_.start_over();
  }
  writer_.reset();
  heeding_ = false;
  caught_up_.reset();
  leader_name_.clear();
  next_request_ = now;
}

StoreRequestId ReplicatedLog::next_request() {
  awaiting_ = heeding_ = true;
  return StoreRequestId{++requests_};
}

}  // namespace pagepool
