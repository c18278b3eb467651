// Which folder a starting server takes.
#include "cli/memory_folder.h"
#include "tests/cli/outcomes.h"

namespace pagepool {
namespace {

class LeftMemory : public testing::Test {
 protected:
  static std::string name_at(uint16_t port, const std::string& server = "s-1", PoolId pool = PoolId{1}) {
    return folder_name_of(pool, {.server = server, .address = {"a", port}});
  }
  [[nodiscard]] MemoryFolder take(const std::string& name) const { return {tmpfs.path().string(), name, 0}; }
  void leave(const std::string& name) const {
    MemoryFolder folder = take(name);
    std::ignore = folder.open("pages");
    folder.set_kept(true);
  }

  const TemporaryFolder tmpfs{kDefaultMemoryDir};
};

// It may be older than the parked file, so a server decides whether to move it.
TEST_F(LeftMemory, IsNotTakenUpAtAnotherPort) {
  leave(name_at(7000));
  EXPECT_TRUE(take(name_at(7100)).files().empty());
  EXPECT_TRUE(take(name_at(7000)).files().contains("pages"));
}

TEST_F(LeftMemory, MovesToAnotherPortOnlyForItsOwnServerAndOnlyIfItIsFree) {
  const auto is_found_as = [&](const std::string& name) {
    move_memory_to_port(tmpfs.path(), name);
    return take(name).files().contains("pages");
  };
  leave(name_at(7000));
  EXPECT_FALSE(is_found_as(name_at(7100, "s-2")));
  EXPECT_FALSE(is_found_as(name_at(7100, "s-1", PoolId{2})));
  EXPECT_TRUE(is_found_as(name_at(7100)));
  const MemoryFolder in_use = take(name_at(7100));
  EXPECT_FALSE(is_found_as(name_at(7200)));
}

TEST_F(LeftMemory, MovesToAPortThatHasAParkedFileOnlyIfItIsNewer) {
  const std::filesystem::path parked = tmpfs / "parked";
  leave(name_at(7100));
  write_text(parked, "");
  const auto left_at = std::filesystem::last_write_time(tmpfs / name_at(7100));
  last_write_time(parked, left_at + 1s);
  EXPECT_FALSE(move_memory_to_port(tmpfs.path(), name_at(7000), parked));
  last_write_time(parked, left_at - 1s);
  EXPECT_TRUE(move_memory_to_port(tmpfs.path(), name_at(7000), parked));
  EXPECT_TRUE(take(name_at(7000)).files().contains("pages"));
}

TEST_F(LeftMemory, OutlivesItsProcessThoughAnotherUserHasTakenItsName) {
  const std::string squat = tmpfs / name_at(7000);
  std::filesystem::create_directory(squat);
  if (chown(squat.c_str(), geteuid() + 1, getegid()) != 0)
    GTEST_SKIP() << "only root can act as another user";
  leave(name_at(7000));
  EXPECT_TRUE(std::filesystem::is_empty(squat));
  for (const std::string& other : {name_at(700), name_at(7000, "1"), name_at(7000, "s-1", PoolId{2})})
    EXPECT_TRUE(take(other).files().empty()) << other;
  EXPECT_TRUE(take(name_at(7000)).files().contains("pages"));
  std::filesystem::remove(squat);
  EXPECT_TRUE(take(name_at(7000)).files().contains("pages"));
}

TEST_F(LeftMemory, EndsWithItsProcessOnlyIfThatWasAskedFor) {
  EXPECT_THROW(MemoryFolder(std::nullopt, name_at(7000), UINT64_MAX - 1), std::runtime_error);
  EXPECT_TRUE(MemoryFolder(kNoMemoryDir, name_at(7000), UINT64_MAX - 1).path().empty());
}

}  // namespace
}  // namespace pagepool
