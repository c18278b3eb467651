// The pace at which a shard tells many holders of a move.
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Revocations : public ShardStage {
 protected:
  void begin_move_with(uint64_t holders) {
    start(pair(kSelf, kSecond, 1));
    for (uint64_t client = 1; client <= holders; ++client) {
      const LinkId holder = holders_.emplace_back(connect_client(client));
      read(holder, 1);
      grant_leases(kSecond);
      ASSERT_TRUE(network_.take<Mapping>(holder).back().message.granted);
    }
    Placement intent = pair(kSelf, kSecond, 1);
    intent.target = kThird;
    intent.since = Epoch{2};
    intent.slice = 256;
    change(kRun, intent);
  }

  /// How many are told in that time. The first `silent` of them do not answer.
  size_t told_in(Duration span, size_t silent) {
    size_t told = 0;
    for (const Instant end = now_ + span; now_ < end; pass(100us)) {
      for (const LinkId holder : holders_) {
        for (const auto& [revoke, none] : network_.take<Revoke>(holder)) {
          if (++told > silent) tell(holder, Revoked{revoke.id});
        }
      }
    }
    return told;
  }

  std::vector<LinkId> holders_;
};

TEST_F(Revocations, GoNoFasterThanTheirAnswersCome) {
  begin_move_with(9);
  EXPECT_EQ(told_in(kStageSettings.revoke_deadline - 1ms, 9), 2);
  EXPECT_EQ(told_in(kStageSettings.revoke_deadline, 9), 2);
}

TEST_F(Revocations, HoldersThatAreSilentDelayTheOthersOnlyOnce) {
  begin_move_with(9);
  EXPECT_EQ(told_in(kStageSettings.revoke_deadline + 2ms, 2), 9);
}

}  // namespace
}  // namespace pagepool
