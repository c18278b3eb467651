// The part of LinkTable that serves links within one machine, whose bytes go through shared memory.
#include <sys/epoll.h>

#include <cerrno>

#include "runtime/links/link_table.h"

namespace pagepool {

void LinkTable::share_memory(Link& link) {
  link.stage = Stage::kSharing;
  Descriptor borrowed;
  link.rings = link.accepted ? SharedRings::offer(link.socket.get(), link.owner->lent_)
                             : SharedRings::take(link.socket.get(), borrowed);
  if (link.rings) {
    if (!link.accepted) {
      link.owner->local_fault_.clear(link.dialled);
      link.owner->lender_ = link.id;
      link.owner->borrowed_ = std::move(borrowed);
    }
    open(link, clock_now());
  } else if (link.accepted) {
    fail(link, CloseReason::kBroken);
  } else if (errno != EAGAIN) {
    fail_dial(link, link.dialled, local_cause_of(errno));
  }
}

void LinkTable::on_bell(Link& link) {
  if (const Descriptor bell = link.rings->hear_bells()) {
    // It takes none of the program's descriptors, since epoll watches a file until its last holder closes it.
    epoll_event event{EPOLLOUT | EPOLLET, {.u64 = raw(link.id)}};
    if (epoll_ctl(epoll_, EPOLL_CTL_ADD, bell.get(), &event) == 0) link.rings->watch_event_bell();
  }
  if (link.output.size() > 0) {
    send(link);
    link.owner->touch();
  }
  if (!link.awake) read_ring(link);
}

void LinkTable::read_ring(Link& link) {
  // A peer that leaves its answers unread is not heard. It rings when it has made room for more.
  if (is_paused(link)) return;
  const LinkId id = link.id;
  if (link.rings->has_input()) receive(link, kReadSize);
  if (link.id != id || link.stage == Stage::kFailed || (!keeps_rings_awake_ && link.rings->sleep())) return;
  link.awake = true;
  awake_.push_back(id);
}

void LinkTable::read_awake_rings() {
  const size_t count = awake_.size();
  for (size_t index = 0; index < count; ++index) {
    Link* link = find(awake_[index]);
    if (link == nullptr || link->stage == Stage::kFailed) continue;
    link->awake = false;
    read_ring(*link);
  }
  awake_.erase(awake_.begin(), awake_.begin() + static_cast<ptrdiff_t>(count));
}

bool LinkTable::has_ring_input() const {
  return std::ranges::any_of(awake_, [&](LinkId id) {
    const Link* link = find(id);
    return link != nullptr && link->rings->has_input();
  });
}

bool LinkTable::let_rings_sleep() {
  std::erase_if(awake_, [&](LinkId id) {
    Link* link = find(id);
    if (link != nullptr) link->awake = !link->rings->sleep();
    return link == nullptr || !link->awake;
  });
  return awake_.empty();
}

}  // namespace pagepool
