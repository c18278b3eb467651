// One real shard, with the directory, its partners and clients played by the test.
#pragma once

#include <gtest/gtest.h>

#include "server/shard.h"
#include "tests/server/heap_blocks.h"
#include "tests/support/fake_network.h"

namespace pagepool {

/// Partners on the stage answer only when a story tells them to, and the stories count on this lease.
inline constexpr Settings kStageSettings{
    .read_lease = 100ms, .silence = 550ms, .takeover = 1h, .bare_metal = true};

class ShardStage : public testing::Test {
 protected:
  static constexpr ShardId kSelf{1};
  static constexpr ShardId kSecond{2};
  static constexpr ShardId kThird{3};
  static constexpr ClientId kNewestClient{1000};
  static constexpr Range kRun{page_key(1, 0), page_key(1, 100)};
  static constexpr PageKey kPage = page_key(1, 7);

  static Address address_of(ShardId shard) { return {"shard", static_cast<uint16_t>(raw(shard))}; }
  static std::vector<std::byte> filled(int byte) {
    return std::vector(kPageSize, static_cast<std::byte>(byte));
  }
  static Placement pair(ShardId primary, ShardId backup, uint64_t epoch) {
    return {.extent = kRun.first,
            .epoch = Epoch{epoch},
            .primary_since = Epoch{epoch},
            .primary = primary,
            .backup = backup};
  }

  void start(const Placement& placement) {
    pass(0s);
    View view{
        .complete = true, .self = kSelf, .position = {1, 1}, .horizon = placement.epoch, .newest = kThird};
    for (const ShardId shard : {kSelf, kSecond, kThird}) view.members.push_back({shard, address_of(shard)});
    view.runs.push_back({kRun, placement});
    view.format_level = format_level_;
    view.newest_client = kNewestClient;
    for (uint64_t client = 1; client <= raw(kNewestClient); ++client)
      view.enrolled.push_back({ClientId{client}});
    tell(directory(), view);
  }

  void change(Range range, const Placement& placement, ShardId evicted = kNoShard) {
    View view{.self = kSelf, .position = {1, 1}, .horizon = placement.epoch, .newest = kThird};
    if (evicted != kNoShard) view.members.push_back({evicted, address_of(evicted), true});
    view.runs.push_back({range, placement});
    view.format_level = format_level_;
    view.newest_client = kNewestClient;
    tell(directory(), view);
  }

  void pass(Duration time) {
    now_ += time;
    while (shard_.on_turn(now_) <= now_) {
    }
  }

  template <typename Message>
  void tell(LinkId link, const Message& message, Bytes payload = {}) {
    deliver(shard_, link, message, now_, payload);
    pass(1us);
  }

  LinkId connect(Role role) {
    const LinkId link = network_.accept();
    shard_.on_accept(link, role, now_);
    return link;
  }
  LinkId connect_client(uint64_t client, uint64_t generation = 1) {
    const LinkId link = connect(Role::kClient);
    tell(link, ClientHello{ClientId{client}, kSelf, generation});
    return link;
  }
  LinkId connect_peer(ShardId shard) {
    const LinkId link = connect(Role::kServer);
    tell(link, PeerHello{shard, kSelf});
    return link;
  }

  LinkId directory() { return network_.link_to({"directory", 1}); }
  /// The first link that the shard dialled to `shard`. Its link for transfers is the newest.
  LinkId partner(ShardId shard) {
    uint64_t id = 1;
    while (network_.link(LinkId{id}).address != address_of(shard)) ++id;
    return LinkId{id};
  }
  LinkId bulk(ShardId shard) { return network_.link_to(address_of(shard)); }

  Access access(Operation operation, uint64_t epoch) {
    return {.key = kPage,
            .epoch = Epoch{epoch},
            .sent = now_ + client_clock_ahead_,
            .patience_us = 500'000,
            .operation = operation,
            .lease_end = now_ + Settings{}.host_lease,
            .clock = client_clock_};
  }
  void read(LinkId client, uint64_t epoch) { tell(client, access(Operation::read, epoch)); }
  void write(LinkId client, uint64_t epoch, uint64_t sequence, int byte) {
    Access message = access(Operation::write, epoch);
    message.sequence = sequence;
    message.checksum = page_checksum(kPage, filled(byte));
    tell(client, message, filled(byte));
  }

  /// As kSecond, the primary at epoch 1, finishes a write to each page.
  void back_up_writes(const std::vector<PageKey>& keys) {
    const LinkId primary = connect_peer(kSecond);
    for (uint64_t id = 1; const PageKey key : keys) {
      const WriteRecord record{key, ClientId{1}, id, 1};
      tell(primary, Replicate{id++, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(key, filled(1)), record},
           filled(1));
    }
    tell(primary, Ping{1, now_, 100ms, keys.size() + 1});
  }

  /// Evicts the shard. Returns a view, unsent and with no runs, that admits it again as `successor`.
  View evict_for(ShardId successor) {
    tell(directory(), Evicted{});
    pass(1s);
    View view{.complete = true, .self = successor, .position = {1, 1}, .newest = successor};
    view.members = {{kSelf, address_of(kSelf), true, successor},
                    {kSecond, address_of(kSecond)},
                    {successor, address_of(kSelf)}};
    return view;
  }

  void confirm_writes(ShardId backup) {
    for (const auto& [write, page] : network_.take<Replicate>(partner(backup))) {
      tell(partner(backup), Replicated{write.id, write.record.key, write.epoch});
    }
  }
  void grant_leases(ShardId backup) {
    for (const auto& [ping, none] : network_.take<Ping>(partner(backup)))
      tell(partner(backup), Pong{ping.number, ping.asked, ping.lease});
  }
  /// Gives all the credit that the shard asks for, until it asks for no more.
  void give_credit(ShardId receiver) {
    for (bool asked = true; std::exchange(asked, false);) {
      pass(10ms);
      for (const auto& [ask, none] : network_.take<Ask>(bulk(receiver))) {
        tell(bulk(receiver), Credit{ask.transfer, ask.pages});
        asked = true;
      }
    }
  }
  void confirm_pages(ShardId receiver) {
    give_credit(receiver);
    for (const auto& [chunk, pages] : network_.take<Pages>(bulk(receiver))) {
      tell(bulk(receiver), PagesReceived{chunk.transfer, chunk.range,
                                         static_cast<uint32_t>(chunk.pages.size()), Receipt::kStored});
    }
  }

  bool is_unanswered(LinkId client) { return network_.take<Answer>(client).empty(); }
  Answer answer(LinkId client) { return network_.take_one<Answer>(client); }

  FakeNetwork network_;
  HeapBlocks blocks_;
  Shard shard_{network_, blocks_, {kStageSettings, {.capacity_pages = 1000}, {{"directory", 1}}, 1}};
  Instant now_{1h};
  uint32_t format_level_ = View{}.format_level;
  Duration client_clock_ahead_{};
  ClockId client_clock_ = kSteadyClock;
};

}  // namespace pagepool
