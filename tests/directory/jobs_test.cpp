// Which clients a fence or a takeover reaches, when clients have jobs beside their names.
#include <gmock/gmock.h>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class Jobs : public Stage {
 protected:
  struct Task {
    Enrol enrol;
    LinkId link{};
  };

  void SetUp() override {
    settings.host_retirement = 20s;
    for (int count = 0; count < 3; ++count) add_directory();
    run_until([&] { return find_leader() != nullptr; });
    for (const char* name : {"s0", "s1", "s2"}) add_server(name);
    run_for(1s);
  }

  Task join(const std::string& job, const std::string& name) {
    Task task{{.name = name, .nonce = ++nonces_, .job = job}};
    enrol(task);
    return task;
  }
  void enrol(Task& task) {
    task.link = leader().connect(Role::kClient, now);
    const Enrolled enrolled = ask<Enrolled>(task.link, task.enrol);
    if (task.enrol.client == ClientId{}) task.enrol.client = enrolled.client;
  }
  bool is_fenced(const Task& task) {
    const auto is_its = [&](const auto& entry) { return entry.second.nonce == task.enrol.nonce; };
    return std::ranges::none_of(table().clients(), is_its) &&
           std::ranges::none_of(table().timed_out(), is_its);
  }
  void take_over(const Task& task) {
    EXPECT_EQ(ask<RegionReply>(task.link, RegionCall{1, RegionVerb::kTakeOver}).status, Status::ok);
  }
  Json fence(const std::string& job) {
    Json reply;
    run_until([&] { return (reply = admin({{"command", "fence"}, {"job", job}}))["done"] == true; });
    return reply;
  }
  void time_out() {
    run_until([&] { return table().clients().empty(); });
  }

 private:
  uint64_t nonces_ = 0;
};

TEST_F(Jobs, AFenceGoesByTheJobAndByTheNameOnlyForAClientWithNone) {
  const std::array members{join("17", "17-0"), join("17", "18/0"), join("17/step", "a"), join("", "17/1")};
  const std::array others{join("18", "17/64"), join("170", "17-0"), join("", "17-0")};
  time_out();
  kill_leader();
  EXPECT_EQ(fence("17")["untold"], 0);
  for (const Task& task : members) EXPECT_TRUE(is_fenced(task)) << task.enrol.name;
  for (const Task& task : others) EXPECT_FALSE(is_fenced(task)) << task.enrol.job;
}

TEST_F(Jobs, AnEmptyNameIsRefusedInEveryCall) {
  const Enrol task{.name = "task-0", .nonce = 4711, .job = "/scratch/run"};
  const ClientId client = ask<Enrolled>(leader().connect(Role::kClient, now), task).client;
  for (const Json& call :
       {Json{{"command", "fence"}, {"job", ""}}, Json{{"command", "fence"}, {"name", "task-0"}, {"job", ""}},
        Json{{"command", "top"}, {"job", ""}}, Json{{"command", "drain"}, {"zone", ""}}})
    EXPECT_EQ(admin(call)["code"], "invalid") << call;
  EXPECT_TRUE(table().clients().contains(client));
}

TEST_F(Jobs, ANameForAllJobsIsTakenOverInEach) {
  const Task earlier = join("17", "*/task");
  const Task neighbour = join("17", "*/other");
  const Task own = join("18", "*/task");
  const Task later = join("19", "*/task");
  take_over(own);
  EXPECT_TRUE(is_fenced(earlier));
  for (const Task& task : {neighbour, own, later}) EXPECT_FALSE(is_fenced(task)) << task.enrol.job;
}

TEST_F(Jobs, ANameForAllJobsThatEndsWithASlashTakesOverThoseThatBeginWithIt) {
  const std::array covered{join("17", "*/task/"), join("17", "*/task/a"), join("", "*/task/b/c")};
  const std::array others{join("17", "*/task"), join("17", "*/tasks/a"), join("18", "task/a")};
  take_over(join("18", "task/"));
  const Task own = join("18", "*/task/");
  const Task later = join("18", "*/task/a");
  take_over(own);
  for (const Task& task : covered) EXPECT_TRUE(is_fenced(task)) << task.enrol.name;
  for (const Task& task : others) EXPECT_FALSE(is_fenced(task)) << task.enrol.name;
  EXPECT_FALSE(is_fenced(later));
}

TEST_F(Jobs, ATakeoverSparesOnlyNamesakesOfOtherJobs) {
  const Task own = join("17", "task");
  const Task jobless = join("", "task");
  const Task other = join("18", "task");
  take_over(join("17", "task"));
  EXPECT_TRUE(is_fenced(own));
  EXPECT_TRUE(is_fenced(jobless));
  EXPECT_FALSE(is_fenced(other));
  take_over(join("", "task"));
  EXPECT_TRUE(is_fenced(other));
}

TEST_F(Jobs, AClientKeepsItsJobThroughATimeout) {
  Task task = join("18", "17/64");
  time_out();
  kill_leader();
  enrol(task);
  EXPECT_EQ(fence("17")["untold"], 0);
  EXPECT_FALSE(is_fenced(task));
}

TEST_F(Jobs, ANameThatSeveralJobsUseIsFencedOnlyWithItsJob) {
  const Task suspended = join("18", "task");
  time_out();
  const Task running = join("17", "task");
  EXPECT_THAT(admin({{"command", "fence"}, {"name", "task"}})["error"], HasSubstr("give the job"));
  EXPECT_EQ(admin({{"command", "fence"}, {"name", "task"}, {"job", "19"}})["code"], "not_found");
  EXPECT_EQ(admin({{"command", "fence"}, {"host", "task"}, {"job", "17"}})["host"], 2);
  EXPECT_TRUE(is_fenced(running));
  EXPECT_FALSE(is_fenced(suspended));
  EXPECT_EQ(admin({{"command", "hosts"}})["timed_out"][0]["job"], "18");
}

TEST_F(Jobs, EachHasItsOwnRowInTop) {
  for (const char* job : {"17", "18"}) ask<Presence>(join(job, "task-0").link, Presence{false, {250}});
  run_for(1s);
  std::set<std::string> rows;
  const Json top = admin({{"command", "top"}});
  for (const Json& row : top["jobs"]) rows.insert(row["name"]);
  EXPECT_THAT(rows, testing::ElementsAre("17", "18"));
}

TEST_F(Jobs, AClientThatHasGoneCanBeWaitedForWithoutItsName) {
  const Task task = join("", "task");
  shard("s1").settles_to = table().totals().index;
  deliver(leader().directory, task.link, Leave{}, now);
  const Json index = admin({{"command", "fence"}, {"retired_by", UINT64_MAX}})["retired_by"];
  const auto has_stopped = [&] {
    return admin({{"command", "fence"}, {"retired_by", index}})["done"] == true;
  };
  run_for(5s);
  EXPECT_FALSE(has_stopped());
  shard("s1").settles_to = UINT64_MAX;
  run_until(has_stopped);
}

}  // namespace
}  // namespace pagepool
