#include "directory/log/format.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

constexpr uint64_t kOld = 11;
constexpr uint64_t kNew = 22;

class WithdrawnKeys : public MixedStage {
 protected:
  /// Whether a directory with these keys comes to lead, once all others have gone.
  bool leads_with(std::vector<uint64_t> accepted, Levels levels = kLevels) {
    for (FakeProcess& process : processes) process.running = false;
    OwnKeys keys{.accepted = std::move(accepted)};
    if (keys.accepted.size() == 2) keys.rotating = {{kOld, kNew}};
    add_directory_with(levels).directory.set_keys(keys);
    run_for(10 * settings.takeover);
    return find_leader() != nullptr;
  }
};

TEST_F(WithdrawnKeys, KeepADirectoryFromLeading) {
  ASSERT_TRUE(leads_with({kOld}));
  ASSERT_TRUE(leads_with({kOld, kNew}));
  ASSERT_TRUE(leads_with({kNew}));
  EXPECT_FALSE(leads_with({kOld}));
  EXPECT_FALSE(leads_with({kOld, kNew}));
  EXPECT_TRUE(leads_with({kNew}));
}

TEST_F(WithdrawnKeys, AreNotThoseThatALeaderWithAnEarlierFileLacks) {
  ASSERT_TRUE(leads_with({kOld, kNew}));
  ASSERT_TRUE(leads_with({kOld}));
  ASSERT_TRUE(leads_with({kOld - 1}));
  EXPECT_TRUE(leads_with({kOld, kNew}));
}

TEST_F(WithdrawnKeys, AreStoredOnlyFromLevel7) {
  ASSERT_TRUE(leads_with({kOld, kNew}, {kLevel7 - 1, kLevel7 - 1}));
  ASSERT_TRUE(leads_with({kNew}));
  EXPECT_EQ(decode_head(etcd.keys[StoreKeys(PoolId{1}).head()]).value().keys, KeyHistory{});
}

TEST(KeyHistory, ForgetsTheOldestPastItsLimit) {
  KeyHistory history;
  for (uint64_t key = 1; key <= KeyHistory::kLongest + 1; ++key) {
    history.on_leader({{key, key + 1}, {{key, key + 1}}});
    history.on_leader({.accepted = {key + 1}});
  }
  EXPECT_EQ(history.withdrawn.size(), KeyHistory::kLongest);
  EXPECT_TRUE(history.rotating.empty());
  EXPECT_TRUE(history.bars({.accepted = {2}}));
}

}  // namespace
}  // namespace pagepool
