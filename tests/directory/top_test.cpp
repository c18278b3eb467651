// Which jobs `top` names, and the room that it says is free.
#include <gmock/gmock.h>

#include "protocol/wait_buckets.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

/// A second in which a client made `accesses` of `bytes`, `depth` at a time, each of which took `latency`.
Presence second_of(Duration latency, uint64_t depth, uint64_t bytes, bool writes = false) {
  const uint64_t accesses = depth * (900ms / latency);
  Presence presence;
  presence.waits.resize(wait_bucket_of(latency) + 1);
  presence.waits.back() = accesses;
  presence.usage = {.elapsed_us = 1'000'000, .waited_us = 900'000};
  (writes ? presence.usage.writes : presence.usage.reads) = accesses;
  (writes ? presence.usage.written_bytes : presence.usage.read_bytes) = accesses * bytes;
  return presence;
}

class Top : public Stage {
 protected:
  void run_jobs(int seconds, const std::map<std::string, Presence>& jobs) {
    for (const auto& [job, presence] : jobs) {
      if (links_.contains(job)) continue;
      links_[job] = leader().connect(Role::kClient, now);
      ask<Enrolled>(links_[job], Enrol{.name = "task", .nonce = links_.size(), .job = job});
    }
    for (; seconds > 0; --seconds) {
      for (const auto& [job, presence] : jobs) deliver(leader().directory, links_[job], presence, now);
      run_for(1s);
    }
    top = admin({{"command", "top"}});
  }
  [[nodiscard]] Json row(const std::string& job) const {
    for (const Json& listed : top["jobs"]) {
      if (listed["name"] == job) return listed;
    }
    return nullptr;
  }
  bool is_closed_for(const std::string& call) {
    const LinkId link = leader().connect(Role::kClient, now);
    deliver(leader().directory, link, AdminCall{call}, now);
    run_for(50ms);
    return !leader().network.is_open(link) && leader().network.take<AdminReply>(link).empty();
  }
  void expect_exactly_the_free_room_to_fit() {
    const uint64_t pages = status()["free_bytes"].get<uint64_t>() / kPageSize;
    EXPECT_EQ(create("too-large", pages + 1).status, Status::no_space);
    EXPECT_EQ(create("rest", pages).status, Status::ok);
    EXPECT_EQ(status()["free_bytes"], 0);
  }

  const Presence bulk = second_of(2ms, 64, kPageSize, true);
  Json top;

 private:
  std::map<std::string, LinkId> links_;
};

TEST_F(Top, BlamesByBytesAndNamesTheJobThatWasFaster) {
  start(3);
  run_jobs(11, {{"light", second_of(250us, 1, 64)}});
  EXPECT_EQ(top["held_up_job"], nullptr);
  EXPECT_NEAR(row("light")["slowdown"].get<double>(), 1, 0.01);

  run_jobs(11, {{"light", second_of(2ms, 1, 64)}, {"bulk", bulk}, {"small", second_of(2ms, 256, 64)}});
  EXPECT_GT(row("small")["accesses_per_s"], row("bulk")["accesses_per_s"]);
  EXPECT_EQ(top["jobs"][0]["name"], "bulk");
  EXPECT_EQ(top["heaviest_job"], "bulk");
  EXPECT_EQ(top["held_up_job"], "light");
  EXPECT_NEAR(row("light")["slowdown"].get<double>(), 8, 0.1);
  EXPECT_NEAR(row("light")["own_waiting_share"].get<double>(), 0.9, 0.001);
  EXPECT_NEAR(row("bulk")["written_bytes_per_s"].get<double>(), 118e6, 25e6);
  EXPECT_EQ(row("bulk")["reads_per_s"], 0);
}

TEST_F(Top, AJobsOwnBatchesAreNoSlowdown) {
  start(3);
  for (const Presence& phase : {second_of(100us, 1, 64), second_of(1ms, 256, 64), second_of(100us, 1, 64)}) {
    run_jobs(11, {{"job", phase}});
    EXPECT_NEAR(row("job")["slowdown"].get<double>(), 1, 0.01);
  }
}

TEST_F(Top, ListsTheJobThatIsHeldUpAmongManyThatAreBusierAndSlower) {
  start(3);
  std::map<std::string, Presence> jobs{{"bulk", bulk}, {"light", second_of(2ms, 1, 64)}};
  for (int job = 0; job < 40; ++job) jobs["other" + std::to_string(job)] = second_of(8ms, 64, 64);
  jobs["resting"] = second_of(100ms, 1, 64);
  jobs["resting"].usage.elapsed_us *= 5;
  run_jobs(3, jobs);
  EXPECT_EQ(top["jobs"].size(), 20);
  EXPECT_EQ(top["held_up_job"], "light");
  EXPECT_NE(row("light"), nullptr);
}

TEST_F(Top, ListsAJobThatGetsNoAnswersAndOneOfAnEarlierRelease) {
  start(3);
  run_jobs(
      3, {{"stuck", {.usage = {.elapsed_us = 1'000'000, .waited_us = 1'000'000}}}, {"old", {false, {250}}}});
  EXPECT_EQ(top["heaviest_job"], "old");
  EXPECT_EQ(row("old")["reads_per_s"], nullptr);
  EXPECT_EQ(top["held_up_job"], "stuck");
}

TEST_F(Top, TheHostKeyAsksAboutOneJobAndNothingElse) {
  start(3);
  run_jobs(3, {{"light", second_of(2ms, 1, 64)}, {"bulk", bulk}, {"other", second_of(4ms, 1, 64)}});
  const AdminCall call{R"({"command": "top", "job": "light"})"};
  top = Json::parse(ask<AdminReply>(leader().connect(Role::kClient, now), call).json);
  EXPECT_EQ(top["jobs"].size(), 2);
  EXPECT_EQ(top["heaviest_job"], "bulk");
  EXPECT_EQ(top["held_up_job"], "light");
  EXPECT_FALSE(top.contains("servers"));
  for (const char* refused : {R"({"command": "top"})", R"({"command": "top", "job": null})",
                              R"({"command": "fence", "job": "light"})", R"({"job": "light"})", "top"})
    EXPECT_TRUE(is_closed_for(refused)) << refused;
}

TEST_F(Top, FreeRoomLeavesOutTheReserve) {
  start(4, {.capacity_pages = 4096});
  ASSERT_EQ(create("first", 1024).status, Status::ok);
  EXPECT_EQ(status()["free_bytes"], (3 * 4096 / 2 - 1024) * kPageSize);
  expect_exactly_the_free_room_to_fit();
}

TEST_F(Top, FreeRoomGoesByTheSmallerZone) {
  start(4, {.capacity_pages = 4096});
  for (const char* name : {"t0", "t1"}) add_server(name, {.capacity_pages = 4096, .zone = "other"});
  run_for(2s);
  EXPECT_EQ(status()["free_bytes"], 4096 * kPageSize);
  expect_exactly_the_free_room_to_fit();
}

TEST_F(Top, AnOvercommittedPoolHasNoLimit) {
  start(3, {.overcommit = true});
  EXPECT_EQ(status().at("free_bytes"), nullptr);
}

}  // namespace
}  // namespace pagepool
