#include "protocol/levels.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class StandingRefusals : public ShardStage {
 protected:
  void place(const Placement& placement, Range range = kRun) {
    View view{.self = kSelf, .position = {1, 1}, .horizon = placement.epoch, .newest = kThird};
    view.runs.push_back({range, placement});
    view.newest_client = kNewestClient;
    tell(directory(), view);
  }

  LinkId begin(const Placement& placement) {
    start(placement);
    place(placement);
    return connect_client(1);
  }
  size_t notices(LinkId client) { return network_.take<TryAgain>(client).size(); }
};

TEST_F(StandingRefusals, ABackupSaysWhenItIsPromotedAndNotBefore) {
  const LinkId client = begin(pair(kSecond, kSelf, 1));
  const LinkId bystander = connect_client(2);
  for (int tries = 0; tries < 2; ++tries) {
    read(client, 1);
    EXPECT_TRUE(answer(client).stands);
  }
  Placement other = pair(kThird, kSelf, 2);
  other.extent = kRun.end;
  place(other, {kRun.end, kRun.end + 100});
  EXPECT_EQ(notices(client), 0);
  place(pair(kSelf, kThird, 3));
  EXPECT_EQ(notices(client), 1);
  EXPECT_EQ(notices(bystander), 0);
}

TEST_F(StandingRefusals, APrimarySaysWhenItsSilentBackupIsHeardAgain) {
  const LinkId client = begin(pair(kSelf, kSecond, 1));
  for (int beats = 0; beats < 14; ++beats) pass(kStageSettings.heartbeat);
  write(client, 1, 1, 1);
  EXPECT_TRUE(answer(client).stands);
  EXPECT_EQ(notices(client), 0);
  grant_leases(kSecond);
  EXPECT_EQ(notices(client), 1);
}

TEST_F(StandingRefusals, NoneStandsForARunThatIsInService) {
  const LinkId client = begin(pair(kSelf, kSecond, 1));
  Access late = access(Operation::read, 1);
  late.lease_end = now_ - 1s;
  tell(client, late);
  const Answer refusal = answer(client);
  EXPECT_EQ(refusal.verdict, Verdict::kBusy);
  EXPECT_FALSE(refusal.stands);
}

}  // namespace
}  // namespace pagepool
