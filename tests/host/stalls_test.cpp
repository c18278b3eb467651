// What a host tells the directory of its links to nodes.
#include "tests/host/host_story.h"

namespace pagepool {
namespace {

class Stalls : public Joined {
 protected:
  /// Those of the next Presence. Only `answering` answer renewals meanwhile.
  std::vector<Trouble> next_troubles(const std::vector<NodeId>& answering) {
    for (;; pass(1ms, false)) {
      for (const NodeId node : answering) answer_renewals(node);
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

TEST_F(Stalls, ANodeThatSaysNothingHasStalled) {
  read_from_a();
  const std::vector<Trouble> troubles = next_troubles({kB, kC});
  ASSERT_EQ(troubles.size(), 1);
  EXPECT_EQ(troubles[0].node, kA);
  EXPECT_GT(troubles[0].stalled, checkup_of(settings) - 2 * stall_of(settings));
  EXPECT_FALSE(troubles[0].unreachable);
  EXPECT_TRUE(next_troubles({kB, kC}).at(0).unreachable);
}

TEST_F(Stalls, ANodeThatOnlyWaitsForItsPartnerHasNot) {
  read_from_a();
  EXPECT_TRUE(next_troubles({kA, kB, kC}).empty());
  EXPECT_EQ(outcome(read), "unfinished");
}

TEST_F(Stalls, TheHostsOwnPauseIsNobodysStall) {
  read_from_a();
  pass(stall_of(settings) / 2, false);
  now += 500ms;
  EXPECT_TRUE(next_troubles({kA, kB, kC}).empty());
}

TEST_F(Stalls, OnlyAPageThatComesBackIntactCounts) {
  tell(directory(), Examine{{kA, kB}, 2});
  for (int probe = 0; probe < 2; ++probe) {
    const auto sent = network.take<Probe>(link(kA)).at(0);
    ASSERT_EQ(sent.payload.size(), kPageSize);
    tell(link(kA), sent.message, sent.payload);
  }
  EXPECT_TRUE(network.take<Probe>(link(kA)).empty());
  tell(link(kB), network.take<Probe>(link(kB)).at(0).message, page_of_bytes(9));
  EXPECT_EQ(network.take_one<Echoed>(directory()).node, kA);
}

}  // namespace
}  // namespace pagepool
