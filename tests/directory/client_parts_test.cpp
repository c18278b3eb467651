// How much of the list of clients a shard is sent when it joins again.
#include "protocol/client_digest.h"
#include "tests/directory/listed_clients.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

class ClientLists : public MixedStage {
 protected:
  static constexpr uint64_t kClients = 2000;

  void SetUp() override {
    start(3);
    for (uint64_t nonce = 1; nonce <= kClients; ++nonce)
      deliver(leader().directory, leader().connect(Role::kClient, now), Enrol{"rank", nonce}, now);
    run_for(100ms);
    const View all = join_with({});
    for (const ClientId client : enrolled_by(all)) known.flip_live(ids_of(client));
    for (const LiveClient& client : all.enrolled) known.flip_nonce(client.id, client.nonce);
  }

  View join_with(const std::vector<uint64_t>& digest) {
    run_for(100ms);  // So that the stage's own shard has joined, and does not take this link's place.
    Join join = shard("s0").join;
    join.client_digest = digest;
    return ask<View>(leader().connect(Role::kServer, now), join);
  }

  ClientDigest known;
};

TEST_F(ClientLists, AShardWithNoDigestIsSentAllAndANewLeaderSendsNoneThatItHas) {
  kill_leader();
  EXPECT_EQ(enrolled_by(join_with({})).size(), kClients);
  const View view = join_with(known.parts());
  EXPECT_TRUE(view.complete && enrolled_by(view).empty());
  EXPECT_EQ(view.kept_client_parts, UINT64_MAX);
}

TEST_F(ClientLists, AShardThatMissedAFenceIsSentThatPartAlone) {
  const ClientId fenced{700};
  admin({{"command", "fence"}, {"host", raw(fenced)}});
  const View view = join_with(known.parts());
  EXPECT_EQ(view.kept_client_parts, ~(uint64_t{1} << part_of(fenced)));
  EXPECT_EQ(enrolled_by(view).size(), 511);
  EXPECT_EQ(std::ranges::count(enrolled_by(view), fenced), 0);
}

}  // namespace
}  // namespace pagepool
