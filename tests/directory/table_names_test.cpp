#include "directory/serving/table_names.h"

#include <gmock/gmock.h>

#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

using directory::TableNames;

class LostTables : public MixedStage {
 protected:
  void SetUp() override { start(4); }

  LinkId task_of(const std::string& job) {
    const LinkId link = leader().connect(Role::kClient, now);
    std::ignore = ask<Enrolled>(link, Enrol{.name = "task", .nonce = ++serial_, .job = job});
    return link;
  }

  Status call(LinkId link, RegionCall request) {
    request.tag = ++serial_;
    const auto reply = ask<RegionReply>(link, request);
    said = reply.message;
    return reply.status;
  }

  Status operate(const RegionCall& request) { return call(leader().connect(Role::kOperator, now), request); }
  static RegionCall making(const std::string& name) {
    return {.name = name, .pages = 1, .unless_expired = true};
  }
  Status make(const std::string& job, const std::string& name = "t") {
    return call(task_of(job), making(name));
  }
  Status open(const std::string& job, bool for_table = true) {
    return call(task_of(job), {.verb = RegionVerb::kOpen, .name = "t", .unless_expired = for_table});
  }

  void share(const std::string& job, const std::string& name = "t") {
    ASSERT_EQ(make(job, name), Status::ok);
    ASSERT_EQ(make(job, name), Status::exists);
  }

  void drop(const std::string& name = "t") { ASSERT_EQ(operate(drop_of(name)), Status::ok); }

  void expire(const std::string& name = "t") {
    RegionCall request = drop_of(name);
    request.verb = RegionVerb::kSetExpiry;
    request.expiry_s = 1;
    ASSERT_EQ(operate(request), Status::ok);
    run_for(5s);
    ASSERT_EQ(table().region_named(name), nullptr);
  }

  void begin_restore(const std::string& name, uint64_t pages = 1) {
    ASSERT_EQ(operate({.verb = RegionVerb::kRestore, .name = name, .pages = pages, .checkpoint = ++serial_}),
              Status::ok);
  }

  void restore(const std::string& name, uint64_t pages = 1) {
    begin_restore(name, pages);
    RegionCall finish = drop_of(name);
    finish.verb = RegionVerb::kFinishRestore;
    ASSERT_EQ(operate(finish), Status::ok);
  }

  /// Adds to the log behind the directories' backs, and starts a new one.
  void store(const std::vector<Change>& changes) {
    for (FakeProcess& process : processes) process.running = false;
    const StoreKeys keys(PoolId{1});
    Head head = decode_head(etcd.keys.at(keys.head())).value_or(Head{});
    std::string encoded;
    for (const Change& change : changes) encoded += encode_change(change);
    etcd.keys[keys.log(head.position.index)] = encode_entry(head.position, encoded);
    head.position.index += changes.size();
    etcd.keys[keys.head()] = encode_head(head);
    add_directory();
    run_until([&] { return find_leader() != nullptr; });
    run_for(1s);
  }

  void store_drops(size_t count, Barred barred, uint64_t unix_s) {
    std::vector<Change> drops;
    for (uint32_t id = 1000; id < 1000 + count; ++id)
      drops.emplace_back(DroppedRegion{id, std::to_string(id), {"other"}, barred, false, unix_s});
    store(drops);
  }

  const std::deque<DroppedRegion>& remembered() { return table().dropped_regions().in_order(); }

  std::string said;

 private:
  uint64_t serial_ = 0;
};

TEST_F(LostTables, NoJobMakesAnExpiredOneAgain) {
  ASSERT_EQ(make("17/count"), Status::ok);
  ASSERT_EQ(make("18"), Status::exists);
  expire();
  kill_leader();
  for (const char* job : {"17/count", "17/again", "17", "18", "19", ""})
    EXPECT_EQ(make(job), Status::no_region) << job;
  EXPECT_THAT(said, testing::StartsWith("t has expired"));
  Table copy;
  table().describe([&](const Change& change) { copy.restore(change); });
  EXPECT_NE(copy.dropped_regions().last_named("t"), nullptr);
}

TEST_F(LostTables, AnExpiryThatReleaseFiveStoredWithAJobSparesOnlyOtherJobs) {
  store({ExpiredRegion{"t", "17"}});
  for (const char* job : {"17/count", ""}) EXPECT_EQ(make(job), Status::no_region) << job;
  EXPECT_EQ(make("18"), Status::ok);
}

TEST_F(LostTables, ASharedOnesDropBarsItsJobsAndThoseWithNone) {
  ASSERT_EQ(make("17/count"), Status::ok);
  for (const char* job : {"18", "19"}) ASSERT_EQ(make(job), Status::exists);
  kill_leader();
  ASSERT_EQ(call(task_of("19/end"), drop_of("t")), Status::ok);
  for (const char* job : {"17/count", "17", "18", "19", ""}) EXPECT_EQ(make(job), Status::no_region) << job;
  EXPECT_THAT(said, testing::HasSubstr("pagepool region create t --size 4KiB"));
  const LinkId newcomer = task_of("20");
  ASSERT_EQ(call(newcomer, making("t")), Status::ok);
  ASSERT_EQ(call(newcomer, drop_of("t")), Status::ok);
  for (const char* job : {"17", ""})
    EXPECT_EQ(make(job), Status::no_region) << "another's table lifts no bar";
}

TEST_F(LostTables, ATablesOpenSharesItAndARegionsDoesNot) {
  for (const bool for_table : {false, true}) {
    const LinkId maker = task_of("");
    ASSERT_EQ(call(maker, making("t")), Status::ok);
    ASSERT_EQ(open("", for_table), Status::ok);
    ASSERT_EQ(call(maker, drop_of("t")), Status::ok);
  }
  EXPECT_EQ(make(""), Status::no_region);
}

TEST_F(LostTables, OneTaskMakesAndDropsAsOftenAsItLikes) {
  for (const char* job : {"", "17", "17", ""}) {
    const LinkId task = task_of(job);
    ASSERT_EQ(call(task, making("t")), Status::ok) << job;
    ASSERT_EQ(call(task, making("t")), Status::exists) << "as after a timeout";
    ASSERT_EQ(call(task_of(job), drop_of("t")), Status::ok);
  }
}

TEST_F(LostTables, OneThatIsDroppedUnderAJobBarsIt) {
  ASSERT_EQ(make("17"), Status::ok);
  drop();
  EXPECT_EQ(make("17"), Status::no_region);
  EXPECT_EQ(make(""), Status::ok);
}

TEST_F(LostTables, OneOfMoreJobsThanAreListedBarsAll) {
  ASSERT_EQ(make("first"), Status::ok);
  for (size_t job = 0; job < TableNames::kMostJobs; ++job)
    ASSERT_EQ(make(std::to_string(job)), Status::exists);
  drop();
  for (size_t job = 0; job < TableNames::kMostJobs; ++job)
    EXPECT_EQ(make(std::to_string(job)), Status::no_region) << job;
  EXPECT_EQ(make("first"), Status::no_region);
}

TEST_F(LostTables, ARestoredOneCountsAsShared) {
  restore("t", 2);
  ASSERT_EQ(open(""), Status::ok);
  drop();
  EXPECT_EQ(make(""), Status::no_region);
}

TEST_F(LostTables, OneWithNoJobIsMadeAgainOnlyOnPurpose) {
  ASSERT_EQ(make(""), Status::ok);
  expire();
  for (const char* job : {"17", ""}) EXPECT_EQ(make(job), Status::no_region) << job;
  ASSERT_EQ(operate({.name = "t", .pages = 1}), Status::ok);
  drop();
  EXPECT_EQ(make(""), Status::ok);
}

TEST_F(LostTables, OnlyARestoreThatEndsLiftsTheBar) {
  for (const bool for_table : {false, true}) {
    ASSERT_EQ(operate({.name = "t", .pages = 1}), Status::ok);
    ASSERT_EQ(open("", for_table), Status::ok);
    expire();
    begin_restore("t");
    drop();
    EXPECT_EQ(make(""), Status::no_region);
    restore("t");
    drop();
    EXPECT_EQ(make(""), Status::ok);
    drop();
  }
}

TEST_F(LostTables, ARestoreLiftsTheBarsOnWhatItsJobMadeMeanwhile) {
  share("17", "before");
  drop("before");
  ASSERT_EQ(call(task_of("17"), {.name = "saved", .pages = 1}), Status::ok);
  share("18", "foreign");
  drop("foreign");
  for (const char* after : {"after", "after-again"}) {
    for (const char* name : {"finished", "unfinished"}) share("17", name);
    drop("finished");
    drop("saved");
    drop("unfinished");
    share("17", after);
    drop(after);
    restore("saved");
    EXPECT_EQ(make("17", after), Status::no_region);
  }
  for (const char* name : {"finished", "unfinished"}) EXPECT_EQ(make("17", name), Status::ok) << name;
  EXPECT_EQ(make("17", "before"), Status::no_region);
  EXPECT_EQ(make("18", "foreign"), Status::no_region);
}

TEST_F(LostTables, NewOnesAreRefusedRatherThanARecentDropForgotten) {
  share("17");
  drop();
  share("17", "last");
  ASSERT_EQ(operate({.name = "plain", .pages = 1}), Status::ok);
  store_drops(TableNames::kMostDrops - 1, Barred::kItsJobs, remembered().front().unix_s + 6 * 24 * 3600);
  for (const char* name : {"new", "plain"}) EXPECT_EQ(make("18", name), Status::no_space) << name;
  EXPECT_EQ(make("18", "last"), Status::exists);
  drop("last");
  for (const char* name : {"t", "last"}) EXPECT_EQ(make("17", name), Status::no_region) << name;
}

class RoomForDrops : public LostTables, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(OfAnotherWeekOrBarringNobody, RoomForDrops, testing::Bool());

TEST_P(RoomForDrops, IsMadeByForgettingTheFirstThatMayGo) {
  share("17");
  drop();
  const uint64_t today = remembered().front().unix_s;
  GetParam() ? store_drops(TableNames::kMostDrops - 1, Barred::kItsJobs, today + 8 * 24 * 3600)
             : store_drops(TableNames::kMostDrops - 1, Barred::kNobody, today);
  share("18", "new");
  drop("new");
  EXPECT_EQ(remembered().size(), TableNames::kMostDrops);
  EXPECT_EQ(table().dropped_regions().last_named("1000"), nullptr);
  EXPECT_EQ(make("17"), Status::no_region);
  EXPECT_EQ(make("18", "new"), Status::no_region);
}

}  // namespace
}  // namespace pagepool
