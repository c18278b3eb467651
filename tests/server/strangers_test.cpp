// Clients, peers and directories that are not of this shard's pool.
#include <gmock/gmock.h>

#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Strangers : public ShardStage {
 protected:
  void SetUp() override { start(pair(kSelf, kSecond, 1)); }

  bool is_welcomed(LinkId link) {
    return network_.is_open(link) && !network_.take<ClientWelcome>(link).empty();
  }
};

TEST_F(Strangers, AClientIdThatWasNeverIssuedIsRefused) {
  EXPECT_TRUE(is_welcomed(connect_client(raw(kNewestClient))));
  EXPECT_FALSE(network_.is_open(connect_client(raw(kNewestClient) + 1)));
}

TEST_F(Strangers, AProbeComesBackWithoutAHelloButAnAccessIsRefused) {
  const LinkId link = connect(Role::kClient);
  const std::vector<std::byte> page(kPageSize, std::byte{7});
  tell(link, Probe{1}, page);
  EXPECT_EQ(network_.take<Probe>(link).at(0).payload, page);
  write(link, 1, 1, 'a');
  EXPECT_TRUE(is_unanswered(link));
  EXPECT_FALSE(network_.is_open(link));
}

TEST_F(Strangers, ASecondClientWithTheSameIdIsNotAnsweredFromTheFirstOnesRecord) {
  const LinkId first = connect_client(1);
  write(first, 1, 1, 'a');
  confirm_writes(kSecond);
  ASSERT_EQ(answer(first).verdict, Verdict::kDone);

  // An etcd that was restored from an old copy still lists this process, and hands out id 1 again.
  const LinkId second = connect(Role::kClient);
  tell(second, ClientHello{.client = ClientId{1}, .shard = kSelf, .generation = 2, .nonce = 9});
  write(second, 1, 1, 'b');
  EXPECT_TRUE(is_unanswered(second));
  EXPECT_FALSE(network_.is_open(second));
  EXPECT_TRUE(network_.is_open(first));
}

TEST_F(Strangers, TheRightIdsFromAnotherHistoryAreRefused) {
  const auto is_refused = [&](Role role, const auto& hello) {
    const LinkId link = connect(role);
    tell(link, hello);
    return !network_.is_open(link);
  };
  EXPECT_TRUE(is_refused(
      Role::kClient, ClientHello{.client = ClientId{1}, .shard = kSelf, .generation = 1, .life = LifeId{9}}));
  EXPECT_TRUE(is_refused(Role::kClient,
                         ClientHello{.client = ClientId{1}, .shard = kSelf, .generation = 1, .process = 9}));
  EXPECT_FALSE(is_refused(Role::kClient, ClientHello{ClientId{1}, kSelf, 1}));
  EXPECT_TRUE(is_refused(Role::kServer, PeerHello{kSecond, kSelf, LifeId{9}}));
  EXPECT_TRUE(is_refused(Role::kServer, PeerHello{kSecond, kSelf, LifeId{}, 9}));
  EXPECT_TRUE(is_refused(Role::kServer, PeerHello{.from = kSecond, .to = kSelf, .own_process = 9}));
  EXPECT_TRUE(is_refused(Role::kServer, PeerHello{ShardId{raw(kThird) + 1}, kSelf}));
  EXPECT_FALSE(is_refused(Role::kServer, PeerHello{kSecond, kSelf}));
}

TEST_F(Strangers, ADisownedShardSaysWhyAndGoesOnServingItsOwnClients) {
  tell(directory(), Disowned{"the pool was made again"});
  EXPECT_THAT(network_.lines().back(), testing::HasSubstr("made again"));
  EXPECT_TRUE(shard_.stats().disowned);
  EXPECT_EQ(shard_.refusal(), "");
  EXPECT_TRUE(is_welcomed(connect_client(1)));
}

}  // namespace
}  // namespace pagepool
