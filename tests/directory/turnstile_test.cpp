// A job's processes join and leave all at once, in a pool of 512 shards.
#include "protocol/agent_messages.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

class JobAtOnce : public MixedStage {
 protected:
  static constexpr uint64_t kGuests = 3000;

  void start_job() {
    start_at(kLevels.newest, 8, {.shards = 64});
    agent_ = leader().connect(Role::kClient, now);
    std::ignore = ask<Enrolled>(agent_, Enrol{"agent", kGuests + 1});
    for (uint64_t guest = 1; guest <= kGuests; ++guest) carry(guest, Enrol{"task", guest});
  }

  template <typename Message>
  void carry(uint64_t channel, const Message& message) {
    deliver(leader().directory, agent_, Carried{channel, kLevels}, now,
            framed(leader().network.pool(), message));
  }
  size_t others() { return table().clients().size() - 1; }

  LinkId agent_{};
};

TEST_F(JobAtOnce, WithTicketsGoesFasterButNeverAllInOneTurn) {
  start_job();
  EXPECT_LT(others(), kGuests / 3);
  run_until([&] { return others() == kGuests; }, 60ms);
  run_for(100ms);
  for (uint64_t guest = 1; guest <= kGuests; ++guest) carry(guest, Leave{});
  EXPECT_GT(others(), kGuests * 2 / 3);
  run_until([&] { return others() == 0; }, 60ms);
}

TEST_F(JobAtOnce, HoldsUpNoDirectClientAndEnrolsNoGuestThatHasGone) {
  start_job();
  const size_t before = others();
  deliver(leader().directory, leader().connect(Role::kClient, now), Enrol{"direct", kGuests + 2}, now);
  EXPECT_EQ(others(), before + 1);
  leader().directory.on_close(agent_, CloseReason::kBroken, now);
  run_for(4 * kStep);
  EXPECT_EQ(others(), before + 1);
}

TEST_F(JobAtOnce, ReturnsToANewLeaderAgentByAgentAndBehindItsShards) {
  constexpr uint64_t kAgents = 60;
  start_at(kLevels.newest, 8, {.shards = 64});
  std::vector<Enrol> agents;
  for (uint64_t nonce = 1; nonce <= kAgents; ++nonce) {
    agent_ = leader().connect(Role::kClient, now);
    agents.push_back({"agent", nonce, ask<Enrolled>(agent_, Enrol{"agent", nonce}).client});
    for (uint64_t guest = 1; guest <= 100; ++guest) carry(guest, Enrol{"task", nonce * 1000 + guest});
  }
  const ClientId direct = ask<Enrolled>(leader().connect(Role::kClient, now), Enrol{"direct", 999}).client;
  run_until([&] { return others() == kAgents * 101; });
  create("r", 1U << 20U);
  for (FakeShard& one : shards) one.reaches_directory = false;
  kill_leader();
  step();
  for (FakeShard& one : shards) one.reaches_directory = true;
  step();
  std::vector<LinkId> links;
  agents.push_back({"direct", 999, direct});
  for (const Enrol& enrol : agents)
    deliver(leader().directory, links.emplace_back(leader().connect(Role::kClient, now)), enrol, now);
  const auto is_welcomed = [&](LinkId link) { return !leader().network.take<Enrolled>(link).empty(); };
  const LinkId last = links.back();
  links.pop_back();
  run_until([&] { return is_welcomed(last); }, 4 * kStep);

  const auto awaits_view = [](const FakeShard& one) { return one.next_report == kNever; };
  ASSERT_TRUE(std::ranges::any_of(shards, awaits_view));
  run_until([&] { return std::ranges::none_of(shards, awaits_view); });
  std::erase_if(links, is_welcomed);
  EXPECT_GT(links.size(), kAgents * 2 / 3);
  run_until([&] { return std::erase_if(links, is_welcomed) > 0 && links.empty(); }, 70ms);
}

using ClientsAtOnce = Stage;

TEST_F(ClientsAtOnce, GetTheMembersOverSeveralTurnsAndThenTheirChanges) {
  constexpr size_t kClients = 1500;
  start(8, {.shards = 32});
  std::vector<LinkId> links;
  for (uint64_t nonce = 1; nonce <= kClients; ++nonce)
    deliver(leader().directory, links.emplace_back(leader().connect(Role::kClient, now)), Enrol{"", nonce},
            now);
  const auto expect_members = [&](size_t members, size_t most_in_turn) {
    size_t told = 0;
    run_until([&] {
      const size_t before = told;
      for (const LinkId link : links) {
        for (const auto& [news, payload] : leader().network.take<Members>(link))
          told += static_cast<size_t>(news.members.size() == members);
      }
      EXPECT_LE(told - before, most_in_turn);
      return told == kClients;
    });
  };
  expect_members(256, 512);
  add_server("new");
  expect_members(1, kClients);
}

using ServersAtOnce = Stage;

TEST_F(ServersAtOnce, AreAdmittedInAFewBatches) {
  start(8, {.shards = 64});
  std::set<size_t> sizes;
  for (int count = 0; count < 40; ++count) {
    add_server("new" + std::to_string(count));
    step();
    sizes.insert(table().shards().size());
  }
  EXPECT_LE(sizes.size(), 8);
  run_until([&] { return table().shards().size() == 512 + 40; }, 50ms);
}

}  // namespace
}  // namespace pagepool
