#pragma once

#include <array>
#include <deque>

#include "server/links/callers.h"

namespace pagepool {

/// Gives credit to the transfers that want to send to this shard, as the server's budget allows.
/// Higher priorities go first, and transfers of one priority take turns. One that lets its credit expire gets
/// no more until it is heard from.
class Creditor {
 public:
  Creditor(ShardContext& context, Callers& callers) : context_(context), callers_(callers) {}
  ~Creditor();
  Creditor(const Creditor&) = delete;
  Creditor& operator=(const Creditor&) = delete;

  void on_ask(LinkId link, const Ask& ask);
  /// A chunk has come, and has used the transfer's oldest credit.
  void on_chunk(LinkId link, uint64_t transfer);
  void on_turn();
  bool will_credit(LinkId link) const {
    for (const auto& line : lines_) for (const auto& each : line) if (each.link == link) return true;
    return false;
  }

  [[nodiscard]] bool is_active() const { return bottleneck_ != Bottleneck::kNone || !outstanding_.empty(); }
  /// Why a transfer is waiting for credit, if one is.
  [[nodiscard]] Bottleneck bottleneck() const { return bottleneck_; }

 private:
  struct Applicant {
    LinkId link{};
    uint64_t transfer = 0;
    uint64_t wanted = 0;
    uint32_t chunk = 0;  ///< The most that its own link should carry at once.
    Priority priority{};
  };
  struct Silent {
    Applicant applicant;
    Instant since{};
  };
  struct Outstanding {
    LinkId link{};
    uint64_t transfer = 0;
    uint32_t pages = 0;
    Instant expires{};
  };

  void set_aside(const Outstanding& unused);
  void reclaim(LinkId link, uint64_t transfer);
  [[nodiscard]] bool give_one(std::deque<Applicant>& line, Priority priority);
  [[nodiscard]] bool has_memory();

  ShardContext& context_;
  Callers& callers_;
  std::array<std::deque<Applicant>, kPriorities> lines_;
  std::deque<Outstanding> outstanding_;
  std::deque<Silent> silent_;
  CopyBudget::Booking booking_;
  Instant memory_awaited_until_ = kNever;
  Bottleneck bottleneck_{};
};

}  // namespace pagepool
