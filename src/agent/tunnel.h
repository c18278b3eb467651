#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "host/routes.h"
#include "protocol/agent_messages.h"

namespace pagepool::agent {

/// Carries guests' links to the directory within the agent's own, so that each enrols, calls and is fenced as
/// itself. The layouts that pass fill the machine's mapping cache, and guests are told that the agent has it
/// all.
class Tunnel {
 public:
  Tunnel(Network& network, Routes routes, Address address)
      : network_(network), routes_(routes), address_(std::move(address)) {}

  /// Starts to carry `link`, whose first frame this is. While the agent has no directory, it waits.
  void open(LinkId link, Levels levels, const Frame& frame);
  [[nodiscard]] bool has(LinkId link) const { return by_link_.contains(link); }
  void from_guest(LinkId link, const Frame& frame);
  void from_directory(const Carried& carried, Bytes payload);
  void close(LinkId link);
  /// Follows the agent's own link to the directory, whether the pool has servers, and its seals.
  void on_turn();

  /// Forgets the layouts of all other regions.
  void keep_only(const std::vector<Region>& regions);
  [[nodiscard]] bool has_regions() const { return !regions_.empty(); }
  [[nodiscard]] size_t size() const { return by_link_.size(); }

 private:
  struct Channel {
    uint64_t number = 0;  ///< Zero until the directory is told of it.
    Levels levels;
    std::vector<std::byte> first;  ///< What waits until then.
    int unanswered = 0;            ///< Its messages, less the directory's.
    bool enrolled = false;
  };

  void start(LinkId link, Channel& channel);
  void forget(LinkId link);
  void send_members(LinkId link);
  void pass_on(LinkId link, RegionReply& reply);

  Network& network_;
  Routes routes_;
  Address address_;
  LinkId directory_{};  ///< The link that the numbered channels are in.
  bool has_nodes_ = false;
  uint64_t seals_ = 0;
  absl::btree_map<LinkId, Channel> by_link_;
  absl::btree_map<uint64_t, LinkId> by_number_;
  uint64_t last_number_ = 0;
  absl::btree_set<uint32_t> regions_;
};

}  // namespace pagepool::agent
