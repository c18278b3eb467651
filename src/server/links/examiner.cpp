#include "server/links/examiner.h"

namespace pagepool {

Examiner::~Examiner() {
  for (auto& [node, exam] : exams_) hang_up(exam);
}

void Examiner::on_examine(const Examine& examine) {
  for (const NodeId node : examine.nodes) {
    if (node == context_.self || !context_.table.members.contains(node)) continue;
    Exam& exam = exams_[node];
    if (exam.link == kNoLink) exam.given_up_at = context_.now + context_.settings.link_timeout;
    exam.train.start(examine.probes);
    advance(node, exam);
  }
}

void Examiner::advance(NodeId node, Exam& exam) {
  if (exam.train.is_over() || context_.table.is_evicted(node)) return hang_up(exam);
  if (exam.link == kNoLink) exam.link = dial_peer(context_, node);
  if (exam.train.advance(context_.network, exam.link)) exam.gauge.on_asked(context_.now);
}

void Examiner::hang_up(Exam& exam) {
  if (exam.link != kNoLink) context_.network.close(std::exchange(exam.link, kNoLink));
  exam.train.on_link_lost();
  exam.gauge.on_settled();
}

void Examiner::on_frame(LinkId link, const Frame& frame) {
  const auto found = std::ranges::find_if(exams_, [&](const auto& exam) { return exam.second.link == link; });
  if (found == exams_.end()) return;
  Exam& exam = found->second;
  auto echo = ProbeTrain::Echo::kWrong;
  std::ignore =
      dispatch<Probe>(frame, [&](const Probe& probe) { echo = exam.train.on_echo(probe, frame.payload); });
  if (echo == ProbeTrain::Echo::kWrong) return hang_up(exam);
  if (echo == ProbeTrain::Echo::kFirst) directory_.send(Echoed{found->first});
  exam.gauge.on_heard(context_.now, stall_of(context_.settings));
  exam.given_up_at = context_.now + context_.settings.link_timeout;
  advance(found->first, exam);
}

// The next heartbeat dials again, since a node refuses callers that it has yet to hear of.
void Examiner::on_close(LinkId link) {
  for (auto& [node, exam] : exams_) {
    if (exam.link == link) hang_up(exam);
  }
}

void Examiner::on_heartbeat() {
  for (auto& [node, exam] : exams_) {
    if (context_.now < exam.given_up_at) advance(node, exam);
  }
}

void Examiner::report_to(std::vector<Trouble>& troubles) {
  for (auto it = exams_.begin(); it != exams_.end();) {
    auto& [node, exam] = *it;
    const Duration stalled = exam.gauge.take(context_.now, stall_of(context_.settings));
    if (stalled > Duration{}) troubles.push_back({node, stalled});
    if (exam.train.is_over() || context_.now >= exam.given_up_at) {
      hang_up(exam);
      it = exams_.erase(it);
    } else {
      ++it;
    }
  }
}

}  // namespace pagepool
