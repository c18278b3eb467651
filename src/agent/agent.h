#pragma once

#include "agent/confirmer.h"
#include "agent/guest_leases.h"
#include "agent/relay.h"
#include "agent/tunnel.h"
#include "host/host.h"

namespace pagepool {

/// One machine's links, mapping cache and lease, which its clients share as *guests*.
///
/// Both ends run a Host. The agent's makes no access of its own: it keeps the links and hears revocations. A
/// guest's has the agent for its directory and its only node, and keeps its own id, order of writes, doubts
/// and lease. Nothing that a guest sends is trusted, and none of it reaches a node or the directory
/// unchecked.
class Agent final : public Machine {
 public:
  static constexpr size_t kMostGuests = 2048;

  /// Guests dial it at `address`. `handshakes` must outlive it.
  Agent(Network& network, const Settings& settings, HostProfile profile, const Address& address,
        const Handshakes& handshakes);

  /// `cache` is zeros that guests can read.
  void fill(MutableBytes cache) { relay_.fill(cache); }
  /// Retires the agent's own id, and not its guests'. They go on with the next agent.
  void leave(Instant now) { host_.leave(now); }

  /// Why only a new agent can go on, if that is so.
  [[nodiscard]] std::optional<std::string> end() const;
  [[nodiscard]] const Host& host() const { return host_; }
  [[nodiscard]] size_t guests() const { return guests_.size(); }

  void on_accept(LinkId link, Role role, Instant now) override;
  void on_frame(LinkId link, const Frame& frame, Instant now) override;
  void on_close(LinkId link, CloseReason reason, Instant now) override;
  Instant on_turn(Instant now) override;

 private:
  /// A link whose first message has yet to say what it is for.
  struct Caller {
    Levels levels;
    Instant deadline{};
  };

  // Each of these returns false if the message is not one that a working peer could have sent.
  [[nodiscard]] bool from_caller(LinkId link, Levels levels, const Frame& frame, Instant now);
  [[nodiscard]] bool from_guest(agent::Guest& guest, const Frame& frame, Instant now);
  void from_node(NodeLink& link, const Frame& frame, Instant now);
  void tend_host(Instant now);

  Network& network_;
  Settings settings_;
  const Handshakes& handshakes_;
  Host host_;
  Routes routes_ = host_.routes();
  absl::btree_map<LinkId, Caller> callers_;
  agent::Guests guests_{network_};
  agent::GuestLeases leases_{network_, settings_, guests_, routes_.nodes};
  agent::Confirmer confirmer_{network_, guests_, routes_.nodes};
  agent::Relay relay_{settings_, routes_, guests_, leases_};
  agent::Tunnel tunnel_;
  uint64_t links_closed_ = 0;
  CallId listing_{};
  Instant list_at_{};
};

}  // namespace pagepool
