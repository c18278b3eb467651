// A directory judges each thread of an agent by the place in history that it gives when it enrols.
#include <gtest/gtest.h>

#include "tests/agent/agent_stage.h"

namespace pagepool {
namespace {

class SharedHistory : public testing::Test, protected AgentStage {
 protected:
  Position given_at_next_enrolment() { return next_enrolment().seen.position; }

  Enrol next_enrolment() {
    const LinkId old = directory();
    network.close(old);
    agent.on_close(old, CloseReason::kBroken, now);
    now += settings.link_timeout;
    agent.on_turn(now);
    return network.take<Enrol>(directory()).at(0).message;
  }
};

TEST_F(SharedHistory, AnAgentReportsAnEvictionOnlyOnceTheNextAgentWouldKnowOfIt) {
  const auto reported = [&] {
    now += 1s;
    agent.on_turn(now);
    const uint64_t followed = network.take<Presence>(directory()).at(0).message.followed;
    tell(directory(), Presence{});
    return followed;
  };
  tell(directory(), Members{.members = {{.id = kA, .evicted = true}}, .position = {1, 9}});
  EXPECT_EQ(reported(), 0);
  agent.on_saved(agent.state().value_or(agent::SavedState{}).members.position.index);
  EXPECT_EQ(reported(), 9);
}

TEST_F(SharedHistory, AThreadGivesTheLatestPlaceThatAnyHasSeen) {
  agent.keep_up_with({.position = {1, 9}});
  agent.keep_up_with({.position = {1, 5}});
  EXPECT_EQ(agent.stats().seen.position.index, 9);
  EXPECT_EQ(given_at_next_enrolment().index, 9);
}

TEST_F(SharedHistory, APlaceUnderAnotherLeaderIsNotTaken) {
  agent.keep_up_with({.position = {2, 9}});
  const Position given = given_at_next_enrolment();
  EXPECT_EQ(given.term, 1);
  EXPECT_EQ(given.index, 1);
}

TEST_F(SharedHistory, APlaceUnderAnotherLeaderIsGivenBesideItsOwn) {
  agent.keep_up_with({.position = {2, 9}});
  agent.keep_up_with({.position = {3, 5}});
  const Position given = next_enrolment().seen_by_others.position;
  EXPECT_EQ(given.term, 2);
  EXPECT_EQ(given.index, 9);
}

}  // namespace
}  // namespace pagepool
