// A client of a pool with so many shards that its links rest.
#include "protocol/packed_layout.h"
#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

class ManyShards : public ClientStory {
 protected:
  static constexpr uint32_t kShards = 80;

  void SetUp() override {
    std::vector<Member> members;
    for (uint32_t id = 1; id <= kShards; ++id) members.push_back(member(ShardId{id}));
    enrol(members);
    for (const Member& one : members) welcome(one.id, Standing::kNew);
    live(settings.host_lease);
    open_region();
    renewals.clear();
  }

  /// Shards answer at once.
  void live(Duration span) {
    for (const Instant end = now + span; now < end; now = std::min(wake, end), turn()) {
      for (uint32_t id = 1; id <= kShards; ++id) answer_as(ShardId{id});
      if (!network.take<Presence>(directory()).empty()) tell(directory(), Presence{});
    }
  }

  void answer_as(ShardId shard) {
    if (link(shard) == kNoLink) return;
    for (const auto& [renew, payload] : network.take<Renew>(link(shard))) {
      if (ends_.contains(shard)) least_left = std::min(least_left, ends_[shard] - (now + kShardsAhead));
      ends_[shard] = renew.lease_end;
      longest_gap = std::max(longest_gap, now - std::exchange(last_, now));
      ++renewals[shard];
      tell(link(shard), Renewed{renew.sent, now + kShardsAhead});
    }
  }

  std::map<ShardId, int> renewals;
  Duration least_left = Duration::max();  ///< Of a shard's lease, as it was renewed.
  Duration longest_gap{};                 ///< With no renewal anywhere.

 private:
  std::map<ShardId, Instant> ends_;
  Instant last_ = now;
};

TEST_F(ManyShards, AnUnusedLinkIsRenewedSeldomButInTime) {
  live(20 * settings.host_lease);
  ASSERT_EQ(renewals.size(), kShards);
  for (const auto& [shard, count] : renewals) EXPECT_NEAR(count, 33, 1) << raw(shard);
  EXPECT_GT(least_left, settings.link_timeout);
  EXPECT_LE(longest_gap, settings.host_lease / 5);
}

TEST_F(ManyShards, ALinkThatIsUsedIsRenewedAsSeldomAndAsSafely) {
  for (int round = 0; round < 100; ++round) {
    Request request = Request::read(region, 0, buffer);
    submit(request);
    const Access access = access_at(kA);
    EXPECT_GT(access.lease_end - (now + kShardsAhead), settings.link_timeout);
    answer(kA, access, Verdict::kDone);
    live(settings.host_lease / 5);
  }
  EXPECT_NEAR(renewals[kA], 33, 1);
  EXPECT_GT(least_left, settings.link_timeout);
  EXPECT_LE(longest_gap, settings.host_lease / 5);
}

TEST_F(ManyShards, APauseThatOutlastsALinksLeaseCostsOnlyThatLink) {
  for (const Duration pause : {2000ms, 3900ms}) {
    for (const int before = renewals[kA]; renewals[kA] == before;) live(10ms);
    live(settings.host_lease * 6 / 10);  // Its next turn is about to come.
    Request write = Request::write(region, 0, buffer);
    write.timeout = 1min;
    submit(write);
    const Access first = access_at(kA);
    now += pause;
    ASSERT_LE(first.lease_end, now + kShardsAhead);
    cut(link(kA));
    while (link(kA) == kNoLink) live(1ms);
    welcome(kA, Standing::kNew);
    live(settings.host_lease / 5);
    answer(kB, access_at(kB), Verdict::kNotHere);  // It asks the backup while the link is down.
    live(settings.host_lease / 5);
    const Access again = access_at(kA);
    EXPECT_EQ(again.sequence, first.sequence);
    answer(kA, again, Verdict::kDone);
    EXPECT_EQ(outcome(write), "ok");
    finished.clear();
  }
}

TEST_F(ManyShards, APackedLayoutLeadsToThePage) {
  const Region large{region.id + 1, 30, "large"};
  const PageKey first = keys_of(large).first;
  client.call(RegionVerb::kOpen, large.name, 0, now);
  turn();
  RegionReply packed{.regions = {large}};
  LayoutPacker packer(packed);
  packer.add({first, first + 10}, kOnA);
  packer.add({first + 10, first + 30}, kOnB);
  reply(packed);
  Request request = Request::read(large, 29, buffer);
  submit(request);
  const Access access = access_at(kB);
  EXPECT_EQ(access.epoch, kOnB.epoch);
  answer(kB, access, Verdict::kDone);
}

}  // namespace
}  // namespace pagepool
