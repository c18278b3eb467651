// One Agent, with the test playing its directory, its nodes and its guests.
#pragma once

#include <gmock/gmock.h>

#include "agent/agent.h"
#include "tests/support/fake_network.h"

namespace pagepool {

class AgentStory : public testing::Test {
 protected:
  static constexpr NodeId kA{1};
  static constexpr NodeId kB{2};
  static constexpr NodeId kC{3};

  static Address address_of(NodeId node) { return {"node", static_cast<uint16_t>(raw(node))}; }
  [[nodiscard]] LinkId link(NodeId node) const { return network.link_to(address_of(node)); }
  [[nodiscard]] LinkId directory() const { return network.link_to({"directory", 1}); }
  [[nodiscard]] Instant node_clock() const { return now + nodes_ahead; }

  /// Joins a pool of three nodes, and learns of a region that is on A and backed by B.
  void SetUp() override {
    agent.on_turn(now);
    tell(directory(), Enrolled{HostId{1}});
    tell(directory(), Members{true, {{kA, address_of(kA)}, {kB, address_of(kB)}, {kC, address_of(kC)}}});
    for (const NodeId node : {kA, kB, kC})
      tell(link(node), HostWelcome{Standing::kNew, settings.host_lease, node_clock()});
    answer_renewals();
    const RegionReply reply{.tag = 1,
                            .regions = {region},
                            .layout = {{keys_of(region), {Epoch{10}, kA, kB}}},
                            .position = {1, 1}};
    tell(directory(), Carried{99}, framed(network.pool(), reply));
  }

  template <typename Message>
  void tell(LinkId from, const Message& message, Bytes payload = {}) {
    deliver(agent, from, message, now, payload);
    agent.on_turn(now);
  }

  void answer_renewals() {
    for (const NodeId node : {kA, kB, kC}) {
      for (const auto& renew : network.take<Renew>(link(node)))
        tell(link(node), Renewed{renew.message.sent, node_clock()});
    }
  }

  void pass(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += 50ms;
      agent.on_turn(now);
      answer_renewals();
      if (!network.take<Presence>(directory()).empty()) tell(directory(), Presence{});
    }
  }

  LinkId accept() {
    const LinkId accepted = network.accept();
    agent.on_accept(accepted, Role::kHost, now);
    return accepted;
  }

  /// Its nonce is ten times its id.
  LinkId greet(uint64_t id) {
    const LinkId guest = accept();
    tell(guest, HostHello{.host = HostId{id}, .node = kAgentNode, .nonce = 10 * id});
    return guest;
  }

  /// Empty if the agent does not grant it within a second.
  std::optional<Renewed> renew(LinkId guest, Renew request = {}) {
    request.lease_end = now + settings.host_lease;
    tell(guest, request);
    answer_renewals();
    for (int step = 0; step < 20; ++step, pass(50ms)) {
      if (const auto granted = network.take<Renewed>(guest); !granted.empty()) return granted[0].message;
    }
    return std::nullopt;
  }

  LinkId join(uint64_t id) {
    const LinkId guest = greet(id);
    EXPECT_TRUE(renew(guest, {.anew = true}));
    return guest;
  }

  [[nodiscard]] Access read(uint64_t tag) const {
    return {.tag = tag, .key = page_key(region.id, 5), .patience_us = 50'000};
  }

  const Settings settings{};
  const Region region{.id = 3, .pages = 100, .name = "table"};
  const Handshakes handshakes{};
  FakeNetwork network;
  Agent agent{network, settings, {{{"directory", 1}}, "agent", 0x1234}, {"@agent"}, handshakes};
  Instant now{1000s};
  Duration nodes_ahead = 77h;
};

}  // namespace pagepool
