#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>

#include "directory/log/writer.h"
#include "directory/term/forwarding_network.h"
#include "protocol/levels.h"
#include "protocol/view_part.h"

namespace pagepool::directory {

/// Orders links by when they connected, which is before their callers could send anything. The end of the
/// handshake would not do: a caller's first message travels with its proof, and is held up with it.
struct Arrival {
  Instant connected = Instant::min();
  uint64_t serial = 0;
  auto operator<=>(const Arrival&) const = default;
};

/// Who is at the other end of a link.
struct Peer {
  Role role{};
  Arrival arrival;
  ShardId shard{};
  ClientId client{};
  Levels levels;
  LinkId carrier{};  ///< For a guest: its agent's link, which carries this one.
  ClientId agent{};
  std::vector<PageKey> layouts;  ///< For an agent: the ends of the last few layouts that it was sent.
  std::string caller;            ///< For events.
  std::string job;               ///< For a client: what its waits are listed under.
  TenantKeyId tenant_key;        ///< A guest has its agent's.
};

/// The leader's links. Everything that is sent or closed here waits until the changes that were recorded
/// before it are committed, so nobody can hear of a change that may yet be lost.
class Outbox final : public ForwardingNetwork {
 public:
  Outbox(Network& network, const LogWriter& log) : ForwardingNetwork(network), log_(log) {
    peers_.reserve(kExpectedLinks);
  }

  void on_accept(LinkId link, Role role, Instant connected) {
    peers_[link] = {role, {connected, ++arrivals_}};
  }
  void on_close(LinkId link) { peers_.erase(link); }
  /// Null once the link is closed, or about to be.
  [[nodiscard]] Peer* peer(LinkId link);
  void prefetch_peer(LinkId link) const { peers_.prefetch(link); }
  /// No earlier than that of any link so far, even of one that is still in its handshake.
  [[nodiscard]] Arrival latest_arrival(Instant now) const { return {now, arrivals_}; }

  /// Passes on whatever no longer has to wait.
  void release();
  /// Ends the term: closes every link, and drops what is held.
  void close_all();
  [[nodiscard]] size_t held_bytes() const { return held_bytes_; }
  /// Sends `message` with the items of `encoded` too, which is another of its type that many are sent.
  template <typename Message>
  void send_joined(LinkId link, const Message& message, std::string_view encoded) {
    send_fields(link, Message::kType, codec::encode(message), encoded);
  }
  /// A part counts for nothing until its View comes, and that does wait.
  void send_at_once(LinkId link, const ViewPart& part) { network_.send(link, part); }

  [[nodiscard]] LinkId dial(const Address& address) override;
  void close(LinkId link) override;
  [[nodiscard]] size_t backlog(LinkId link) const override { return network_.backlog(link); }
  [[nodiscard]] MutableBytes append(LinkId link, size_t size) override;

 private:
  /// To make room for them later would stop the leader for 10 ms.
  static constexpr size_t kExpectedLinks = 262144;

  struct Held {
    uint64_t ticket = 0;
    LinkId link{};
    std::vector<std::byte> frame;  ///< Empty to close the link.
  };

  void send_fields(LinkId link, MessageType type, std::string_view first, std::string_view rest);

  const LogWriter& log_;
  absl::node_hash_map<LinkId, Peer> peers_;
  uint64_t arrivals_ = 0;
  std::deque<Held> held_;
  size_t held_bytes_ = 0;
};

}  // namespace pagepool::directory
