// One Client, with the test playing its directory and shards.
#pragma once

#include <gmock/gmock.h>

#include <array>

#include "client_core/client_core.h"
#include "tests/support/fake_network.h"

namespace pagepool {

using Page = std::array<std::byte, kPageSize>;

inline constexpr ShardId kA{1};
inline constexpr ShardId kB{2};
inline constexpr ShardId kC{3};
inline constexpr ClientId kSelf{7};
inline constexpr Duration kShardsAhead = 77h;  ///< Of the client's clock.
inline constexpr Location kOnA{Epoch{10}, kA, kB};
inline constexpr Location kOnB{Epoch{11}, kB, kC};

class ClientStory : public testing::Test {
 protected:
  static Address address_of(ShardId shard) { return {"shard", static_cast<uint16_t>(raw(shard))}; }
  static Address directory_address(uint16_t index) { return {"directory", index}; }
  static Member member(ShardId shard) { return {shard, address_of(shard)}; }
  static Page page_of_bytes(uint8_t value) {
    Page page;
    page.fill(std::byte{value});
    return page;
  }

  [[nodiscard]] PageKey key(uint64_t page) const { return page_key(region.id, page); }
  [[nodiscard]] LinkId link(ShardId shard) const { return network.link_to(address_of(shard)); }
  [[nodiscard]] LinkId directory() const {
    return std::max(network.link_to(directory_address(0)), network.link_to(directory_address(1)));
  }

  void turn() {
    wake = client.on_turn(now);
    std::vector<Completed> completed;
    client.take_completed(completed);
    for (const Completed& one : completed) finished.push_back(one.request);
    for (CallResult& result : client.take_results()) results.push_back(std::move(result));
  }

  /// Lets time pass, waking the client only when it asked to be. Open links answer renewals if `answering`.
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
    for (const ShardId shard : {kA, kB, kC}) answer_renewals(shard);
    if (directory() != kNoLink && !network.take<Presence>(directory()).empty()) tell(directory(), Presence{});
  }

  void answer_renewals(ShardId shard) {
    if (link(shard) == kNoLink) return;
    for (const auto& renew : network.take<Renew>(link(shard))) {
      absorb(confirmation, renew.message.confirmation);
      tell(link(shard), Renewed{renew.message.sent, now + kShardsAhead});
    }
  }

  template <typename Message>
  void tell(LinkId from, const Message& message, Bytes payload = {}) {
    deliver(client, from, message, now, payload);
    turn();
  }

  void cut(LinkId broken, CloseReason reason = CloseReason::kBroken) {
    network.close(broken);
    client.on_close(broken, reason, now);
    turn();
  }

  void welcome(ShardId shard, Standing standing) {
    tell(link(shard), ClientWelcome{standing, settings.host_lease, now + kShardsAhead});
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
    client.call(RegionVerb::kOpen, region.name, 0, now);
    turn();
    reply({.regions = {region}, .layout = {{keys_of(region), location}}});
  }

  /// Joins a pool of three shards, and opens a region that is on A and backed by B.
  void join() {
    enrol({member(kA), member(kB), member(kC)});
    for (const ShardId shard : {kA, kB, kC}) welcome(shard, Standing::kNew);
    answer_keep_alives();
    open_region();
    results.clear();
  }

  void renew() {
    client.renew(now);
    turn();
  }

  void submit(Request& request) {
    std::erase(finished, &request);
    client.submit(request, now);
    turn();
  }

  Access access_at(ShardId shard) { return network.take_one<Access>(link(shard)); }
  [[nodiscard]] bool quiet(ShardId shard) { return network.take<Access>(link(shard)).empty(); }
  void answer(ShardId shard, const Access& access, Verdict verdict, uint64_t version = 0) {
    const bool finds_word = is_on_word(access.operation) && verdict == Verdict::kDone;
    tell(link(shard), Answer{access.tag, verdict, version},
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
  Duration wall_clock{};
  ClientCore client{network,
                    settings,
                    {.directories = {directory_address(0), directory_address(1)},
                     .name = "tested",
                     .nonce = 0x1234'5678'9abc,
                     .cache_memory = [this] { return cache_memory(); },
                     .wall_clock = [this] { return wall_clock; }}};
  Instant now{1000s};
  Instant wake = kNever;
  Page buffer = page_of_bytes(1);
  std::vector<Request*> finished;
  std::vector<CallResult> results;
  Confirmation confirmation;  ///< All that the renewals which were answered have said.
};

class Joined : public ClientStory {
 protected:
  void SetUp() override { join(); }
};

}  // namespace pagepool
