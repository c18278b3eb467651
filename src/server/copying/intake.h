#pragma once

#include <deque>

#include "server/copying/creditor.h"
#include "server/copying/mender.h"
#include "server/copying/repairer.h"
#include "server/links/callers.h"

namespace pagepool {

/// The receiving half of a transfer.
class Intake {
 public:
  Intake(ShardContext& context, Copies& copies, Callers& callers, Creditor& creditor, Mender& mender,
         Repairer& repairer, HeldOutput& output)
      : context_(context),
        copies_(copies),
        callers_(callers),
        creditor_(creditor),
        mender_(mender),
        repairer_(repairer),
        output_(output) {}

  void on_pages(LinkId link, ShardId from, const Pages& chunk, Bytes payload);
  /// Takes what it can from this shard's retained copies, and tells the sender what it still lacks.
  void on_versions(LinkId link, ShardId from, const Versions& chunk);
  /// One step of background work.
  void on_turn();

  [[nodiscard]] bool is_active() const { return !matching_.empty(); }

 private:
  /// A chunk of versions. It is small on a link but takes long to match, so a turn does only a slice of one.
  struct Matching {
    LinkId link{};
    ShardId from{};
    Epoch epoch{};
    std::vector<PageVersion> wanted;
    PagesReceived answer;
    PageKey matched_to = 0;
  };

  /// True once the answer is complete.
  [[nodiscard]] bool match_slice(Matching& chunk);
  [[nodiscard]] bool is_expected(ShardId from, const Pages& chunk, const Placement& placement) const;
  /// The peer that must anchor the chunk before its receipt leaves, if any.
  [[nodiscard]] ShardId anchor_for(ShardId from, const Pages& chunk) const;
  [[nodiscard]] Receipt store(const Pages& chunk, Bytes payload);
  /// Whether this shard is listed in the lineage, which makes it keep what it gets.
  [[nodiscard]] bool may_reuse(Range range) const;
  void reuse(Range range, std::span<const PageVersion> wanted, bool are_stored);

  ShardContext& context_;
  Copies& copies_;
  Callers& callers_;
  Creditor& creditor_;
  Mender& mender_;
  Repairer& repairer_;
  HeldOutput& output_;
  std::deque<Matching> matching_;
};

}  // namespace pagepool
