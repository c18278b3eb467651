#include "server/copying/transfers.h"

namespace pagepool {
namespace {

/// A receiver that turns a chunk down has usually just not heard of the epoch yet.
constexpr Duration kPauseBeforeResend = 2ms;

}  // namespace

std::shared_ptr<Transfer> Transfers::start(const TransferPlan& plan) {
  auto transfer = std::make_shared<Transfer>(plan, context_.now);
  transfer->attempt_ = ++last_attempt_;
  running_.push_back(transfer);
  absl::erase_if(windows_, [&](const auto& entry) { return context_.table.is_evicted(entry.first); });
  context_.turn_by(context_.now);
  return transfer;
}

const Copies* Transfers::source_of(const TransferPlan& plan) const {
  if (plan.origin == context_.self) return &context_.copies;
  const auto it = context_.remnants.find(plan.origin);
  return it != context_.remnants.end() ? &it->second->copies : nullptr;
}

void Transfers::on_pull(NodeId from, const Pull& pull) {
  const bool is_merge = pull.purpose == Purpose::kMerge;
  const TransferPlan plan{pull.purpose, from, pull.epoch, pull.origin, pull.range, !is_merge};
  const bool in_hand = std::ranges::any_of(pulled_, [&](const auto& transfer) {
    const TransferPlan& other = transfer->plan_;
    return other.to == from && other.epoch == plan.epoch && other.origin == plan.origin &&
           other.range.end == plan.range.end;
  });
  if (in_hand || plan.range.empty() || source_of(plan) == nullptr ||
      is_merge == (plan.origin == context_.self))
    return;
  // At another epoch, that this node lacks the page says nothing of the other copy.
  const Placement* placement = context_.table.placement_of(pull.range.first);
  if (!is_merge && (placement == nullptr || placement->epoch != pull.epoch)) return;
  pulled_.push_back(start(plan));
  if (!is_merge) return;
  Remnant& remnant = *context_.remnants.at(plan.origin);
  // Whoever reads under one of the remnant's leases must have stopped before the merged pages are written to.
  pulled_.back()->pacer_.paid_at = remnant.usable_at;
  if (pull.elder != kNoNode) remnant.keep_only_as_witness(pull.range, pull.elder);
}

void Transfers::on_received(NodeId from, const PagesReceived& receipt) {
  const auto it =
      std::ranges::find(running_, receipt.transfer, [](const auto& transfer) { return transfer->attempt_; });
  if (it == running_.end() || (*it)->plan_.to != from) return;
  Transfer& transfer = **it;
  context_.turn_by(context_.now);
  if (receipt.receipt == Receipt::kFull) {
    context_.network.note("transfer_receiver_full");
    rewind(transfer);
    transfer.pacer_.paid_at = context_.now + context_.settings.heartbeat;
    transfer.setback_ = transfer.plan_.insistent;
    if (!transfer.plan_.insistent) transfer.state_ = Transfer::State::kReceiverFull;
  } else if (receipt.receipt != Receipt::kStored || receipt.range.first != transfer.confirmed_to_) {
    context_.network.note("transfer_turned_down");
    rewind(transfer);
  } else {
    transfer.confirmed_to_ = receipt.range.end;
    transfer.unconfirmed_pages_ -= receipt.pages;
    transfer.probing_ = false;
    windows_[from].on_confirmed(context_.now - std::clamp(receipt.sent, transfer.started_, context_.now),
                                context_.now, context_.settings);
    transfer.last_progress_ = context_.now;
    context_.counters.pages_sent += receipt.pages;
  }
}

void Transfers::on_link_lost(NodeId node) {
  for (const auto& transfer : running_) {
    if (transfer->plan_.to == node && transfer->sent_to_ != transfer->confirmed_to_) rewind(*transfer);
  }
  context_.turn_by(context_.now);
}

void Transfers::rewind(Transfer& transfer) {
  transfer.attempt_ = ++last_attempt_;
  transfer.sent_to_ = transfer.confirmed_to_;
  transfer.unconfirmed_pages_ = 0;
  transfer.probing_ = true;
  transfer.pacer_.paid_at = std::max(transfer.pacer_.paid_at, context_.now + kPauseBeforeResend);
}

void Transfers::on_turn() {
  std::erase_if(pulled_, [&](const auto& transfer) {
    return transfer->state_ != Transfer::State::kRunning || transfer->probing_ ||
           source_of(transfer->plan_) == nullptr || context_.table.is_evicted(transfer->plan_.to);
  });
  std::erase_if(running_, [](const auto& transfer) {
    return transfer.use_count() == 1 || transfer->state_ != Transfer::State::kRunning;
  });

  for (const bool urgent : {true, false}) {
    for (auto it = running_.begin(); it != running_.end(); ++it) {
      if ((*it)->plan_.urgent != urgent || !may_send(**it) || !send_chunk(**it)) continue;
      // An urgent transfer keeps its place: finishing one frozen slice at a time makes the shortest waits.
      if (!urgent) std::rotate(it, it + 1, running_.end());
      return context_.turn_by(context_.now);
    }
  }
}

bool Transfers::may_send(Transfer& transfer) {
  const Settings& settings = context_.settings;
  const bool awaiting = transfer.sent_to_ != transfer.confirmed_to_;
  if (awaiting && context_.reached(transfer.last_progress_ + settings.link_timeout)) {
    context_.network.note("transfer_stalled");
    partners_.drop_bulk_link(transfer.plan_.to);
    return false;
  }
  if (!context_.reached(transfer.pacer_.paid_at)) return false;
  if (transfer.confirmed_to_ == transfer.plan_.range.end) {
    transfer.state_ = Transfer::State::kDone;
    context_.turn_by(context_.now);
  }
  if (transfer.sent_to_ == transfer.plan_.range.end) return false;
  return !awaiting ||
         (!transfer.probing_ && transfer.unconfirmed_pages_ < windows_[transfer.plan_.to].pages(settings));
}

bool Transfers::send_chunk(Transfer& transfer) {
  const TransferPlan& plan = transfer.plan_;
  const LinkId link = partners_.bulk_link(plan.to);
  if (link == kNoLink) return false;
  const Copies& source = *source_of(plan);
  const Range range =
      source.pages.prefix({transfer.sent_to_, plan.range.end}, context_.settings.copy_chunk_pages).range;

  chunk_.pages.clear();
  chunk_data_.clear();
  for (auto page = source.pages.first_in(range); page;
       page = source.pages.first_in({page->key + 1, range.end})) {
    const bool damaged = !page->intact();
    const bool mendable = plan.origin == context_.self && plan.purpose != Purpose::kMend;
    if (damaged && mendable && mender_.examine(page->key) == Health::kMending) return false;
    chunk_.pages.push_back({page->key, page->stamp.version, page->stamp.checksum, damaged});
    chunk_data_.push_back(page->data);
  }
  chunk_.records.clear();
  source.records.append_to(chunk_.records, range);
  chunk_.transfer = transfer.attempt_;
  chunk_.sent = context_.now;
  chunk_.purpose = plan.purpose;
  chunk_.epoch = plan.epoch;
  chunk_.origin = plan.origin;
  chunk_.range = range;
  auto out = context_.network.start(link, chunk_, chunk_data_.size() * kPageSize).begin();
  for (const Bytes data : chunk_data_) out = std::copy(data.begin(), data.end(), out);

  if (transfer.sent_to_ == transfer.confirmed_to_) transfer.last_progress_ = context_.now;
  transfer.sent_to_ = range.end;
  transfer.unconfirmed_pages_ += chunk_data_.size();
  if (plan.paced) transfer.pacer_.charge(chunk_data_.size(), context_.table.pages_per_second, context_.now);
  return true;
}

}  // namespace pagepool
