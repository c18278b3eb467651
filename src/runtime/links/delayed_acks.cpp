#include "runtime/links/delayed_acks.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace pagepool {
namespace {

/// Linux's 40 ms, and its longest tick.
constexpr Duration kGivenUpAfter = 50ms;

}  // namespace

void DelayedAcks::on_received(Entry& entry, const Descriptor& socket, Instant now) {
  entry.unlink();
  entry.socket = socket.get();
  entry.heard = now;
  unanswered_.push_back(entry);
}

void DelayedAcks::restore(Instant now) {
  for (; !unanswered_.empty() && now - unanswered_.front().heard > kGivenUpAfter; unanswered_.pop_front()) {
    const int off = 0;
    setsockopt(unanswered_.front().socket, IPPROTO_TCP, TCP_QUICKACK, &off, sizeof off);
  }
}

}  // namespace pagepool
