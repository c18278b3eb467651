// TRIAL. Small frames as datagrams beside a link, with no proof of their sender; and delayed acknowledgements.
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>

#include "runtime/links/link_table.h"
#include "runtime/trial.h"

namespace pagepool {
namespace {

uint64_t name_of(const Descriptor& socket, bool is_dialler) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  (is_dialler ? getsockname : getpeername)(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return uint64_t{address.sin_addr.s_addr} << 16U | address.sin_port;
}

}  // namespace

void LinkTable::trial_listen(Endpoint& owner, const Descriptor& listener) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size);
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  const int room = 4 << 20;
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
  std::ignore = bind(socket.get(), reinterpret_cast<sockaddr*>(&address), size);
  Link& link = add(owner, Stage::kListening);
  link.datagrams = true;
  std::ignore = adopt(link, std::move(socket), EPOLLIN);
}

void LinkTable::trial_open(Link& link) {
  if (link.local) return;
  link.name = name_of(link.socket, !link.accepted);
  if (link.accepted) by_name_[link.name] = link.id;
  socklen_t size = sizeof link.far;
  getpeername(link.socket.get(), reinterpret_cast<sockaddr*>(&link.far), &size);
}

MutableBytes LinkTable::append_loose(const Endpoint& owner, LinkId id, size_t size) {
  Link* link = find(owner, id);
  const auto knob = owner.role_ == Role::kServer ? trial::Knob::udp_peer : trial::Knob::udp_client;
  if (link == nullptr || link->stage != Stage::kOpen || link->local || trial::knob(knob) == 0)
    return append(owner, id, size);
  Datagram& datagram = outgoing_.emplace_back();
  datagram.to = link->far;
  datagram.name = link->name;
  datagram.size = size;
  return std::span(datagram.bytes).first(size);
}

void LinkTable::flush_datagrams() {
  if (outgoing_.empty()) return;
  if (!sender_) sender_ = Descriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  for (Datagram& datagram : outgoing_) {
    const trial::Timed timed{trial::Stat::dsends};
    sendto(sender_.get(), &datagram.name, 8 + datagram.size, 0, reinterpret_cast<sockaddr*>(&datagram.to),
           sizeof datagram.to);
  }
  outgoing_.clear();
}

void LinkTable::read_datagrams(Link& from) {
  deliver_group();
  constexpr size_t kMost = 16;
  std::array<Datagram, kMost> datagrams;
  std::array<iovec, kMost> pieces;
  std::array<mmsghdr, kMost> headers{};
  for (size_t i = 0; i < kMost; ++i) {
    pieces[i] = {&datagrams[i].name, 8 + datagrams[i].bytes.size()};
    headers[i].msg_hdr.msg_iov = &pieces[i];
    headers[i].msg_hdr.msg_iovlen = 1;
  }
  int count = 0;
  {
    const trial::Timed timed{trial::Stat::drecvs};
    count = recvmmsg(from.socket.get(), headers.data(), kMost, MSG_DONTWAIT, nullptr);
  }
  from.owner->touch();
  for (int i = 0; i < count; ++i) {
    const auto known = by_name_.find(datagrams[i].name);
    const ParsedFrame parsed =
        parse_frame(std::span(datagrams[i].bytes).first(headers[i].msg_len - 8), from.owner->pool(), 1000);
    if (known == by_name_.end() || !parsed.frame) continue;
    group_.frames.push_back(*parsed.frame);
    group_.senders.push_back({known->second});
  }
  deliver_group();
}

void LinkTable::trial_heard(Link& link) {
  const int64_t rearms = trial::knob(trial::Knob::rearm);
  if (rearms == 0 || link.local || (rearms == 2 && !link.accepted)) return;
  link.heard = clock_now();
  if (!std::exchange(link.to_rearm, true)) rearms_.emplace_back(link.heard + 50ms, link.id);
}

void LinkTable::rearm() {
  if (rearms_.empty()) return;
  for (const Instant now = clock_now(); !rearms_.empty() && rearms_.front().first <= now;) {
    Link* link = find(rearms_.front().second);
    rearms_.pop_front();
    if (link == nullptr) continue;
    const int off = 0;
    setsockopt(link->socket.get(), IPPROTO_TCP, TCP_QUICKACK, &off, sizeof off);
    trial::add(trial::Stat::options);
    link->to_rearm = link->heard + 50ms > now;
    if (link->to_rearm) rearms_.emplace_back(now + 50ms, link->id);
  }
}

void LinkTable::flush_all_but_peers() {
  std::erase_if(written_, [&](LinkId id) {
    Link* link = find(id);
    if (link != nullptr && link->written && link->peer) return false;
    if (link != nullptr && link->written) flush(*link);
    return true;
  });
}

}  // namespace pagepool
