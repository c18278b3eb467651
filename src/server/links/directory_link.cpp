#include "server/links/directory_link.h"

namespace pagepool {

bool DirectoryLink::redial_if_due(Instant now) {
  if (link_ != kNoLink && now >= due_) {
    network_.note("shard_left_silent_directory");
    drop(now);
  }
  if (now < due_) return false;
  link_ = network_.dial(directories_[current_]);
  due_ = now + settings_.takeover;
  return true;
}

void DirectoryLink::on_view(const View& view, Instant now) {
  if (view.beat != Instant{}) beat_ = view.beat;
  joined_ = true;
  on_heard(now);
}

void DirectoryLink::on_part(Instant now) {
  network_.send(link_, AwaitingView{});
  on_heard(now);
}

void DirectoryLink::on_heard(Instant now) {
  failures_ = 0;
  // An idle directory speaks only to answer a Report.
  due_ = now + std::max(settings_.takeover, 3 * settings_.heartbeat);
}

void DirectoryLink::drop(Instant now) {
  network_.close(link_);
  link_ = kNoLink;
  joined_ = false;
  current_ = (current_ + 1) % directories_.size();
  const bool tried_all = ++failures_ % directories_.size() == 0;
  due_ = tried_all ? now + settings_.heartbeat / 2 : now;
}

}  // namespace pagepool
