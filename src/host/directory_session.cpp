#include "host/directory_session.h"

#include <utility>

#include "host/pacing.h"

namespace pagepool {

void DirectorySession::send(RegionCall& call) {
  if (call.tag == 0) call.tag = ++last_tag_;
  network_.send(link_, call);
}

void DirectorySession::plan_presence(Instant now) {
  const Duration interval =
      std::min({settings_.host_lease / 5, settings_.host_retirement / 5, checkup_of(settings_)});
  due_ = next_beat(now, interval, profile_.nonce);
}

// A guest has no links to nodes, so its agent speaks for the machine.
MachineId DirectorySession::machine() const {
  return is_local(profile_.directories.front()) ? MachineId{} : profile_.machine;
}

bool DirectorySession::on_enrolled(const Enrolled& enrolled, Instant now) {
  const HostId first = enrolled.first != HostId{} ? enrolled.first : enrolled.host;
  if (enrolled.host == HostId{} || enrolled.host < host_ || (first_ != HostId{} && first != first_))
    return false;
  first_ = first;
  host_ = enrolled.host;
  seen_ = enrolled.at;
  enrolled_ = true;
  denied_ = false;
  failures_ = 0;
  answer_due_ = kNever;
  plan_presence(now);
  return true;
}

void DirectorySession::on_told(Position position) {
  if (position.index > seen_.position.index) seen_.position = position;
}

void DirectorySession::on_disowned(const Disowned& disowned) {
  network_.note("host_disowned");
  disowned_ = disowned.reason + " after this client joined; only a new client can go on";
  close();
  due_ = kNever;
}

void DirectorySession::close() {
  if (link_ != kNoLink) network_.close(std::exchange(link_, kNoLink));
  enrolled_ = false;
  answer_due_ = kNever;
}

bool DirectorySession::fail(CloseReason reason, Instant now) {
  close();
  const size_t count = profile_.directories.size();
  next_ = (next_ + 1) % count;
  denied_ = denied_ || reason == CloseReason::kDenied;
  due_ = now;
  if (++failures_ % count != 0) return false;
  due_ += redial_pause(settings_, static_cast<uint32_t>(failures_ / count) + 1, profile_.nonce);
  return std::exchange(denied_, false);
}

Instant DirectorySession::on_turn(Instant now) {
  if (now >= answer_due_) {
    network_.note("host_directory_timed_out");
    fail(CloseReason::kBroken, now);
  }
  if (now < due_) return std::min(due_, answer_due_);
  if (link_ == kNoLink) {
    link_ = network_.dial(profile_.directories[next_]);
    network_.send(link_, Enrol{profile_.name, profile_.nonce, host_, seen_});
    due_ = kNever;
  } else {
    network_.send(link_, Presence{lease_.refusal() == Status::lease_expired, waits_.take(), machine(),
                                  nodes_.take_troubles(now), nodes_.take_busy()});
    plan_presence(now);
  }
  answer_due_ = std::min(answer_due_, now + settings_.link_timeout);
  return std::min(due_, answer_due_);
}

}  // namespace pagepool
