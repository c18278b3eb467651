// A shard whose machine has resumed an old image is shown that by its peers' clocks.
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class OldImage : public ShardStage {
 protected:
  void join(const Placement& placement) {
    start(placement);
    client_ = connect_client(1);
  }

  void expect_to_have_left() {
    EXPECT_TRUE(is_unanswered(client_));
    EXPECT_EQ(shard_.context(), nullptr);
    const Join join = network_.take_one<Join>(directory());
    EXPECT_EQ(join.predecessor, kSelf);
    EXPECT_TRUE(join.machine.has_gone_back);
  }

  void replicate(LinkId link, uint64_t id, uint64_t round) {
    tell(link,
         Replicate{.id = id,
                   .epoch = Epoch{1},
                   .version = {Epoch{1}, id},
                   .checksum = page_checksum(kPage, filled(1)),
                   .record = {kPage, ClientId{1}, id, id},
                   .round = round},
         filled(1));
  }

  LinkId client_{};
};

TEST_F(OldImage, TakesNoGrantFromAPeerThatIsTwoAhead) {
  join(pair(kSelf, kSecond, 1));
  read(client_, 1);
  pass(1s);  // It cannot catch up by running.
  read(client_, 1);
  std::ignore = is_unanswered(client_);
  const Ping ping = network_.take<Ping>(partner(kSecond)).back().message;
  tell(partner(kSecond), Pong{.number = ping.number + 1, .lease = ping.lease, .round = 2});
  expect_to_have_left();
}

TEST_F(OldImage, AnswersNoAttestedRead) {
  join(pair(kSelf, kSecond, 1));
  const LinkId backup = connect_peer(kSecond);
  Access read = access(Operation::read, 1);
  read.primary = kSelf;
  read.generation = 1;
  read.reader = ClientId{1};
  read.round = 2;
  tell(backup, read);
  EXPECT_EQ(answer(client_).verdict, Verdict::kDone);
  read.round = 5;
  tell(backup, read);
  expect_to_have_left();
}

TEST_F(OldImage, FinishesNoWrite) {
  join(pair(kSelf, kSecond, 1));
  write(client_, 1, 1, 1);
  const Replicate write = network_.take<Replicate>(partner(kSecond)).at(0).message;
  tell(partner(kSecond), Replicated{write.id, kPage, write.epoch, false, write.round + 2});
  expect_to_have_left();
}

TEST_F(OldImage, AcknowledgesNoWrite) {
  join(pair(kSecond, kSelf, 1));
  const LinkId primary = connect_peer(kSecond);
  replicate(primary, 1, 3);
  EXPECT_TRUE(network_.take<Replicated>(primary).empty());
  expect_to_have_left();
}

TEST_F(OldImage, IsToldByAHello) {
  join(pair(kSecond, kSelf, 1));
  tell(connect(Role::kServer), PeerHello{.from = kSecond, .to = kSelf, .round = 2});
  expect_to_have_left();
}

TEST_F(OldImage, HasNoWriteStoredByItsBackup) {
  join(pair(kSecond, kSelf, 1));
  const LinkId primary = connect_peer(kSecond);
  replicate(primary, 1, 2);
  EXPECT_EQ(network_.take_one<Replicated>(primary).round, 3);
  const LinkId image = connect_peer(kSecond);
  replicate(image, 2, 1);
  EXPECT_FALSE(network_.is_open(image));
  EXPECT_EQ(shard_.context()->copies.pages.find(kPage).value().stamp.version.count, 1);
}

TEST_F(OldImage, TakesTheWordOfASibling) {
  FakeNetwork network;
  HeapBlocks blocks;
  const ShardConfig config{kStageSettings, {.shards = 2, .capacity_pages = 1000}, {{"directory", 1}}, 1};
  Shard sibling(network, blocks, config);
  std::ignore = sibling.on_turn(now_);
  deliver(sibling, network.link_to({"directory", 1}),
          View{.complete = true, .self = kSelf, .position = {1, 1}, .newest = kSelf, .members = {{kSelf}}},
          now_);
  ASSERT_NE(sibling.context(), nullptr);
  config.siblings->add_resumption(0);
  std::ignore = sibling.on_turn(now_);
  EXPECT_TRUE(network.take_one<Join>(network.link_to({"directory", 1})).machine.has_gone_back);
}

}  // namespace
}  // namespace pagepool
