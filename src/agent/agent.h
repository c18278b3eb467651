#pragma once

#include <functional>

#include "agent/confirmer.h"
#include "agent/guest_leases.h"
#include "agent/guest_processes.h"
#include "agent/relay.h"
#include "agent/saved_state.h"
#include "agent/tunnel.h"
#include "client_core/pool_connection.h"

namespace pagepool {

/// One machine's links, mapping cache and lease, which its clients share as *guests*.
///
/// The agent has a PoolConnection and makes no access of its own: it keeps the links and hears revocations.
/// A guest's ClientCore has the agent for its directory and its only shard, and keeps its own id, order of
/// writes, doubts and lease. Nothing that a guest sends is trusted, and none of it reaches a shard or the
/// directory unchecked.
class Agent final : public Machine {
 public:
  static constexpr size_t kMostGuests = 2048;

  struct Stats {
    ClientId id{};
    bool in_touch = false;  ///< With the directory.
    bool has_lease = false;
    size_t guests = 0;
    size_t runs = 0;
    uint64_t attempts = 0;
    uint64_t revision = 0;  ///< Rises whenever state() changes.
    size_t most_guests = 0;
    std::optional<std::string> end;
    bool is_disowned = false;
    bool can_relay = false;  ///< It has guests or awaits their return, and may still get a lease for them.
    Bookmark seen;
  };

  /// Guests dial it at `address`. `handshakes` must outlive it.
  Agent(Network& network, const Settings& settings, ClientProfile profile, const Address& address,
        const Handshakes& handshakes);

  /// Guests can read the memory of `cache`, which must outlive it.
  void fill(agent::SharedCache& cache) { relay_.fill(cache); }
  /// It takes no more guests than fit in so many descriptors.
  void limit_descriptors(size_t count) { descriptors_ = count; }
  /// Lets it retire the guests that have died, and wait for those that live. Before resume().
  void watch_processes(agent::Departures::HasEnded has_ended) {
    processes_.watch_with(has_ended);
    tunnel_.watch_processes(std::move(has_ended));
  }
  /// Before its first turn. Its profile has the nonce of `saved`, and more starts than any earlier agent had.
  void resume(const agent::SavedState& saved, Instant now);
  /// Another thread has seen the pool's history as far as `seen`. A directory that has lost that part
  /// must disown both, or this one would learn layouts that are wrong for the other's guests.
  void keep_up_with(Bookmark seen);
  /// Empty until it has joined the pool, and once it is retired.
  [[nodiscard]] std::optional<agent::SavedState> state() const;
  /// Calls its argument with an agent, on that agent's thread, and waits.
  using Visit = std::function<void(const std::function<void(const Agent&)>&)>;
  /// As state(), in visits that are each short however large the layouts are.
  [[nodiscard]] static std::optional<agent::SavedState> gather_state(const Visit& visit);
  /// A state() whose members are as of `index` has been stored. Only now may the directory count on this
  /// client to stay away from the shards that were evicted by then, since the next agent starts from that.
  void on_saved(uint64_t index) { routes_.directory.set_remembered(index); }
  /// Retires the agent's own id, and not its guests'. They go on with the next agent.
  void leave(Instant now) { connection_.leave(now); }

  /// Why only a new agent can go on, if that is so.
  [[nodiscard]] std::optional<std::string> end() const;
  /// Why all of a machine's agents must start afresh, if that is so. While the servers of a pool that has
  /// disowned them still give leases, their guests can save their data, so they go on.
  [[nodiscard]] static std::optional<std::string> end_of_all(std::span<const Stats> threads);
  [[nodiscard]] Stats stats() const;
  [[nodiscard]] uint64_t nonce() const { return nonce_; }

  void on_accept(LinkId link, Role role, Instant now) override;
  void on_frame(LinkId link, const Frame& frame, Instant now) override;
  void on_close(LinkId link, CloseReason reason, Instant now) override;
  Instant on_turn(Instant now) override;

 private:
  [[nodiscard]] std::optional<agent::SavedState> state_without_layouts() const;
  /// A link whose first message has yet to say what it is for.
  struct Newcomer {
    Levels levels;
    uint32_t process = 0;
    Instant deadline{};
  };

  /// An agent has no accesses of its own.
  struct RouteWatcher final : ConnectionUser {
    void on_routes_changed(Instant /*now*/) override { have_changed = true; }

    bool have_changed = false;
  };

  // Each of these returns false if the message is not one that a working peer could have sent.
  [[nodiscard]] bool from_caller(LinkId link, const Newcomer& caller, const Frame& frame, Instant now);
  [[nodiscard]] bool from_guest(agent::Guest& guest, const Frame& frame, Instant now);
  void from_shard(ShardLink& link, const Frame& frame, Instant now);
  void from_directory(LinkId link, const Frame& frame, Instant now);
  void tend_connection(Instant now);
  void await_guests(Instant now);
  [[nodiscard]] bool is_of_another_life(LifeId life) const;
  [[nodiscard]] size_t most_guests() const;

  Network& network_;
  const Handshakes& handshakes_;
  uint64_t nonce_;
  uint64_t starts_;
  RouteWatcher route_watcher_;
  PoolConnection connection_;
  const Settings& settings_ = connection_.settings();
  Routes routes_ = connection_.routes();
  absl::btree_map<LinkId, Newcomer> newcomers_;
  agent::Guests guests_{network_};
  agent::GuestLeases leases_{network_, settings_, guests_, routes_.shards};
  agent::Confirmer confirmer_{network_, guests_, routes_.shards};
  agent::Relay relay_{settings_, routes_, guests_, leases_};
  agent::Tunnel tunnel_;
  bool had_guests_ = false;  ///< At its last turn.
  /// A restart or a stall ends the guests' links, and each dials again within a lease. Empty after that.
  std::optional<Instant> guests_due_by_;
  agent::GuestProcesses processes_;
  Instant processes_checked_{};
  size_t descriptors_ = SIZE_MAX;
  uint64_t links_closed_ = 0;
  uint64_t memberships_ = 0;  ///< How often it has been told of members.
  std::string refusal_;       ///< Why the directory will not enrol it, if that is so.
};

}  // namespace pagepool
