// The order that a batch keeps on each page.
#include "tests/client_core/client_story.h"
#include "tests/client_core/one_call.h"

namespace pagepool {
namespace {

class Batches : public Joined {
 protected:
  void start(std::initializer_list<Request*> requests) {
    for (Request* request : requests) client.submit(*request, now, 0, &batch);
    turn();
  }

  OneCall batch;
  Page found{};
  Request add = Request::fetch_add(region, 5, 0, 1);
  Request write = Request::write(region, 5, buffer);
  Request read = Request::read(region, 5, found);
  Request second_read = read;
};

TEST_F(Batches, ReadsAndWritesTakeTurnsAndReadsThatFollowEachOtherGoTogether) {
  start({&add, &read, &second_read, &write});
  EXPECT_EQ(add.status, Status::in_flight);
  answer(kA, access_at(kA), Verdict::kDone, 1);
  const auto reads = network.take<Access>(link(kA));
  ASSERT_EQ(reads.size(), 2);
  answer(kA, reads[1].message, Verdict::kDone);
  EXPECT_TRUE(quiet(kA));
  answer(kA, reads[0].message, Verdict::kDone);
  EXPECT_EQ(access_at(kA).operation, Operation::write);
}

TEST_F(Batches, AReadBehindAWriteInDoubtIsNotSent) {
  read.timeout = 1h;
  start({&add, &read});
  std::ignore = access_at(kA);
  pass(100ms);
  EXPECT_EQ(outcome(read), "retry");
  EXPECT_TRUE(quiet(kA));
}

TEST_F(Batches, AWriteBehindAReadThatFailedIsNotSent) {
  write.timeout = 1h;
  start({&read, &write});
  std::ignore = access_at(kA);
  pass(100ms);
  EXPECT_EQ(outcome(write), "retry");
  EXPECT_TRUE(quiet(kA));
}

TEST_F(Batches, AWriteDoesNotCureThePageOfAnEarlierOneThatWouldThenLandOnTop) {
  start({&add, &write});
  answer(kA, access_at(kA), Verdict::kCorrupt);
  EXPECT_EQ(outcome(add), "corrupt");
  EXPECT_EQ(outcome(write), "retry");
  EXPECT_TRUE(quiet(kA));
}

TEST_F(Batches, AnInvalidWriteHoldsLaterOnesBackToo) {
  add.timeout = -1s;
  start({&add, &write});
  EXPECT_EQ(outcome(write), "retry");
  EXPECT_TRUE(quiet(kA));
}

}  // namespace
}  // namespace pagepool
