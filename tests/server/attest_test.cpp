#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Attesting : public ShardStage {
 protected:
  void join(const Placement& placement) {
    start(placement);
    client_ = connect_client(1);
  }
  Access read_for(ShardId primary) {
    Access read = access(Operation::read, 1);
    read.primary = primary;
    read.generation = 1;
    read.reader = ClientId{1};
    return read;
  }
  void read_through(ShardId attester) { tell(connect_peer(attester), read_for(kSelf)); }

  LinkId client_{};
};

TEST_F(Attesting, APrimaryNeedsNoGrantFromTheAttester) {
  join(pair(kSelf, kSecond, 1));
  read_through(kSecond);
  EXPECT_EQ(answer(client_).verdict, Verdict::kDone);
}

TEST_F(Attesting, AReadNeedsNobodysWordOnlyWithACacheLeaseAndAfterTheSeal) {
  join(pair(kSelf, kSecond, 1));
  const auto is_answered_alone = [&](bool has_cache_lease) {
    Access read = access(Operation::read, 1);
    read.has_cache_lease = has_cache_lease;
    tell(client_, read);
    const auto answers = network_.take<Answer>(client_);
    return answers.size() == 1 && answers[0].message.verdict == Verdict::kDone;
  };
  EXPECT_FALSE(is_answered_alone(true));
  View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{1}, .newest = kThird};
  view.newest_client = kNewestClient;
  view.sealed_regions = {region_of(kPage)};
  tell(directory(), view);
  std::ignore = network_.take<Answer>(client_);
  EXPECT_FALSE(is_answered_alone(false));
  EXPECT_TRUE(is_answered_alone(true));
}

TEST_F(Attesting, AShardThatIsNoLongerTheBackupCannotStandForIt) {
  join(pair(kSelf, kSecond, 1));
  read_through(kThird);
  EXPECT_TRUE(is_unanswered(client_));
  grant_leases(kSecond);
  EXPECT_EQ(answer(client_).verdict, Verdict::kDone);
}

TEST_F(Attesting, NorCanTheBackupStandForAnIncomingOneThatHasBeenReportedWhole) {
  Placement moving = pair(kSelf, kSecond, 1);
  moving.incoming = kThird;
  join(moving);
  read_through(kSecond);
  EXPECT_EQ(answer(client_).verdict, Verdict::kDone);

  confirm_pages(kThird);
  ASSERT_FALSE(network_.take_one<Filled>(directory()).failed);
  read_through(kSecond);
  EXPECT_TRUE(is_unanswered(client_));
  grant_leases(kThird);
  EXPECT_EQ(answer(client_).verdict, Verdict::kDone);
}

TEST_F(Attesting, AClientHearsOfANewBackupWithItsNextAnswerForAnyPage) {
  constexpr Range kOther{kRun.end, kRun.end + 100};
  join(pair(kSelf, kSecond, 1));
  change(kOther, pair(kSelf, kSecond, 1));
  change(kOther, pair(kSelf, kThird, 2));
  read_through(kSecond);
  const Mapping news = network_.take<Mapping>(client_).at(0).message;
  EXPECT_EQ(news.range, kOther);
  EXPECT_EQ(news.location.backup, kThird);
}

TEST_F(Attesting, AReadIsAnsweredOnlyOnTheLinkThatItNamesAndUnderItsLease) {
  join(pair(kSelf, kSecond, 1));
  Access late = read_for(kSelf);
  late.lease_end = now_;
  tell(connect_peer(kSecond), late);
  EXPECT_EQ(answer(client_).verdict, Verdict::kBusy);
  const LinkId newer = connect_client(1, 2);
  read_through(kSecond);
  EXPECT_TRUE(is_unanswered(newer));
}

TEST_F(Attesting, ABackupNamesTheReaderItselfAndStopsWhenItHearsOfTheEviction) {
  join(pair(kSecond, kSelf, 1));
  Access read = read_for(kSecond);
  read.reader = ClientId{2};
  tell(client_, read);
  EXPECT_EQ(network_.take_one<Access>(partner(kSecond)).reader, ClientId{1});
  change(kRun, pair(kSelf, kNoShard, 2), kSecond);
  tell(client_, read);
  EXPECT_EQ(network_.link_to(address_of(kSecond)), kNoLink);
  EXPECT_EQ(network_.noted("read_not_attested"), 1);
}

TEST_F(Attesting, AWordCoversNoReadThatCameAfterItWasAskedFor) {
  join(pair(kSelf, kSecond, 1));
  client_clock_ = ClockId{101};
  network_.set_clock_id(ClockId{103});
  read_through(kSecond);
  ASSERT_EQ(answer(client_).verdict, Verdict::kDone);
  read(client_, 1);
  EXPECT_TRUE(is_unanswered(client_));

  const auto asked = network_.take<Ping>(partner(kSecond));
  const LinkId later = connect_client(2);
  read(later, 1);
  for (const auto& [ping, none] : asked) tell(partner(kSecond), Pong{ping.number, ping.asked, ping.lease});
  EXPECT_EQ(answer(client_).verdict, Verdict::kDone);
  EXPECT_TRUE(is_unanswered(later));
}

TEST_F(Attesting, ABackupThatCannotReachThePrimaryBouncesTheRead) {
  join(pair(kSecond, kSelf, 1));
  for (int breaks = 0; breaks < 2; ++breaks) {
    tell(client_, read_for(kSecond));
    ASSERT_TRUE(is_unanswered(client_));
    shard_.on_close(breaks == 0 ? partner(kSecond) : bulk(kSecond), CloseReason::kBroken, now_);
  }
  tell(client_, read_for(kSecond));
  EXPECT_EQ(answer(client_).verdict, Verdict::kNotAttested);
}

TEST_F(Attesting, AnEvictedBackupPassesNothingOn) {
  join(pair(kSecond, kSelf, 1));
  pass(Settings{}.heartbeat);
  tell(directory(), Evicted{});
  tell(client_, read_for(kSecond));
  EXPECT_TRUE(network_.take<Access>(partner(kSecond)).empty());
  EXPECT_FALSE(network_.is_open(client_));
}

TEST_F(Attesting, AWriteIsNeverPassedOn) {
  join(pair(kSecond, kSelf, 1));
  Access write = read_for(kSecond);
  write.operation = Operation::write;
  write.sequence = 1;
  tell(client_, write, filled(1));
  EXPECT_FALSE(network_.is_open(client_));
}

TEST_F(Attesting, IsOfferedWithEachRenewal) {
  join(pair(kSecond, kSelf, 1));
  tell(client_, Renew{.sent = now_, .lease_end = now_ + 1s});
  EXPECT_TRUE(network_.take_one<Renewed>(client_).attests);
}

}  // namespace
}  // namespace pagepool
