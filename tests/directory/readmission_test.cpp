#include "directory/serving/host_desk.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

constexpr HostId kFirst{1};
constexpr uint64_t kNonce = 7;

class Readmission : public Stage {
 protected:
  void SetUp() override {
    settings.host_retirement = 5s;
    start(3);
    enrol(HostId{});
    time_out();
  }

  Enrolled enrol(HostId host, uint64_t nonce = kNonce, const std::string& name = "task") {
    return ask<Enrolled>(leader().connect(Role::kHost, now), Enrol{name, nonce, host});
  }
  void time_out() {
    run_until([&] { return table().hosts().empty(); });
  }
  void fence(const Json& host) {
    const Json id = admin({{"command", "fence"}, {"host", host}}).at("host");
    run_until([&] { return admin({{"command", "fence"}, {"host", id}})["done"] == true; });
  }
  Json listed(const char* list) { return admin({{"command", "hosts"}})[list]; }
};

TEST_F(Readmission, AClientComesBackAtAnotherLeaderAndIsListedByItsFirstId) {
  EXPECT_EQ(listed("timed_out"), Json::parse(R"([{"id": 1, "name": "task"}])"));
  kill_leader();
  const Enrolled back = enrol(kFirst);
  EXPECT_FALSE(back.retired);
  EXPECT_GT(back.host, kFirst);
  EXPECT_EQ(back.first, kFirst);
  EXPECT_EQ(enrol(kFirst).host, back.host) << "the first answer may have been lost";
  EXPECT_EQ(listed("hosts").at(0)["id"], 1);
  EXPECT_TRUE(listed("timed_out").empty());
}

TEST_F(Readmission, AnotherClientCannotTakeItsPlace) { EXPECT_TRUE(enrol(kFirst, kNonce + 1).retired); }

TEST_F(Readmission, AFenceAfterTheTimeoutIsFinal) {
  fence(1);
  kill_leader();
  EXPECT_TRUE(enrol(kFirst).retired);
}

TEST_F(Readmission, AFenceOfTheFirstIdReachesEveryLaterOne) {
  const HostId second = enrol(kFirst).host;
  time_out();
  const HostId third = enrol(second).host;
  fence(1);
  for (const HostId host : {kFirst, second, third}) EXPECT_TRUE(enrol(host).retired);
}

TEST_F(Readmission, AFenceByNameAlsoReachesNamesakesThatTimedOut) {
  const HostId successor = enrol(HostId{}, kNonce + 1).host;
  const Json found = admin({{"command", "fence"}, {"name", "task"}, {"dry_run", true}});
  EXPECT_EQ(found["host"], raw(successor));
  EXPECT_EQ(found["namesakes"], Json::array({1}));
  fence("task");
  EXPECT_TRUE(enrol(successor, kNonce + 1).retired);
  EXPECT_TRUE(enrol(kFirst).retired);
}

TEST_F(Readmission, ALateCopyOfTheFirstEnrolDoesNotUndoAFence) {
  fence(1);
  enrol(HostId{});
  EXPECT_TRUE(enrol(kFirst).retired);
  time_out();
  EXPECT_TRUE(enrol(kFirst).retired);
}

TEST_F(Readmission, OnlyTheLatestToTimeOutAreRemembered) {
  for (uint64_t other = 1; other <= directory::HostDesk::kMostTimedOut; ++other) {
    const LinkId link = leader().connect(Role::kHost, now);
    deliver(leader().directory, link, Enrol{"other", kNonce + other}, now);
  }
  ASSERT_EQ(table().hosts().size(), directory::HostDesk::kMostTimedOut);
  time_out();
  EXPECT_EQ(table().timed_out().size(), directory::HostDesk::kMostTimedOut);
  EXPECT_TRUE(enrol(kFirst).retired);
  EXPECT_FALSE(enrol(HostId{2}, kNonce + 1, "other").retired);
}

}  // namespace
}  // namespace pagepool
