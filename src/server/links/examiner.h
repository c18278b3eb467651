#pragma once

#include "protocol/health_timing.h"
#include "protocol/probe_train.h"
#include "protocol/stall_gauge.h"
#include "server/links/dial_peer.h"
#include "server/links/directory_link.h"

namespace pagepool {

/// Sends pages to the nodes that the directory wants tried, and tells it how that went.
///
/// Each exam has a link of its own. A partner that does not answer is suspected, and that could cost this
/// node its place in the pool.
class Examiner {
 public:
  Examiner(NodeContext& context, DirectoryLink& directory) : context_(context), directory_(directory) {}
  ~Examiner();
  Examiner(const Examiner&) = delete;
  Examiner& operator=(const Examiner&) = delete;

  void on_examine(const Examine& examine);
  /// Both do nothing unless the link is an exam's.
  void on_frame(LinkId link, const Frame& frame);
  void on_close(LinkId link);
  void on_heartbeat();
  /// Adds what the exams have met since the last call.
  void report_to(std::vector<Trouble>& troubles);

 private:
  struct Exam {
    LinkId link = kNoLink;
    Instant given_up_at{};
    ProbeTrain train;
    StallGauge gauge;
  };

  void advance(NodeId node, Exam& exam);
  void hang_up(Exam& exam);

  NodeContext& context_;
  DirectoryLink& directory_;
  absl::btree_map<NodeId, Exam> exams_;
};

}  // namespace pagepool
