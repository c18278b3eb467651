// The part of LinkTable that carries frames which may be lost, as datagrams beside their link's connection.
// One socket serves all links, so it stays in cache, one system call moves many, and nothing is acknowledged.
#include <array>
#include <cstring>

#include "runtime/links/link_table.h"

namespace pagepool {
namespace {

constexpr size_t kBatch = 16;
constexpr size_t kMostDatagramSize = 4352;
constexpr int kBufferSize = 4 << 20;

}  // namespace

LinkId LinkTable::open_datagrams(Endpoint& owner, const SocketAddress& address, bool listens) {
  Descriptor socket(::socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &kBufferSize, sizeof kBufferSize);
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &kBufferSize, sizeof kBufferSize);
  if (listens && bind(socket.get(), reinterpret_cast<const sockaddr*>(&address.storage), address.size) != 0)
    return kNoLink;
  Link& link = add(owner, Stage::kListening);
  link.stage = Stage::kDatagrams;
  return adopt(link, std::move(socket), EPOLLIN) ? link.id : kNoLink;
}

MutableBytes LinkTable::append_loose(Endpoint& owner, LinkId id, size_t size) {
  Link* link = find(owner, id);
  if (link == nullptr || link->stage != Stage::kOpen || link->peer.size == 0) return append(owner, id, size);
  if (find(datagrams_) == nullptr) datagrams_ = open_datagrams(owner, link->peer, false);
  if (outgoing_.size() == kBatch) send_datagrams();
  outgoing_bytes_.resize(kBatch * kMostDatagramSize);
  std::byte* start = &outgoing_bytes_[outgoing_.size() * kMostDatagramSize];
  std::memcpy(start, &link->token, sizeof link->token);
  outgoing_.push_back({link, {start, sizeof link->token + size}});
  return {start + sizeof link->token, size};
}

void LinkTable::send_datagrams() {
  if (outgoing_.empty()) return;
  std::array<mmsghdr, kBatch> messages;
  for (size_t i = 0; i < outgoing_.size(); ++i) {
    SocketAddress& peer = outgoing_[i].first->peer;
    messages[i].msg_hdr = {.msg_name = &peer.storage,
                           .msg_namelen = peer.size,
                           .msg_iov = &outgoing_[i].second,
                           .msg_iovlen = 1};
  }
  if (const Link* lane = find(datagrams_)) sendmmsg(lane->socket.get(), messages.data(), outgoing_.size(), 0);
  outgoing_.clear();
}

void LinkTable::receive_datagrams(Link& lane) {
  std::array<mmsghdr, kBatch> messages;
  std::array<iovec, kBatch> pieces;
  std::array<sockaddr_in6, kBatch> senders;
  for (size_t i = 0; i < kBatch; ++i) {
    pieces[i] = {shared_input_.filled().data() + i * kMostDatagramSize, kMostDatagramSize};
    messages[i].msg_hdr = {
        .msg_name = &senders[i], .msg_namelen = sizeof senders[i], .msg_iov = &pieces[i], .msg_iovlen = 1};
  }
  const int count = recvmmsg(lane.socket.get(), messages.data(), kBatch, 0, nullptr);
  const Instant now = clock_now();
  for (int i = 0; i < count; ++i) {
    const Bytes bytes(static_cast<std::byte*>(pieces[i].iov_base), messages[i].msg_len);
    uint64_t token = 0;
    if (bytes.size() < sizeof token) continue;
    std::memcpy(&token, bytes.data(), sizeof token);
    const auto known = by_token_.find(token);
    if (known == by_token_.end()) continue;
    Link& link = *known->second;
    ParsedFrame parsed = parse_frame(bytes.subspan(sizeof token), link.owner->pool(), kMostDatagramSize);
    if (!parsed.frame) continue;
    if (link.accepted) {
      link.peer.size = messages[i].msg_hdr.msg_namelen;
      std::memcpy(&link.peer.storage, &senders[i], link.peer.size);
    }
    parsed.frame->loose = true;
    link.owner->touch();
    link.owner->machine_->on_frame(link.id, *parsed.frame, now);
  }
}

}  // namespace pagepool
