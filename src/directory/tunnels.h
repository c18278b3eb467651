#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "directory/term/forwarding_network.h"
#include "protocol/agent_messages.h"

namespace pagepool::directory {

class Leader;

/// Makes each guest's channel within its agent's link look like a link of its own, so that the leader enrols,
/// answers and fences guests as it does any client.
class Tunnels final : public ForwardingNetwork {
 public:
  explicit Tunnels(Network& network) : ForwardingNetwork(network) {}

  /// False if `frame` is not a Carried or GuestsPresent that an agent could have sent.
  [[nodiscard]] bool on_frame(Leader& leader, LinkId link, const Frame& frame, Instant now);
  /// Ends the channels of a link that has closed.
  void on_close(LinkId link);
  /// Tells the leader of the channels that have ended with their agent's link.
  void report_ended(Leader& leader, Instant now);

  [[nodiscard]] LinkId dial(const Address& address) override { return network_.dial(address); }
  void close(LinkId link) override;
  [[nodiscard]] size_t backlog(LinkId link) const override;
  [[nodiscard]] MutableBytes append(LinkId link, size_t size) override;

 private:
  struct Carrier {
    uint64_t newest = 0;
    absl::btree_map<uint64_t, LinkId> channels;
  };
  struct Channel {
    LinkId carrier{};
    uint64_t number = 0;
  };

  void pass_on(Leader& leader, LinkId link, const GuestsPresent& present, Instant now) const;
  [[nodiscard]] LinkId open(Leader& leader, LinkId link, const Carried& carried, Instant now);
  /// Whether it is, or was, a channel.
  [[nodiscard]] bool is_ours(LinkId link) const { return raw(link) > last_id_; }
  void forget(LinkId link);

  absl::btree_map<LinkId, Carrier> carriers_;
  absl::btree_map<LinkId, Channel> channels_;
  std::vector<LinkId> ended_;
  std::vector<std::byte> discarded_;
  uint64_t last_id_ = UINT64_MAX;  ///< Counts down, away from the ids of real links.
};

}  // namespace pagepool::directory
