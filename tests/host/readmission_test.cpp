#include "tests/host/host_story.h"

namespace pagepool {
namespace {

constexpr HostId kLater{9};

class Readmission : public Joined {
 protected:
  /// The directory hangs up on a host that has timed out, and answers its next Enrol.
  void enrol_again(const Enrolled& enrolled) {
    cut(directory());
    tell(directory(), enrolled);
  }
  void hear_of_timeout() {
    cut(link(kA));
    pass(100ms);
    welcome(kA, Standing::kTimedOut);
  }

  Request write = Request::write(region, 5, buffer);
};

TEST_F(Readmission, AHostThatTimedOutIsRefusedUntilItRenewsUnderItsNewId) {
  enrol_again({.host = kLater, .first = kSelf});
  submit(write);
  EXPECT_EQ(outcome(write), "lease_expired");
  EXPECT_EQ(host.first_id(), kSelf);

  renew();
  EXPECT_EQ(network.take_one<HostHello>(link(kA)).host, kLater);
  for (const NodeId node : {kA, kB, kC}) welcome(node, Standing::kNew);
  answer_keep_alives();
  submit(write);
  answer(kA, access_at(kA), Verdict::kDone, 1);
  EXPECT_EQ(outcome(write), "ok");
}

TEST_F(Readmission, AWriteLeftInDoubtUnderTheOldIdIsNeverSentAgain) {
  submit(write);
  std::ignore = access_at(kA);
  enrol_again({.host = kLater, .first = kSelf});
  ASSERT_TRUE(write.in_doubt);
  renew();
  for (const NodeId node : {kA, kB, kC}) welcome(node, Standing::kNew);
  answer_keep_alives();

  submit(write);
  EXPECT_TRUE(quiet(kA));
  EXPECT_EQ(outcome(write), "in_doubt");
  EXPECT_FALSE(write.resolvable());
}

TEST_F(Readmission, ANodeTellsATimeoutFromAFence) {
  hear_of_timeout();
  submit(write);
  EXPECT_EQ(outcome(write), "lease_expired");
  renew();
  welcome(kA, Standing::kRetired);
  submit(write);
  EXPECT_EQ(outcome(write), "fenced");
}

TEST_F(Readmission, AFenceDuringTheRenewalEndsIt) {
  hear_of_timeout();
  renew();
  enrol_again({kSelf, true});
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::fenced);
}

TEST_F(Readmission, AnotherClientsIdIsNotTaken) {
  enrol_again({.host = kLater});
  EXPECT_EQ(host.id(), kSelf);
}

}  // namespace
}  // namespace pagepool
