// The Detector's handling of a cut between two servers that are both alive.
#include "directory/planning/capacity.h"
#include "directory/planning/detector.h"

namespace pagepool::directory {
namespace {

/// How long disputes must last, in multiples of Settings::grace(), when one eviction would leave many.
constexpr int kWidespreadDispute = 8;

}  // namespace

void Detector::settle_disputes() {
  if (!has_had_quorum_for(term_.settings.grace())) return;
  const std::vector<Dispute> disputes = find_disputes();
  if (disputes.empty()) return;
  const ServerEntry* loser = call_off_moves(disputes) ? nullptr : choose_loser(disputes);

  if (loser != nullptr) {
    absl::btree_set<std::pair<ServerId, ServerId>> left;
    for (const Dispute& dispute : disputes) {
      if (dispute.accused->server == loser || dispute.accuser->server == loser) continue;
      left.insert(std::minmax(dispute.accused->record.server, dispute.accuser->record.server));
    }
    // So many cuts are more likely a slow network, which a repair would only slow further.
    const bool widespread =
        left.size() >= std::max<size_t>(2, servers_ / 4) || term_.watch.is_slow_everywhere();
    const Duration age = std::ranges::max(disputes, {}, &Dispute::age).age;
    if (widespread && age < term_.settings.grace() * kWidespreadDispute) return;
  }
  for (const Dispute& dispute : disputes) {
    term_.watch.adjourn(dispute.accused->id(), dispute.accuser->id());
    if (loser == nullptr || dispute.accused->server == loser || dispute.accuser->server == loser) {
      term_.watch.record_rift(dispute.accused->record.server, dispute.accuser->record.server);
    }
  }
  if (loser == nullptr) return;
  term_.outbox.note("dispute_settled");
  term_.evict(*loser, "it and a partner cannot reach each other");
}

std::vector<Detector::Dispute> Detector::find_disputes() const {
  const Watch& watch = term_.watch;
  const Duration grace = term_.settings.grace();
  std::vector<Dispute> disputes;
  for (const auto& [accused, accusers] : watch.accused()) {
    for (const auto& [accuser, since] : accusers) {
      const Duration age = watch.since(since);
      const auto has_outlasted = [&](NodeId node) {
        return watch.is_in_touch(node) && age - watch.since(watch.contact(node).heard) >= grace;
      };
      // One that has lost the directory too gets here only if enough of its other partners hear it.
      const bool stands = has_outlasted(accused) || (watch.has_lost_touch(accused) && age >= 2 * grace);
      if (stands && has_outlasted(accuser)) {
        disputes.push_back({&term_.table.node(accused), &term_.table.node(accuser), age});
      }
    }
  }
  return disputes;
}

/// Two nodes that have only a move in common need not stay partners.
bool Detector::call_off_moves(const std::vector<Dispute>& disputes) {
  const uint64_t endings = mover_.endings();
  mover_.cancel_if([&](Range /*range*/, const Move& move) {
    return std::ranges::any_of(disputes, [&](const Dispute& dispute) {
      return move.to == dispute.accused->id() || move.to == dispute.accuser->id();
    });
  });
  return mover_.endings() != endings;
}

const ServerEntry* Detector::choose_loser(const std::vector<Dispute>& disputes) const {
  struct Record {
    absl::btree_set<ServerId> opponents;
    size_t accusations = 0;
  };
  absl::btree_map<ServerId, Record> records;
  for (const auto& [accused, accuser, age] : disputes) {
    records[accused->record.server].opponents.insert(accuser->record.server);
    ++records[accused->record.server].accusations;
    // Evicting the accuser would not help a node that cannot be told of it.
    if (term_.watch.is_in_touch(accused->id()))
      records[accuser->record.server].opponents.insert(accused->record.server);
  }
  const ServerEntry* loser = nullptr;
  std::pair<size_t, size_t> worst;
  for (const auto& [id, record] : records) {
    const std::pair blame{record.opponents.size(), record.accusations};
    const ServerEntry& server = term_.table.servers().at(id);
    if (blame >= worst && !holds_only_copy(term_.table, server)) {
      loser = &server;
      worst = blame;
    }
  }
  return loser;
}

}  // namespace pagepool::directory
