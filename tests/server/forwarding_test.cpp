#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

using PagesThatLeft = ShardStage;

TEST_F(PagesThatLeft, AreForwardedForAsLongAsThereIsNoDirectory) {
  start(pair(kSecond, kSelf, 5));
  change(kRun, pair(kSecond, kThird, 6));
  const LinkId leader = directory();
  network_.close(leader);
  shard_.on_close(leader, CloseReason::kBroken, now_);
  for (int second = 0; second < 300; ++second) pass(1s);

  const LinkId client = connect_client(1);
  tell(client, Renew{.sent = now_, .lease_end = now_ + Settings{}.host_lease});
  read(client, 5);
  EXPECT_EQ(answer(client).verdict, Verdict::kNotHere);
  const std::vector<Sent<Mapping>> named = network_.take<Mapping>(client);
  ASSERT_EQ(named.size(), 1);
  EXPECT_EQ(named[0].message.location.backup, kThird);
}

}  // namespace
}  // namespace pagepool
