#pragma once

#include <absl/container/btree_map.h>

#include <random>

#include "agent/departures.h"
#include "client_core/routing/routes.h"
#include "protocol/agent_messages.h"
#include "protocol/layout_messages.h"

namespace pagepool::agent {

/// Carries guests' links to the directory within the agent's own, so that each enrols, calls and is fenced as
/// itself. The layouts that pass fill the machine's mapping cache, and guests are told that the agent has it
/// all.
class Tunnel {
 public:
  Tunnel(Network& network, const Settings& settings, Routes routes, Address address)
      : network_(network), settings_(settings), routes_(routes), address_(std::move(address)) {}

  /// Starts to carry `link`, whose first frame this is. While the agent has no directory, it waits.
  void open(LinkId link, Levels levels, uint32_t process, const Frame& frame);
  [[nodiscard]] bool has(LinkId link) const { return by_link_.contains(link); }
  [[nodiscard]] uint64_t nonce_of(LinkId link) const { return by_link_.at(link).nonce; }
  void from_guest(LinkId link, const Frame& frame, Instant now);
  void from_directory(const Carried& carried, Bytes payload);
  void close(LinkId link, Instant now);
  /// Only while the agent has no directory.
  void close_all() {
    while (!by_link_.empty()) forget(by_link_.begin()->first);
  }
  void watch_processes(Departures::HasEnded has_ended) { departures_.watch_with(std::move(has_ended)); }
  /// Tells the guests, if they are new.
  void pass_on_settings(const std::vector<SettingValue>& values);
  void pass_on_news(const LayoutNews& news);
  /// Follows the agent's own link to the directory, whether the pool has servers, and its seals.
  [[nodiscard]] Instant on_turn(Instant now);

  /// Keeps the layout of a region that has been opened. False if `reply` has none.
  bool learn(const RegionReply& reply);
  [[nodiscard]] size_t size() const { return by_link_.size(); }

 private:
  struct Channel {
    uint64_t number = 0;  ///< Zero until the directory is told of it.
    Levels levels;
    uint32_t process = 0;
    uint64_t nonce = 0;
    std::vector<Address> directories;  ///< The guest's, unless its id shows that it is of this pool.
    std::vector<std::byte> first;      ///< What waits for a number.
    std::string row;                   ///< What `top` lists its waits under.
    std::optional<Presence> presence;  ///< Its latest, until all go together.
    int unanswered = 0;                ///< Its messages, less the directory's.
    bool enrolled = false;
  };

  /// Refuses the guest if it may mean another pool, and otherwise opens its channel if there is a directory.
  void start(LinkId link);
  void hold_presence(LinkId link, Channel& channel, const Frame& frame, Instant now);
  void send_presence(Channel& channel);
  void pack_presences();
  void send_presences();
  void follow_pool();
  void close_those_of_dead_guests(Instant now);
  void forget(LinkId link);
  void send_members(LinkId link);
  void pass_on(LinkId link, RegionReply& reply);

  Network& network_;
  const Settings& settings_;
  Routes routes_;
  Address address_;
  Departures departures_{network_, settings_};
  LinkId directory_{};  ///< The link that the numbered channels are in.
  Instant presences_due_ = kNever;
  Instant looked_for_dead_{};
  bool has_shards_ = false;
  uint64_t seals_ = 0;
  uint32_t format_level_ = 0;
  std::vector<SettingValue> pool_settings_;
  bool has_new_settings_ = false;
  std::minstd_rand dice_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): it guards no secret.
  absl::btree_map<LinkId, Channel> by_link_;
  absl::btree_map<uint64_t, LinkId> by_number_;
  uint64_t last_number_ = 0;
};

}  // namespace pagepool::agent
