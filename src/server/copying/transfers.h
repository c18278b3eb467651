#pragma once

#include <deque>
#include <memory>

#include "protocol/health_messages.h"
#include "server/copying/comparison.h"
#include "server/copying/held_messages.h"
#include "server/copying/mender.h"
#include "server/links/callers.h"
#include "server/replication/replicator.h"
#include "server/scheduling/rates.h"

namespace pagepool {

struct TransferPlan {
  Purpose purpose{};
  Priority priority{};
  ShardId to{};
  Epoch epoch{};
  ShardId origin{};  ///< This shard, or one of its retained copies.
  Range range;
  /// A full receiver is tried again, because the directory may have no other to offer.
  bool insistent = false;
  /// Nothing is sent, and the transfer does not end, before this.
  Instant not_before{};
  /// A comparison adds to these. Any other transfer that has them sends only those pages.
  std::shared_ptr<Differences> differences;
  bool compares = false;                 ///< It runs a comparison beside itself, to find its differences.
  std::weak_ptr<const Copies> retained;  ///< What it reads, unless `origin` is this shard.
  std::shared_ptr<const Copies> draft;   ///< Keeps `retained` alive, if that was made for this transfer.
  ShardId destination{};                 ///< As in Pages.
  /// For a fill that compares: a third server may have the pages that were written from this epoch on.
  Epoch third_copies_since{};

  /// The longest start of `part` that credit for `pages` pays for.
  [[nodiscard]] PageStore::Prefix prefix(const PageStore& store, Range part, uint32_t pages) const {
    if (purpose == Purpose::kCompare) return prefix_to_compare(store, part, pages);
    return differences ? differences->prefix(store, part, pages) : store.prefix(part, pages);
  }
  [[nodiscard]] std::optional<StoredPage> first_in(const PageStore& store, Range part) const {
    return differences ? differences->first_in(store, part) : store.first_in(part);
  }
};

/// One copy of a range's pages and write records to another shard. It runs for as long as its owner keeps it.
///
/// It goes through the range in chunks of a few pages. Each is asked for, credited, sent and acknowledged,
/// and several are under way at once.
class Transfer {
 public:
  enum class State : uint8_t { kRunning, kDone, kReceiverFull };

  explicit Transfer(const TransferPlan& plan)
      : plan_(plan),
        allowed_to_(plan.range.end),
        asked_to_(plan.range.first),
        taken_to_(plan.range.first),
        sent_to_(plan.range.first),
        acknowledged_to_(plan.range.first),
        resume_at_(plan.not_before) {}

  /// kDone once the receiver has acknowledged everything in the range.
  [[nodiscard]] State state() const { return state_; }
  /// True once each time that an insistent transfer has found the receiver full.
  [[nodiscard]] bool take_setback() { return std::exchange(setback_, false); }

  /// It asks for no credit for the pages from `end` on, until this is called again.
  void allow_to(PageKey end) { allowed_to_ = end; }
  /// The end of the pages for which it has had credit. It never falls. A move's pages are frozen up to here.
  [[nodiscard]] PageKey taken_to() const { return taken_to_; }
  [[nodiscard]] PageKey acknowledged_to() const { return acknowledged_to_; }
  /// In order, stretches that cover each page which a repair has sent damaged while a copy was out of reach.
  [[nodiscard]] const std::vector<Range>& unmended() const { return unmended_; }

 private:
  friend class Transfers;

  TransferPlan plan_;
  ShardId leaving_{};  ///< The shard that gives up its copy once this is done, if any.
  std::shared_ptr<Transfer> comparison_;
  State state_ = State::kRunning;
  std::deque<uint32_t> sent_in_;  ///< The history of each chunk of pages that awaits its receipt.
  uint64_t attempt_ = 0;  ///< Names it on the wire. It changes whenever what was sent must be sent again.
  PageKey allowed_to_;
  PageKey asked_to_;
  PageKey taken_to_;
  PageKey sent_to_;
  PageKey acknowledged_to_;
  uint32_t asked_pages_ = 0;      ///< For which no credit has come yet.
  std::deque<uint32_t> credits_;  ///< Each is good for one chunk.
  bool turned_down_ = false;      ///< Until a chunk is stored, it sends one at a time.
  bool setback_ = false;
  bool at_ceiling_ = false;  ///< In this turn.
  std::vector<Range> unmended_;
  Instant resume_at_;
  Instant last_progress_{};
  Instant last_chunk_{};
};

/// The sending half of the one routine that serves moves, fills, merges and mends.
/// It asks for credit as the server's budget allows, and sends the chunks for which credit has come.
class Transfers {
 public:
  Transfers(ShardContext& context, const Callers& callers, Partners& partners, const Replicator& replicator,
            Mender& mender)
      : context_(context), callers_(callers), partners_(partners), replicator_(replicator), mender_(mender) {}

  [[nodiscard]] std::shared_ptr<Transfer> start(const TransferPlan& plan);
  /// Starts a transfer that another shard wants. It ends at the first mishap, since that shard asks again.
  void on_pull(ShardId from, const Pull& pull);
  void on_credit(ShardId from, const Credit& credit);
  void on_received(ShardId from, const PagesReceived& receipt);
  void on_link_lost(ShardId shard);
  /// One step of background work, which sends one chunk at most.
  void on_turn();

  /// Adds the shards that have let pages go unanswered yet again since the last call.
  void report_to(std::vector<Trouble>& troubles) {
    std::ranges::move(std::exchange(unreached_, {}), std::back_inserter(troubles));
  }

  /// The most urgent of the transfers, if there is any.
  [[nodiscard]] std::optional<CopyClass> most_urgent() const;
  /// What keeps the transfers from going faster, if any has more to ask for.
  [[nodiscard]] Bottleneck bottleneck() const { return bottleneck_; }
  /// For Report::paced.
  [[nodiscard]] std::vector<PacedPages> take_paced() { return rates_.take_paced(); }

 private:
  [[nodiscard]] const Copies* source_of(const TransferPlan& plan) const;
  [[nodiscard]] CopyClass class_of(const Transfer& transfer) const {
    return {transfer.plan_.priority, rates_.is_reserved(transfer.leaving_)};
  }
  [[nodiscard]] Transfer* find(ShardId receiver, uint64_t attempt);
  [[nodiscard]] bool is_at_epoch(Range range, Epoch epoch) const;
  [[nodiscard]] bool has_failed(const Transfer& pulled) const;
  void advance(Transfer& transfer);
  void send_one();
  void on_stall(ShardId receiver);
  void follow_comparison(Transfer& transfer);
  [[nodiscard]] bool send_chunk(Transfer& transfer);
  [[nodiscard]] bool may_send_damaged(Transfer& transfer, PageKey key);
  void send_versions(Transfer& transfer, LinkId link, Range range);
  void ask_for_credit();
  [[nodiscard]] bool wants_credit(Transfer& transfer);
  /// False if the budget lets no other transfer ask either.
  [[nodiscard]] bool ask(Transfer& transfer);
  [[nodiscard]] uint32_t under_ceiling(const Transfer& transfer, uint32_t pages, uint64_t rate);
  void rewind(Transfer& transfer);

  ShardContext& context_;
  const Callers& callers_;
  Partners& partners_;
  const Replicator& replicator_;
  Mender& mender_;
  /// In the order in which they ask. One that nobody else holds has been given up.
  std::vector<std::shared_ptr<Transfer>> running_;
  std::vector<std::shared_ptr<Transfer>> pulled_;
  /// How often the link to each shard has stalled with a chunk on it, since that last confirmed a page.
  absl::btree_map<ShardId, uint32_t> stalls_;
  std::vector<Trouble> unreached_;
  HeldMessages<Ask> asks_{context_};
  CopyBudget::Booking booking_;
  Rates rates_{context_.table};
  Bottleneck bottleneck_{};
  bool has_checked_ = false;  ///< In this turn, pages that a comparison found equal.
  uint64_t last_attempt_ = 0;
  Pages chunk_;
  std::vector<Bytes> chunk_data_;
};

}  // namespace pagepool
