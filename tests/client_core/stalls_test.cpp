// What a client tells the directory of its links to shards.
#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

class Stalls : public Joined {
 protected:
  /// Those of the next Presence. Only `answering` answer renewals meanwhile.
  std::vector<Trouble> next_troubles(const std::vector<ShardId>& answering) {
    for (;; pass(1ms, false)) {
      for (const ShardId shard : answering) answer_renewals(shard);
      const auto sent = network.take<Presence>(directory());
      if (sent.empty()) continue;
      tell(directory(), Presence{});
      return sent.front().message.troubles;
    }
  }

  void read_from_a() {
    std::ignore = next_troubles({kA, kB, kC});
    read.timeout = 2s;
    submit(read);
  }

  Request read = Request::read(region, 0, buffer);
};

TEST_F(Stalls, AShardThatSaysNothingHasStalled) {
  read_from_a();
  const std::vector<Trouble> troubles = next_troubles({kB, kC});
  ASSERT_EQ(troubles.size(), 1);
  EXPECT_EQ(troubles[0].shard, kA);
  EXPECT_GT(troubles[0].stalled, health_round_of(settings) - 2 * stall_of(settings));
  EXPECT_FALSE(troubles[0].unreachable);
  EXPECT_TRUE(next_troubles({kB, kC}).at(0).unreachable);
}

TEST_F(Stalls, AShardThatOnlyWaitsForItsPartnerHasNot) {
  read_from_a();
  EXPECT_TRUE(next_troubles({kA, kB, kC}).empty());
  EXPECT_EQ(outcome(read), "unfinished");
}

TEST_F(Stalls, AShardThatAnswersPromptlyAndThenStallsInTheSameRoundHas) {
  read_from_a();
  pass(2 * stall_of(settings));
  const std::vector<Trouble> troubles = next_troubles({kB, kC});
  ASSERT_EQ(troubles.size(), 1);
  EXPECT_GT(troubles[0].stalled, health_round_of(settings) / 2);
}

TEST_F(Stalls, TheClientsOwnPauseIsNobodysStall) {
  read_from_a();
  pass(stall_of(settings) / 2, false);
  now += 500ms;
  EXPECT_TRUE(next_troubles({kA, kB, kC}).empty());
}

TEST_F(Stalls, OnlyAPageThatComesBackIntactCounts) {
  tell(directory(), ProbeRequest{{kA, kB}, 2});
  for (int probe = 0; probe < 2; ++probe) {
    const auto sent = network.take<Probe>(link(kA)).at(0);
    ASSERT_EQ(sent.payload.size(), kPageSize);
    tell(link(kA), sent.message, sent.payload);
  }
  EXPECT_TRUE(network.take<Probe>(link(kA)).empty());
  tell(link(kB), network.take<Probe>(link(kB)).at(0).message, page_of_bytes(9));
  EXPECT_EQ(network.take_one<Echoed>(directory()).shard, kA);
}

TEST_F(Stalls, ALinkThatAwaitsVouchingIsProbed) {
  cut(link(kA));
  welcome(kA, Standing::kNew);
  tell(directory(), ProbeRequest{{kA}, 1});
  const auto sent = network.take<Probe>(link(kA));
  ASSERT_EQ(sent.size(), 1);
  tell(link(kA), sent[0].message, sent[0].payload);
  EXPECT_EQ(network.take_one<Echoed>(directory()).shard, kA);
  EXPECT_TRUE(network.take<Renew>(link(kA)).empty());
}

TEST_F(Stalls, AClientWithoutALeaseProbesOnLinksThatAskForNone) {
  for (const Instant end = now + 2 * settings.host_lease; now < end;) std::ignore = next_troubles({});
  ASSERT_EQ(link(kA), kNoLink);
  const ProbeRequest request{.shards = {kA, kB, kC}, .probes = 1, .bare = true};
  tell(directory(), request);
  const LinkId unanswered = link(kC);
  ASSERT_NE(unanswered, kNoLink);
  EXPECT_TRUE(network.take<ClientHello>(link(kA)).empty());
  const auto sent = network.take<Probe>(link(kA)).at(0);
  tell(link(kA), sent.message, sent.payload);
  tell(link(kB), network.take<Probe>(link(kB)).at(0).message, page_of_bytes(9));
  EXPECT_EQ(network.take_one<Echoed>(directory()).shard, kA);
  EXPECT_EQ(link(kA), kNoLink);
  EXPECT_EQ(link(kB), kNoLink);

  tell(directory(), request);
  EXPECT_FALSE(network.is_open(unanswered));
  submit(read);
  EXPECT_EQ(outcome(read), "lease_expired");
}

}  // namespace
}  // namespace pagepool
