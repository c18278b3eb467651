// A shard whose machine has resumed an image is shown that by the footprints which its peers have.
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

Footprint later_than(Footprint print) { return {print.number + 1, print.history}; }
Footprint of_another_history(Footprint print) { return {print.number, print.history + 2}; }

class RunningImage : public ShardStage {
 protected:
  void join(const Placement& placement) {
    network_.set_clock_id(ClockId{1});
    format_level_ = kLevels.newest;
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

  void replicate(LinkId link, uint64_t id, Footprint print, uint32_t follows, uint64_t epoch = 1) {
    tell(link,
         Replicate{.id = id,
                   .epoch = Epoch{epoch},
                   .version = {Epoch{epoch}, id},
                   .checksum = page_checksum(kPage, filled(1)),
                   .record = {kPage, ClientId{1}, id, id},
                   .print = print,
                   .follows = follows},
         filled(1));
  }
  LinkId connect_primary(std::vector<Stretch> trail) {
    const LinkId link = connect(Role::kServer);
    tell(link, PeerHello{.from = kSecond, .to = kSelf, .trail = std::move(trail)});
    return link;
  }

  void read_through_backup(Footprint heard) {
    Access read = access(Operation::read, 1);
    read.primary = kSelf;
    read.generation = 1;
    read.reader = ClientId{1};
    read.heard = heard;
    tell(connect_peer(kSecond), read);
  }

  /// Answers the Pings that have been sent, and then those that this brings about.
  void anchor(ShardId peer, ClockId clock = ClockId{3}) {
    for (int turn = 0; turn < 2; ++turn) {
      for (const auto& [ping, none] : network_.take<Ping>(partner(peer)))
        tell(partner(peer), Pong{.number = ping.number,
                                 .asked = ping.asked,
                                 .lease = ping.lease,
                                 .clock = clock,
                                 .heard = ping.print,
                                 .anchored = ping.applied});
    }
  }

  Ping last_ping() { return network_.take<Ping>(partner(kSecond)).back().message; }
  Replicate start_write(uint64_t sequence) {
    write(client_, 1, sequence, 1);
    return network_.take_one<Replicate>(partner(kSecond));
  }
  void confirm(const Replicate& write, Footprint heard) {
    tell(partner(kSecond), Replicated{write.id, kPage, write.epoch, false, heard});
  }

  static Placement moving(ShardId source, ShardId target) {
    Placement intent = pair(source, kSecond, 1);
    intent.target = target;
    intent.since = Epoch{2};
    intent.slice = 256;
    return intent;
  }

  LinkId client_{};
};

TEST_F(RunningImage, LeavesIfAShardThatItHasNeverKnownNamesAFootprint) {
  join(pair(kSelf, kSecond, 1));
  const ShardId later{raw(kThird) + 1};
  tell(connect(Role::kServer), PeerHello{.from = later, .to = kSelf});
  ASSERT_NE(shard_.context(), nullptr) << "that one is only ahead of its View";
  tell(connect(Role::kServer), PeerHello{.from = later, .to = kSelf, .heard = {1, 1}});
  expect_to_have_left();
}

TEST_F(RunningImage, TakesNoGrantFromAPeerThatHasOneMoreFootprint) {
  join(pair(kSelf, kSecond, 1));
  read(client_, 1);
  const Ping ping = last_ping();
  tell(partner(kSecond), Pong{.number = ping.number, .heard = later_than(ping.print)});
  expect_to_have_left();
}

TEST_F(RunningImage, CannotCatchUpByRunning) {
  join(pair(kSelf, kSecond, 1));
  read(client_, 1);
  const Ping ping = last_ping();
  tell(partner(kSecond), Pong{.number = ping.number, .heard = of_another_history(ping.print)});
  expect_to_have_left();
}

TEST_F(RunningImage, AnswersNoAttestedRead) {
  join(pair(kSelf, kSecond, 1));
  const Footprint print = last_ping().print;
  read_through_backup(print);
  EXPECT_EQ(answer(client_).verdict, Verdict::kDone);
  read_through_backup(later_than(print));
  expect_to_have_left();
}

TEST_F(RunningImage, ReadsUnderNoLeaseWhateverItsReadersClock) {
  join(pair(kSelf, kSecond, 1));
  for (int count = 0; count < 3; ++count) {
    read(client_, 1);
    EXPECT_TRUE(is_unanswered(client_));
    anchor(kSecond);
    EXPECT_EQ(answer(client_).verdict, Verdict::kDone);
  }
}

TEST_F(RunningImage, IsNotSuggestedByALateMessage) {
  join(pair(kSelf, kSecond, 1));
  const Footprint early = last_ping().print;
  const Replicate write = start_write(1);
  confirm(write, write.print);
  ASSERT_EQ(answer(client_).verdict, Verdict::kDone);
  read_through_backup(early);
  EXPECT_EQ(answer(client_).version, 1);
}

TEST_F(RunningImage, TakesNoAcknowledgementOfAWriteThatItHasForgotten) {
  join(pair(kSelf, kSecond, 1));
  const Replicate write = start_write(1);
  confirm(write, of_another_history(write.print));
  expect_to_have_left();
}

TEST_F(RunningImage, ReadsAPageOnlyAfterTheWritesThatItMayHaveFinished) {
  join(pair(kSelf, kSecond, 1));
  const Replicate earlier = start_write(1);
  read_through_backup(earlier.print);
  EXPECT_TRUE(is_unanswered(client_));
  std::ignore = start_write(2);
  confirm(earlier, earlier.print);
  const auto answers = network_.take<Answer>(client_);
  ASSERT_EQ(answers.size(), 2U) << "a later write holds up no read";
  EXPECT_EQ(answers.back().message.version, 1);
}

TEST_F(RunningImage, SendsAWriteAgainWhoseAcknowledgementItHasForgotten) {
  join(pair(kSelf, kSecond, 1));
  const Replicate write = start_write(1);
  for (int beat = 0; beat < 80 && network_.is_open(partner(kSecond)); ++beat) {
    anchor(kSecond);
    pass(Settings{}.heartbeat);
  }
  ASSERT_FALSE(network_.is_open(partner(kSecond)));
  EXPECT_EQ(network_.take_one<Replicate>(bulk(kSecond)).id, write.id);
}

TEST_F(RunningImage, AcknowledgesNoWriteAfterAGap) {
  join(pair(kSecond, kSelf, 1));
  const LinkId primary = connect_primary({Stretch{}});
  replicate(primary, 2, {2, 7}, 5);
  EXPECT_TRUE(network_.take<Replicated>(primary).empty());
  expect_to_have_left();
}

TEST_F(RunningImage, IsToldByAHelloThatItHadConfirmedMore) {
  join(pair(kSecond, kSelf, 1));
  std::ignore = connect_primary({{1, 1, 5}});
  expect_to_have_left();
}

TEST_F(RunningImage, IsToldByAHelloThatItHadSaidMore) {
  join(pair(kSecond, kSelf, 1));
  tell(connect(Role::kServer),
       PeerHello{.from = kSecond, .to = kSelf, .heard = later_than(last_ping().print)});
  expect_to_have_left();
}

TEST_F(RunningImage, HasNoWriteStoredByItsBackup) {
  join(pair(kSecond, kSelf, 1));
  const LinkId primary = connect_primary({Stretch{}});
  replicate(primary, 1, {1, 5}, 0);
  EXPECT_EQ(network_.take_one<Replicated>(primary).heard.history, 5);
  replicate(primary, 2, {2, 9}, 7);
  EXPECT_FALSE(network_.is_open(primary));
  EXPECT_EQ(shard_.context()->copies.pages.find(kPage).value().stamp.version.count, 1);

  const LinkId image = connect_primary({Stretch{}, {1, 2, 7}});
  EXPECT_FALSE(network_.is_open(image));
  EXPECT_EQ(network_.take_one<Pong>(image).heard.history, 5);
}

TEST_F(RunningImage, IsNotSuggestedByWhatABrokenLinkHasLost) {
  join(pair(kSecond, kSelf, 1));
  replicate(connect_primary({Stretch{}}), 1, {1, 5}, 0);
  const LinkId next = connect_primary({Stretch{}, {1, 1, 5}, {2, 3, 7}});
  replicate(next, 2, {4, 9}, 7);
  EXPECT_EQ(network_.take_one<Replicated>(next).heard.number, 4);
}

TEST_F(RunningImage, CannotLackAWriteThatCameAheadOfTheTable) {
  join(pair(kSecond, kSelf, 1));
  const LinkId primary = connect_primary({Stretch{}});
  replicate(primary, 1, {1, 5}, 0, 2);
  change(kRun, pair(kSecond, kSelf, 2));
  ASSERT_TRUE(network_.take<Replicated>(primary).empty());
  anchor(kSecond);
  EXPECT_EQ(network_.take_one<Replicated>(primary).id, 1);
}

TEST_F(RunningImage, CannotForgetThatItAskedToPublish) {
  join(moving(kSelf, kThird));
  anchor(kSecond);
  confirm_pages(kThird);
  EXPECT_TRUE(network_.take<Publish>(directory()).empty());
  anchor(kSecond);
  EXPECT_EQ(network_.take_one<Publish>(directory()).range, kRun);
}

TEST_F(RunningImage, AsksToPublishNothingOfAMoveThatEndedBeforeItsAnchor) {
  join(moving(kSelf, kThird));
  anchor(kSecond);
  confirm_pages(kThird);
  change(kRun, pair(kSelf, kSecond, 3));
  anchor(kSecond);
  EXPECT_TRUE(network_.take<Publish>(directory()).empty());
}

TEST_F(RunningImage, CostsNothingBesideABackupOnTheSameKernel) {
  join(moving(kSelf, kThird));
  anchor(kSecond, ClockId{1});
  confirm_pages(kThird);
  EXPECT_EQ(network_.take_one<Publish>(directory()).range, kRun);
}

TEST_F(RunningImage, TakesNoReceiptForAChunkThatItHasForgotten) {
  join(moving(kSelf, kThird));
  give_credit(kThird);
  const Pages chunk = network_.take_one<Pages>(bulk(kThird));
  tell(bulk(kThird), PagesReceived{chunk.transfer, chunk.range, 0, Receipt::kStored, {}, chunk.history + 2});
  anchor(kSecond);
  EXPECT_TRUE(network_.take<Publish>(directory()).empty());
}

TEST_F(RunningImage, LeavesIfPagesHaveGoneThatItDidNotAskToPublish) {
  join(moving(kSelf, kThird));
  change(kRun, pair(kThird, kSecond, 2));
  expect_to_have_left();
}

TEST_F(RunningImage, CannotForgetAChunkThatItHasConfirmed) {
  join(moving(kThird, kSelf));
  const LinkId source = connect_peer(kThird);
  tell(source, Pages{.transfer = 1, .epoch = Epoch{2}, .origin = kThird, .range = kRun, .history = 5});
  anchor(kThird);
  EXPECT_TRUE(network_.take<PagesReceived>(source).empty());
  anchor(kSecond);
  const auto receipt = network_.take_one<PagesReceived>(source);
  EXPECT_EQ(receipt.receipt, Receipt::kStored);
  EXPECT_EQ(receipt.history, 5);
}

TEST_F(RunningImage, CannotForgetThatItReportedABackupWhole) {
  Placement backup_moves = pair(kSelf, kSecond, 1);
  backup_moves.incoming = kThird;
  join(backup_moves);
  confirm_pages(kThird);
  anchor(kSecond);
  EXPECT_TRUE(network_.take<Filled>(directory()).empty());
  anchor(kThird);
  EXPECT_EQ(network_.take_one<Filled>(directory()).range, kRun);
}

TEST_F(RunningImage, CannotForgetAChangeThatItHasReported) {
  join(pair(kSelf, kSecond, 1));
  anchor(kSecond);
  tell(directory(), View{.self = kSelf,
                         .position = {1, 2},
                         .horizon = Epoch{1},
                         .newest = kThird,
                         .newest_client = kNewestClient,
                         .closed_region = 1,
                         .format_level = kLevels.newest});
  EXPECT_EQ(network_.take<Report>(directory()).back().message.unanchored, 2);
  anchor(kSecond);
  const Report report = network_.take_one<Report>(directory());
  EXPECT_EQ(report.settled, 2);
  EXPECT_EQ(report.unanchored, 0);
}

TEST_F(RunningImage, CallsNoWriteRefusedForASealWithoutItsBackupsWord) {
  join(pair(kSelf, kSecond, 1));
  tell(directory(), View{.self = kSelf,
                         .position = {1, 2},
                         .horizon = Epoch{1},
                         .newest = kThird,
                         .newest_client = kNewestClient,
                         .sealed_regions = {1},
                         .format_level = kLevels.newest});
  write(client_, 1, 1, 1);
  EXPECT_TRUE(is_unanswered(client_));
  anchor(kSecond);
  EXPECT_EQ(answer(client_).verdict, Verdict::kSealed);
}

TEST_F(RunningImage, TakesTheWordOfASibling) {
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

TEST(Trails, APeerThatWasLongOutOfReachTakesTheNextLinkOrTheOneAfter) {
  constexpr ShardId kSender{1};
  constexpr ShardId kReceiver{2};
  Trails sender;
  Trails receiver;
  Ping ping;
  for (uint64_t count = 0; count < 66'000; ++count) {
    sender.take_in(count);
    sender.extend(kReceiver, ping);
    if (count < 10'000) {
      ASSERT_TRUE(receiver.follow(kSender, ping.print, ping.follows));
    }
  }
  EXPECT_FALSE(receiver.follow(kSender, sender.unconfirmed(kReceiver)));
  EXPECT_TRUE(sender.confirm(kReceiver, receiver.heard_from(kSender)));
  EXPECT_TRUE(receiver.follow(kSender, sender.unconfirmed(kReceiver)));
  sender.extend(kReceiver, ping);
  EXPECT_TRUE(receiver.follow(kSender, ping.print, ping.follows));
  EXPECT_TRUE(sender.confirm(kReceiver, receiver.heard_from(kSender)));
  EXPECT_EQ(sender.unconfirmed(kReceiver).size(), 1U);
}

TEST(Trails, NoneIsKeptForAPeerOfTheLastRelease) {
  Trails sender;
  Ping ping;
  for (uint64_t count = 0; count < 3; ++count) {
    sender.take_in(count);
    sender.extend(ShardId{2}, ping);
  }
  EXPECT_TRUE(sender.confirm_answered(ShardId{2}, {}));
  EXPECT_EQ(sender.unconfirmed(ShardId{2}).size(), 1U);
}

}  // namespace
}  // namespace pagepool
