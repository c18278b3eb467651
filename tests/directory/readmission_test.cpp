#include "directory/serving/client_service.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

constexpr ClientId kFirst{1};
constexpr uint64_t kNonce = 7;

class Readmission : public Stage {
 protected:
  void SetUp() override {
    settings.host_retirement = 5s;
    start(3);
    enrol(ClientId{});
    time_out();
  }

  Enrolled enrol(ClientId client, uint64_t nonce = kNonce, const std::string& name = "task") {
    return ask<Enrolled>(leader().connect(Role::kClient, now), Enrol{name, nonce, client});
  }
  void time_out() {
    run_until([&] { return table().clients().empty(); });
  }
  void fence(const Json& client) {
    const Json id = admin({{"command", "fence"}, {"host", client}}).at("host");
    run_until([&] { return admin({{"command", "fence"}, {"host", id}})["done"] == true; });
  }
  Json listed(const char* list) { return admin({{"command", "hosts"}})[list]; }
};

TEST_F(Readmission, AClientComesBackAtAnotherLeaderAndIsListedByItsFirstId) {
  EXPECT_EQ(listed("timed_out"), Json::parse(R"([{"id": 1, "name": "task", "job": ""}])"));
  kill_leader();
  const Enrolled back = enrol(kFirst);
  EXPECT_FALSE(back.retired);
  EXPECT_GT(back.client, kFirst);
  EXPECT_EQ(back.first, kFirst);
  EXPECT_EQ(enrol(kFirst).client, back.client) << "the first answer may have been lost";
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
  const ClientId second = enrol(kFirst).client;
  time_out();
  const ClientId third = enrol(second).client;
  fence(1);
  for (const ClientId client : {kFirst, second, third}) EXPECT_TRUE(enrol(client).retired);
}

TEST_F(Readmission, AFenceByNameAlsoReachesNamesakesThatTimedOut) {
  const ClientId successor = enrol(ClientId{}, kNonce + 1).client;
  const Json found = admin({{"command", "fence"}, {"name", "task"}, {"dry_run", true}});
  EXPECT_EQ(found["host"], raw(successor));
  EXPECT_EQ(found["namesakes"], Json::array({1}));
  fence("task");
  EXPECT_TRUE(enrol(successor, kNonce + 1).retired);
  EXPECT_TRUE(enrol(kFirst).retired);
}

TEST_F(Readmission, AFenceHoldsForAClientThatNeverHeardItsId) {
  enrol({}, 11, "j/0");
  fence("j/0");
  EXPECT_TRUE(enrol({}, 11, "j/0").retired);
  EXPECT_FALSE(enrol({}, 12, "j/0").retired) << "its successor";
}

TEST_F(Readmission, ItHoldsAtALaterLeaderAndInASnapshot) {
  enrol({}, 11, "j/0");
  enrol({}, 12, "j/1");
  fence("j/0");
  kill_leader();
  fence("j/1");
  kill_leader();
  Table snapshot;
  table().describe([&](const Change& change) { snapshot.restore(change); });
  for (const uint64_t nonce : {11, 12}) {
    EXPECT_TRUE(enrol({}, nonce, "j/0").retired);
    EXPECT_TRUE(snapshot.fenced_nonces().contains(nonce));
  }
}

TEST_F(Readmission, ALateCopyOfTheFirstEnrolDoesNotUndoAFence) {
  const LinkId link = leader().connect(Role::kClient, now);
  const ClientId id = ask<Enrolled>(link, Enrol{"other", 11}).client;
  ask<Presence>(link, Presence{});
  fence("other");
  ASSERT_FALSE(enrol(ClientId{}, 11).retired) << "it had shown that it knew its id, so its nonce is not kept";
  EXPECT_TRUE(enrol(id, 11).retired);
  time_out();
  EXPECT_TRUE(enrol(id, 11).retired);

  fence(1);
  kill_leader();
  enrol(ClientId{});
  EXPECT_TRUE(enrol(kFirst).retired);
  time_out();
  EXPECT_TRUE(enrol(kFirst).retired);
}

TEST_F(Readmission, AJobIsFencedWhereverItsClientsAreButNotItsNextRun) {
  const ClientId asleep = enrol({}, 11, "j/0").client;
  const ClientId back = enrol({}, 12, "j/1").client;
  time_out();
  enrol({}, 13, "j/2");
  enrol({}, 14, "jj/0");
  const Json found = admin({{"command", "fence"}, {"job", "j"}, {"dry_run", true}});
  EXPECT_EQ(found["hosts"], 3);
  EXPECT_FALSE(enrol(back, 12, "j/1").retired);
  enrol({}, 15, "j/0");
  const Json fence{{"command", "fence"}, {"job", "j"}, {"newest", found["newest"]}};
  EXPECT_EQ(admin(fence)["done"], false) << "no shard has heard of it yet";
  run_until([&] { return admin(fence)["done"] == true; });
  EXPECT_TRUE(enrol(asleep, 11, "j/0").retired);
  EXPECT_TRUE(enrol(back, 12, "j/1").retired);
  ASSERT_EQ(listed("hosts").size(), 2);
  EXPECT_EQ(listed("hosts")[0]["name"], "jj/0");
  EXPECT_EQ(listed("hosts")[1]["name"], "j/0");
}

class Crowd : public Readmission {
 protected:
  /// Client `i` of them has the id `i` + 1, after the one that the fixture has made.
  void enrol_all(uint64_t count, bool again) {
    for (uint64_t other = 1; other <= count; ++other) {
      const LinkId link = leader().connect(Role::kClient, now);
      deliver(leader().directory, link, Enrol{"j/", kNonce + other, ClientId{again ? other + 1 : 0}}, now);
      leader().directory.on_close(link, CloseReason::kBroken, now);
    }
    ASSERT_EQ(table().clients().size(), count);
  }
};

TEST_F(Crowd, AllButTheFirstToTimeOutComeBackAndAreFencedTogether) {
  constexpr size_t kMost = directory::ClientService::kMostTimedOut;
  static_assert(kMost >= 128'000);
  enrol_all(kMost, false);
  time_out();
  EXPECT_EQ(table().timed_out().size(), kMost);
  EXPECT_TRUE(enrol(kFirst).retired);
  enrol_all(kMost, true);
  run_until([&] { return admin({{"command", "fence"}, {"job", "j"}})["done"] == true; });
  EXPECT_TRUE(table().clients().empty() && table().timed_out().empty());
}

TEST_F(Crowd, IsListedAndTimedOutAPartAtATime) {
  constexpr size_t kClients = 5000;
  constexpr size_t kMost = 1024;
  enrol_all(kClients, false);
  size_t listed = 0;
  for (Json call{{"command", "hosts"}, {"from", 0}}; !call["from"].is_null();) {
    Json page = admin(call);
    EXPECT_LE(page["hosts"].size(), kMost);
    for (const Json& client : page["hosts"]) EXPECT_EQ(client["id"], ++listed + 1);
    call["from"] = page["next"];
  }
  EXPECT_EQ(listed, kClients);
  run_until(
      [&] {
        EXPECT_LE(std::exchange(listed, table().clients().size()) - table().clients().size(), kMost);
        return listed == 0;
      },
      2 * settings.host_retirement);
}

TEST_F(Crowd, OneTooManyIsToldSo) {
  enrol_all(directory::ClientService::kMostClients, false);
  const auto refused = ask<Refused>(leader().connect(Role::kClient, now), Enrol{"late", 1});
  EXPECT_NE(refused.reason.find("limit of 262144 clients"), std::string::npos);
}

}  // namespace
}  // namespace pagepool
