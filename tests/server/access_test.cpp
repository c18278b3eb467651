#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

using Accesses = ShardStage;

TEST_F(Accesses, AWriteIsNeitherAnsweredNorShownUntilTheBackupHasIt) {
  start(pair(kSelf, kSecond, 1));
  const LinkId writer = connect_client(1);
  const LinkId reader = connect_client(2);
  write(writer, 1, 1, 0xaa);
  read(reader, 1);
  grant_leases(kSecond);
  EXPECT_TRUE(is_unanswered(writer));
  EXPECT_EQ(answer(reader).version, 0U);

  confirm_writes(kSecond);
  EXPECT_EQ(answer(writer).version, 1U);
  read(reader, 1);
  grant_leases(kSecond);
  EXPECT_EQ(network_.take<Answer>(reader).at(0).payload, filled(0xaa));
}

TEST_F(Accesses, AResentWriteGetsItsFirstOutcomeAndLeavesALaterOneAlone) {
  start(pair(kSelf, kSecond, 1));
  write(connect_client(1), 1, 1, 0xaa);
  write(connect_client(2), 1, 1, 0xbb);
  confirm_writes(kSecond);

  const LinkId again = connect_client(1, 2);
  write(again, 1, 1, 0xaa);
  const Answer repeat = answer(again);
  EXPECT_EQ(repeat.version, 1U);
  EXPECT_TRUE(repeat.is_repeat);
  EXPECT_EQ(shard_.context()->copies.pages.find(kPage).value().data[0], std::byte{0xbb});
}

TEST_F(Accesses, WhatAClientConfirmsIsPassedOnOnceOnEachLink) {
  start(pair(kSelf, kSecond, 1));
  const LinkId client = connect_client(1);
  LinkId link = partner(kSecond);
  const auto passed_on = [&](const Confirmation& confirmation) {
    tell(client, Renew{now_, confirmation, now_ + Settings{}.host_lease});
    std::vector<Confirmation> heard;
    for (int beat = 0; beat < 8; ++beat) {
      pass(Settings{}.heartbeat);
      for (const auto& [ping, none] : network_.take<Ping>(link)) tell(link, Pong{ping.number, ping.asked});
      for (const auto& [news, none] : network_.take<Confirmations>(link))
        heard.push_back(news.clients.at(0).confirmation);
    }
    return heard;
  };
  using Heard = std::vector<Confirmation>;
  EXPECT_EQ(passed_on({10, {3, 4}}), (Heard{{10, {3, 4}}}));
  EXPECT_EQ(passed_on({10, {3, 4}}), Heard{});
  EXPECT_EQ(passed_on({20, {}, 10}), (Heard{{20, {}, 10}}));

  network_.close(link);
  shard_.on_close(link, CloseReason::kBroken, now_);
  link = network_.link_to(address_of(kSecond));
  EXPECT_EQ(passed_on({}), (Heard{{20, {3, 4}}}));
}

TEST_F(Accesses, AWriteFromBeforeThisShardBecamePrimaryIsRefused) {
  start(pair(kSelf, kSecond, 5));
  const LinkId client = connect_client(1);
  write(client, 4, 1, 0xaa);
  EXPECT_EQ(answer(client).verdict, Verdict::kNotHere);
  EXPECT_EQ(network_.take_one<Mapping>(client).location.epoch, Epoch{5});
}

TEST_F(Accesses, AHelloThatWasOvertakenDoesNotDisplaceTheLaterLink) {
  start(pair(kSelf, kSecond, 1));
  const LinkId later = connect_client(1, 2);
  EXPECT_FALSE(network_.is_open(connect_client(1, 1)));
  EXPECT_TRUE(network_.is_open(later));
}

TEST_F(Accesses, AConfirmationFromAnEarlierEpochFinishesNothing) {
  Placement filling = pair(kSelf, kNoShard, 1);
  filling.incoming = kSecond;
  start(filling);
  const LinkId client = connect_client(1);
  write(client, 1, 1, 0xaa);
  const auto first = network_.take_one<Replicate>(partner(kSecond));
  filling.epoch = Epoch{2};
  change(kRun, filling);
  tell(partner(kSecond), Replicated{first.id, kPage, first.epoch});
  EXPECT_TRUE(is_unanswered(client));
  confirm_writes(kSecond);
  EXPECT_EQ(answer(client).version, 1U);
}

TEST_F(Accesses, APacketThatComesAfterTheLeaseEndsTheLink) {
  start(pair(kSelf, kSecond, 1));
  const LinkId client = connect_client(1);
  now_ += Settings{}.host_lease;
  write(client, 1, 1, 0xaa);
  EXPECT_FALSE(network_.is_open(client));
  EXPECT_EQ(shard_.stats().unfinished_writes, 0U);
}

TEST_F(Accesses, APrimaryWhoseClockStoodStillAsksItsBackupAgain) {
  start(pair(kSelf, kSecond, 1));
  const LinkId client = connect_client(1);
  read(client, 1);
  grant_leases(kSecond);
  ASSERT_EQ(answer(client).verdict, Verdict::kDone);
  read(client, 1);
  ASSERT_EQ(answer(client).verdict, Verdict::kDone);

  client_clock_ahead_ = kStageSettings.read_lease;
  read(client, 1);
  EXPECT_TRUE(is_unanswered(client));
}

TEST(ReadLease, NeedsAClockThatRunsWhileTheGrantorsDoes) {
  const ClockId one{1};
  const ClockId three{3};
  const ClockId five{5};
  for (const bool declared : {false, true}) {
    for (const ClockId steady : {kSteadyClock, ClockId{2}}) {
      EXPECT_FALSE(can_time_lease(one, one, steady, declared));
      EXPECT_EQ(can_time_lease(one, steady, five, declared), declared);
      EXPECT_EQ(can_time_lease(steady, three, five, declared), declared);
    }
    EXPECT_FALSE(can_time_lease(one, three, five, declared));
    EXPECT_TRUE(can_time_lease(one, three, one, declared));
    EXPECT_TRUE(can_time_lease(one, three, three, declared));
    EXPECT_TRUE(can_time_lease(ClockId{2}, three, ClockId{2}, declared));
    EXPECT_EQ(can_time_lease(kSteadyClock, kSteadyClock, kSteadyClock, declared), declared)
        << "it names no one clock";
  }
}

TEST_F(Accesses, APromotedBackupWaitsForItsGrantAndForASecondCopyOfUnfinishedWrites) {
  start(pair(kSecond, kSelf, 1));
  const LinkId primary = connect_peer(kSecond);
  tell(primary, Ping{1, now_, 100ms, 0});
  const WriteRecord record{kPage, ClientId{1}, 1, 1};
  tell(primary, Replicate{1, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(kPage, filled(0xaa)), record},
       filled(0xaa));

  Placement promoted = pair(kSelf, kNoShard, 2);
  promoted.incoming = kThird;
  change(kRun, promoted, kSecond);
  EXPECT_FALSE(network_.is_open(primary));
  const LinkId client = connect_client(2);
  read(client, 2);
  pass(99ms);
  EXPECT_EQ(network_.link(bulk(kThird)).frames.size(), 2U) << "a hello and the unfinished write, but no fill";
  pass(2ms);
  grant_leases(kThird);
  EXPECT_TRUE(is_unanswered(client));

  confirm_pages(kThird);
  grant_leases(kThird);
  EXPECT_EQ(answer(client).version, 1U);
}

TEST_F(Accesses, AScanEndsBeforeAPageWhoseLastWriteHasOneCopy) {
  start(pair(kSecond, kSelf, 1));
  const WriteRecord record{kPage, ClientId{1}, 1, 1};
  tell(connect_peer(kSecond),
       Replicate{1, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(kPage, filled(0xaa)), record}, filled(0xaa));
  Placement promoted = pair(kSelf, kNoShard, 2);
  promoted.incoming = kThird;
  change(kRun, promoted, kSecond);

  const LinkId client = connect_client(2);
  Access scan = access(Operation::scan, 2);
  scan.key = kRun.first;
  scan.operand = kRun.size();
  tell(client, scan);
  grant_leases(kThird);
  grant_leases(kThird);
  const auto answers = network_.take<Answer>(client);
  ASSERT_EQ(answers.size(), 1U);
  Scan found;
  ASSERT_EQ(answers[0].payload.size(), sizeof found);
  copy_bytes(std::as_writable_bytes(std::span(&found, 1)), answers[0].payload);
  EXPECT_EQ(found.covered, kPage - kRun.first);
}

TEST_F(Accesses, TheLastServerShowsAnUnfinishedWriteOnceTheOldPrimaryIsDead) {
  start(pair(kSecond, kSelf, 1));
  const WriteRecord record{kPage, ClientId{1}, 1, 1};
  tell(connect_peer(kSecond),
       Replicate{1, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(kPage, filled(0xaa)), record}, filled(0xaa));
  Placement alone = pair(kSelf, kNoShard, 2);
  alone.lineage = {.former = kSecond, .survivor = kSelf, .solo = true};
  change(kRun, alone, kSecond);
  const LinkId client = connect_client(2);
  pass(kStageSettings.read_lease);
  read(client, 2);
  EXPECT_EQ(answer(client).verdict, Verdict::kUnavailable);
  EXPECT_EQ(network_.take<Report>(directory()).back().message.withheld.at(0).pages, 1U);

  View view{.self = kSelf, .position = {1, 2}, .horizon = alone.epoch, .newest = kThird};
  view.members = {{.id = kSecond, .evicted = true, .dead = true}};
  view.newest_client = kNewestClient;
  tell(directory(), view);
  read(client, 2);
  EXPECT_EQ(answer(client).version, 1U);
}

TEST_F(Accesses, AReadDoesNotWaitForABackupThatIsSuspected) {
  start(pair(kSelf, kSecond, 1));
  const LinkId client = connect_client(1);
  read(client, 1);
  ASSERT_TRUE(is_unanswered(client));
  shard_.on_close(partner(kSecond), CloseReason::kBroken, now_);
  shard_.on_close(network_.link_to(address_of(kSecond)), CloseReason::kBroken, now_);
  pass(1us);
  EXPECT_EQ(answer(client).verdict, Verdict::kBusy);
  read(client, 1);
  EXPECT_EQ(answer(client).verdict, Verdict::kBusy);
}

TEST_F(Accesses, OneFromALaterEpochDoesNotWaitForADirectoryThatIsGone) {
  start(pair(kSelf, kSecond, 1));
  const LinkId client = connect_client(1);
  shard_.on_close(directory(), CloseReason::kBroken, now_);
  read(client, 2);
  EXPECT_EQ(answer(client).verdict, Verdict::kBusy);
}

}  // namespace
}  // namespace pagepool
