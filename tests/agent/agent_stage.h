// One Agent, with the test playing its directory, its shards and its guests.
#pragma once

#include "agent/agent.h"
#include "tests/support/fake_network.h"

namespace pagepool {

struct AgentStage {
  static constexpr ShardId kA{1};
  static constexpr ShardId kB{2};
  static constexpr ShardId kC{3};

  static Address address_of(ShardId shard) { return {"shard", static_cast<uint16_t>(raw(shard))}; }
  [[nodiscard]] LinkId link(ShardId shard) const { return network.link_to(address_of(shard)); }
  [[nodiscard]] LinkId directory() const { return network.link_to({"directory", 1}); }
  [[nodiscard]] Instant shard_clock() const { return now + shards_ahead; }

  /// Joins a pool of three shards, and learns of a region that is on A and backed by B.
  AgentStage() {
    agent.on_turn(now);
    tell(directory(), Enrolled{ClientId{1}});
    tell(directory(), Members{true, {{kA, address_of(kA)}, {kB, address_of(kB)}, {kC, address_of(kC)}}});
    for (const ShardId shard : {kA, kB, kC})
      tell(link(shard), ClientWelcome{Standing::kNew, settings.host_lease, shard_clock()});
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
    for (const ShardId shard : {kA, kB, kC}) {
      if (link(shard) == kNoLink) continue;
      for (const auto& renew : network.take<Renew>(link(shard)))
        tell(link(shard), Renewed{renew.message.sent, shard_clock()});
    }
  }

  void pass(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += 50ms;
      agent.on_turn(now);
      answer_renewals();
      if (directory() != kNoLink && !network.take<Presence>(directory()).empty())
        tell(directory(), Presence{});
    }
  }

  LinkId accept() {
    const LinkId accepted = network.accept();
    agent.on_accept(accepted, Role::kClient, now);
    return accepted;
  }

  /// Its nonce is ten times its id.
  LinkId greet(uint64_t id) {
    const LinkId guest = accept();
    tell(guest, ClientHello{.client = ClientId{id}, .shard = kAgentShard, .nonce = 10 * id});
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
    POOL_CHECK(renew(guest, {.anew = true}).has_value(), "guest {} gets no lease", id);
    return guest;
  }

  [[nodiscard]] Access read(uint64_t tag) const {
    return {.tag = tag, .key = page_key(region.id, 5), .patience_us = 50'000};
  }

  const Settings settings{};
  const Region region{.id = 3, .pages = 100, .name = "table"};
  Handshakes handshakes;
  FakeNetwork network;
  Agent agent{network, settings, {{{"directory", 1}}, "agent", 0x1234}, {"@agent"}, handshakes};
  Instant now{1000s};
  Duration shards_ahead = 77h;
};

}  // namespace pagepool
