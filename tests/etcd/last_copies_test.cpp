// Disks that may hold the only copy of a pool's table, and that a member must not destroy.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "directory/log/format.h"
#include "service/etcd/table_check.h"
#include "tests/etcd/etcd_trio.h"

namespace pagepool {
namespace {

class LastCopies : public EtcdTrio {
 protected:
  /// As a directory does. A member that is killed soon after has it only in its log.
  void commit_a_region() {
    const std::string changes =
        encode_change(BeginTerm{{.term = 1}}) + encode_change(Totals{.index = 2, .newest_region = 1});
    commit({keys_.head(), std::nullopt, {{keys_.log(0), encode_entry({}, changes)}, {keys_.head(), head_}}});
    for (const char* value : {"first", "second"}) put("other", value);
    ASSERT_TRUE(eventually([&] { return has_region(voter(0)) && has_region(voter(1)); }));
  }

  [[nodiscard]] bool has_region(const std::filesystem::path& data) const {
    return check_table_on_disk(data, cluster().pool).has_had_regions();
  }

  void kill_all() {
    for (size_t member = 0; member < 3; ++member) kill(member);
  }

  [[nodiscard]] std::filesystem::path unmounted(size_t member) const {
    return folder() / ("off-" + name(member));
  }
  void unmount(size_t member) const { rename(disk(member), unmounted(member)); }
  void mount(size_t member) const {
    ASSERT_EQ(renameat2(AT_FDCWD, unmounted(member).c_str(), AT_FDCWD, disk(member).c_str(), RENAME_EXCHANGE),
              0);
  }

  /// Leaves the members running on their empty mount points.
  void found_an_empty_pool() {
    commit_a_region();
    kill_all();
    for (size_t member = 0; member < 3; ++member) {
      unmount(member);
      start(member);
    }
    ASSERT_TRUE(all_serve());
  }

  [[nodiscard]] std::vector<std::filesystem::path> set_aside_by(size_t member) const {
    std::vector<std::filesystem::path> found;
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(disk(member))) {
      if (path.filename().string().starts_with("set-aside-")) found.push_back(path);
    }
    return found;
  }

  const StoreKeys keys_{cluster().pool};
  const std::string head_ =
      encode_head({.position = {.term = 1, .index = 2}, .commits = 1, .level = kLevels.newest});
};

TEST_F(LastCopies, AreNotFoundedOverWhenTheyAreMountedUnderWaitingMembers) {
  commit_a_region();
  kill_all();
  for (size_t member = 0; member < 3; ++member) unmount(member);
  for (const size_t member : {0, 1}) {
    start(member);
    ASSERT_TRUE(says(member, "waiting for d"));
    mount(member);
  }
  start(2);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(keys_.head()), head_);
}

TEST_F(LastCopies, AreNotGivenUpForAPoolThatHasBegunEmpty) {
  found_an_empty_pool();
  for (size_t member = 0; member < 3; ++member) {
    kill(member);
    mount(member);
    start(member);
    ASSERT_TRUE(member > 0 || says(0, "the others have begun an empty one"));
  }
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(keys_.head()), head_);
}

TEST_F(LastCopies, AreSetAsideForAnotherPoolThatIsInUseAndDeletedForALaterCopy) {
  found_an_empty_pool();
  commit_a_region();
  kill(0);
  mount(0);
  start(0);
  ASSERT_TRUE(all_serve());
  ASSERT_EQ(set_aside_by(0).size(), 1);
  EXPECT_TRUE(has_region(set_aside_by(0).front()));
  kill(1);
  start(1);
  ASSERT_TRUE(says(1, "rejoining as a learner") && all_serve());
  EXPECT_THAT(set_aside_by(1), testing::IsEmpty());
}

TEST_F(LastCopies, AreNotTouchedByAnEtcdThatRunsBeneathTheirMount) {
  found_an_empty_pool();
  mount(0);
  const std::string pid = std::to_string(process(0).pid());
  const std::string command = file_contents("/proc/" + pid + "/cmdline");
  std::string data = command.c_str() + command.rfind("--data-dir=") + std::size("--data-dir");
  if (data.starts_with("/proc/self")) data.replace(std::size("/proc"), std::strlen("self"), pid);
  EXPECT_TRUE(equivalent(data, unmounted(0) / "voter"));
}

TEST_F(LastCopies, OutlastAloneOnAStaleDisk) {
  put("other", "before");
  ASSERT_TRUE(all_serve());
  kill(2);
  commit_a_region();
  kill(0);
  kill(1);
  start(2, {"--alone"});
  ASSERT_TRUE(eventually([&] { return gateway(2).has_quorum(); }));
  start(0);
  ASSERT_TRUE(says(0, "has a later table"));
  kill(0);
  kill(2);
  start(0, {"--alone"});
  EXPECT_EQ(get(keys_.head()), head_);
}

}  // namespace
}  // namespace pagepool
