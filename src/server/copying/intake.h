#pragma once

#include "server/copying/mender.h"
#include "server/copying/repairer.h"
#include "server/links/callers.h"

namespace pagepool {

/// The receiving half of a transfer.
class Intake {
 public:
  Intake(NodeContext& context, Callers& callers, Mender& mender, Repairer& repairer)
      : context_(context), callers_(callers), mender_(mender), repairer_(repairer) {}

  void on_pages(LinkId link, NodeId from, const Pages& chunk, Bytes payload);
  /// Takes what it can from this shard's remnants, and tells the primary what it still lacks.
  void on_versions(LinkId link, NodeId from, const Versions& chunk);

 private:
  [[nodiscard]] bool is_expected(NodeId from, const Pages& chunk, const Placement& placement) const;
  [[nodiscard]] Receipt store(const Pages& chunk, Bytes payload);

  NodeContext& context_;
  Callers& callers_;
  Mender& mender_;
  Repairer& repairer_;
};

}  // namespace pagepool
