// One Host, with the test playing its directory and nodes.
#pragma once

#include <gmock/gmock.h>

#include <array>

#include "host/host.h"
#include "tests/support/fake_network.h"

namespace pagepool {

using Page = std::array<std::byte, kPageSize>;

inline constexpr NodeId kA{1};
inline constexpr NodeId kB{2};
inline constexpr NodeId kC{3};
inline constexpr HostId kSelf{7};
inline constexpr Duration kNodesAhead = 77h;  ///< Of the host's clock.
inline constexpr Location kOnA{Epoch{10}, kA, kB};
inline constexpr Location kOnB{Epoch{11}, kB, kC};

class HostStory : public testing::Test {
 protected:
  static Address address_of(NodeId node) { return {"node", static_cast<uint16_t>(raw(node))}; }
  static Address directory_address(uint16_t index) { return {"directory", index}; }
  static Member member(NodeId node) { return {node, address_of(node)}; }
  static Page page_of_bytes(uint8_t value) {
    Page page;
    page.fill(std::byte{value});
    return page;
  }

  [[nodiscard]] PageKey key(uint64_t page) const { return page_key(region.id, page); }
  [[nodiscard]] LinkId link(NodeId node) const { return network.link_to(address_of(node)); }
  [[nodiscard]] LinkId directory() const {
    return std::max(network.link_to(directory_address(0)), network.link_to(directory_address(1)));
  }

  void turn() {
    wake = host.on_turn(now);
    std::vector<Completed> completed;
    host.take_completed(completed);
    for (const Completed& one : completed) finished.push_back(one.request);
    for (CallResult& result : host.take_results()) results.push_back(std::move(result));
  }

  /// Lets time pass, waking the host only when it asked to be. Open links answer renewals if `answering`.
  void pass(Duration span, bool answering = true) {
    const Instant end = now + span;
    while (wake <= end) {
      now = std::max(now, wake);
      turn();
      if (answering) answer_keep_alives();
    }
    now = end;
  }

  void answer_keep_alives() {
    for (const NodeId node : {kA, kB, kC}) answer_renewals(node);
    if (directory() != kNoLink && !network.take<Presence>(directory()).empty()) tell(directory(), Presence{});
  }

  void answer_renewals(NodeId node) {
    if (link(node) == kNoLink) return;
    for (const auto& renew : network.take<Renew>(link(node))) {
      absorb(confirmation, renew.message.confirmation);
      tell(link(node), Renewed{renew.message.sent, now + kNodesAhead});
    }
  }

  template <typename Message>
  void tell(LinkId from, const Message& message, Bytes payload = {}) {
    deliver(host, from, message, now, payload);
    turn();
  }

  void cut(LinkId broken, CloseReason reason = CloseReason::kBroken) {
    network.close(broken);
    host.on_close(broken, reason, now);
    turn();
  }

  void welcome(NodeId node, Standing standing) {
    tell(link(node), HostWelcome{standing, settings.host_lease, now + kNodesAhead});
  }

  void enrol(const std::vector<Member>& members) {
    turn();
    tell(directory(), Enrolled{kSelf});
    tell(directory(), Members{true, members});
  }

  void reply(RegionReply message) {
    message.tag = network.take_one<RegionCall>(directory()).tag;
    tell(directory(), message);
  }

  void open_region(const Location& location = kOnA) {
    host.call(RegionVerb::kOpen, region.name, 0, now);
    turn();
    reply({.regions = {region}, .layout = {{keys_of(region), location}}});
  }

  /// Joins a pool of three nodes, and opens a region that is on A and backed by B.
  void join() {
    enrol({member(kA), member(kB), member(kC)});
    for (const NodeId node : {kA, kB, kC}) welcome(node, Standing::kNew);
    answer_keep_alives();
    open_region();
    results.clear();
  }

  void renew() {
    host.renew(now);
    turn();
  }

  void submit(Request& request) {
    std::erase(finished, &request);
    host.submit(request, now);
    turn();
  }

  Access access_at(NodeId node) { return network.take_one<Access>(link(node)); }
  [[nodiscard]] bool quiet(NodeId node) { return network.take<Access>(link(node)).empty(); }
  void answer(NodeId node, const Access& access, Verdict verdict, uint64_t version = 0) {
    const bool finds_word = is_on_word(access.operation) && verdict == Verdict::kDone;
    tell(link(node), Answer{access.tag, verdict, version},
         std::vector<std::byte>(finds_word ? kWordSize : 0));
  }

  /// The request's status, or "unfinished".
  [[nodiscard]] std::string outcome(const Request& request) const {
    return std::ranges::count(finished, &request) == 1 ? to_string(request.status) : "unfinished";
  }

  const Settings settings{};
  const Region region{.id = 3, .pages = 1U << 20U, .name = "table"};
  FakeNetwork network;
  std::function<CacheMemory()> cache_memory = [] { return CacheMemory{}; };
  Host host{network,
            settings,
            {.directories = {directory_address(0), directory_address(1)},
             .name = "tested",
             .nonce = 0x1234'5678'9abc,
             .cache_memory = [this] { return cache_memory(); }}};
  Instant now{1000s};
  Instant wake = kNever;
  Page buffer = page_of_bytes(1);
  std::vector<Request*> finished;
  std::vector<CallResult> results;
  Confirmation confirmation;  ///< All that the renewals which were answered have said.
};

class Joined : public HostStory {
 protected:
  void SetUp() override { join(); }
};

}  // namespace pagepool
