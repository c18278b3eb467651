#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "server/copying/copy_window.h"
#include "server/copying/mender.h"
#include "server/copying/pacer.h"

namespace pagepool {

struct TransferPlan {
  Purpose purpose{};
  NodeId to{};
  Epoch epoch{};
  NodeId origin{};  ///< This node, or one of its remnants.
  Range range;
  bool urgent = false;  ///< Accesses wait for it.
  bool paced = false;   ///< The operator's rate applies.
  /// A full receiver is tried again. A witness holds the second copy of acknowledged writes, so it cannot be
  /// given up for another.
  bool insistent = false;
};

/// One copy of a range's pages and write records to another node. It runs for as long as its owner keeps it.
class Transfer {
 public:
  enum class State : uint8_t { kRunning, kDone, kReceiverFull };

  Transfer(const TransferPlan& plan, Instant start)
      : plan_(plan),
        sent_to_(plan.range.first),
        confirmed_to_(plan.range.first),
        started_(start),
        pacer_{start} {}

  /// kDone once the receiver has confirmed everything in the range.
  [[nodiscard]] State state() const { return state_; }
  /// True once each time that an insistent transfer has found the receiver full.
  [[nodiscard]] bool take_setback() { return std::exchange(setback_, false); }

 private:
  friend class Transfers;

  TransferPlan plan_;
  State state_ = State::kRunning;
  uint64_t attempt_ = 0;  ///< Names it on the wire. It changes whenever what was sent must be sent again.
  PageKey sent_to_;
  PageKey confirmed_to_;
  Instant started_;
  uint32_t unconfirmed_pages_ = 0;
  bool probing_ = false;  ///< It has been turned down, so it sends one chunk at a time until one is stored.
  bool setback_ = false;
  Instant last_progress_{};
  Pacer pacer_;
};

/// The sending half of the one routine that serves moves, fills, merges and mends.
/// It sends one short chunk in a turn, so an access never waits behind more than that.
class Transfers {
 public:
  Transfers(NodeContext& context, Partners& partners, Mender& mender)
      : context_(context), partners_(partners), mender_(mender) {}

  [[nodiscard]] std::shared_ptr<Transfer> start(const TransferPlan& plan);
  /// Starts a transfer that another node wants. It ends at the first mishap, since that node asks again.
  void on_pull(NodeId from, const Pull& pull);
  void on_received(NodeId from, const PagesReceived& receipt);
  void on_link_lost(NodeId node);
  void on_turn();
  /// How many pages a transfer to `node` is likely to copy in `span`.
  [[nodiscard]] uint64_t pages_within(NodeId node, Duration span) {
    return windows_[node].pages_within(span, context_.settings);
  }

 private:
  [[nodiscard]] const Copies* source_of(const TransferPlan& plan) const;
  [[nodiscard]] bool may_send(Transfer& transfer);
  [[nodiscard]] bool send_chunk(Transfer& transfer);
  void rewind(Transfer& transfer);

  NodeContext& context_;
  Partners& partners_;
  Mender& mender_;
  /// In the order of their next chunks. One that nobody else holds has been given up.
  std::vector<std::shared_ptr<Transfer>> running_;
  std::vector<std::shared_ptr<Transfer>> pulled_;
  absl::btree_map<NodeId, CopyWindow> windows_;
  uint64_t last_attempt_ = 0;
  Pages chunk_;
  std::vector<Bytes> chunk_data_;
};

}  // namespace pagepool
