// Whom an agent takes as a guest, and for how long it goes on.
#include "tests/agent/agent_story.h"

namespace pagepool {
namespace {

using TakingGuests = AgentStory;

TEST_F(TakingGuests, AGuestOfAnEarlierPoolGetsNoWelcome) {
  const LinkId guest = accept();
  tell(guest, ClientHello{.client = ClientId{7}, .shard = kAgentShard, .life = LifeId{99}, .nonce = 70});
  EXPECT_FALSE(network.is_open(guest));
}

TEST_F(TakingGuests, AGuestGetsOnlyALeaderThatItsOwnFileNames) {
  const auto is_carried = [&](const Enrol& enrol) {
    const LinkId guest = accept();
    tell(guest, enrol);
    const bool was_carried = !network.take<Carried>(directory()).empty();
    EXPECT_EQ(network.is_open(guest), was_carried);
    return was_carried;
  };
  const Address other{"directory", 2};
  EXPECT_TRUE(is_carried({.nonce = 1, .directories = {other, {"directory", 1}}}));
  EXPECT_FALSE(is_carried({.nonce = 2, .directories = {other}}));
  EXPECT_FALSE(is_carried({.client = ClientId{7}, .seen = {.life = LifeId{99}}, .directories = {other}}));
  EXPECT_TRUE(is_carried({.client = ClientId{7}, .directories = {other}}))
      << "it has joined this pool before";
}

TEST_F(TakingGuests, AGuestThatWaitedIsRefusedIfTheLeaderIsNotOneOfItsOwn) {
  FakeNetwork links;
  Agent fresh(links, settings, {{{"first", 1}, {"second", 1}}, "agent", 1}, {"@agent"}, handshakes);
  fresh.on_turn(now);
  const auto enrol = [&](const char* directory) {
    const LinkId guest = links.accept();
    fresh.on_accept(guest, Role::kClient, now);
    deliver(fresh, guest, Enrol{.directories = {{directory, 1}}}, now);
    return guest;
  };
  EXPECT_FALSE(links.is_open(enrol("third")));
  const LinkId of_first = enrol("first");
  const LinkId of_second = enrol("second");
  EXPECT_TRUE(links.is_open(of_second));
  const LinkId leader = links.link_to({"first", 1});
  deliver(fresh, leader, Enrolled{ClientId{1}}, now);
  deliver(fresh, leader, Members{.complete = true}, now);
  fresh.on_turn(now);
  EXPECT_EQ(links.take<Carried>(leader).size(), 1);
  EXPECT_TRUE(links.is_open(of_first));
  EXPECT_FALSE(links.is_open(of_second));
}

TEST_F(TakingGuests, GuestsLeaveTheAgentDescriptorsForItsOwnLinks) {
  agent.limit_descriptors(256);
  size_t taken = 0;
  for (; taken < 256; ++taken) {
    const LinkId guest = accept();
    tell(guest, Enrol{"guest", taken + 1});
    if (!network.is_open(guest)) break;
  }
  EXPECT_EQ(taken, 38) << "each takes four, of the 192 that strangers leave";
}

TEST_F(TakingGuests, AGuestKeepsItsPlaceThoughTheLimitHasFallen) {
  std::ignore = join(7);
  agent.limit_descriptors(56);
  ASSERT_EQ(agent.stats().most_guests, 1);
  const auto is_taken = [&](ClientId client) {
    const LinkId guest = accept();
    tell(guest, Enrol{.client = client});
    return network.is_open(guest);
  };
  EXPECT_FALSE(is_taken(ClientId{}));
  EXPECT_TRUE(is_taken(ClientId{7}));
  EXPECT_TRUE(is_taken(ClientId{8}));
}

TEST_F(TakingGuests, ADeadGuestIsRetiredThoughAChildKeepsItsLinkOpen) {
  agent.watch_processes([](uint32_t process) { return process == 100; });
  const auto enrol = [&](uint32_t process) {
    handshakes.caller_process = process;
    const LinkId guest = accept();
    tell(guest, Enrol{"guest", process});
    return guest;
  };
  const LinkId dead = enrol(100);
  const LinkId stopped = enrol(101);
  pass(settings.host_lease);
  EXPECT_FALSE(network.is_open(dead));
  EXPECT_EQ(network.noted("dead_guest_retired"), 0);
  pass(2 * settings.host_lease);
  EXPECT_EQ(network.noted("dead_guest_retired"), 1);
  EXPECT_TRUE(network.is_open(stopped));
}

TEST_F(TakingGuests, ADisownedAgentServesItsGuestsWhileServersDoAndTakesNoMore) {
  const LinkId guest = join(7);
  tell(directory(), Disowned{"etcd was restored"});
  const Agent::Stats idle_thread{.end = agent.end(), .is_disowned = true};
  EXPECT_EQ(Agent::end_of_all(std::array{idle_thread, agent.stats()}), std::nullopt);
  tell(guest, read(1));
  EXPECT_EQ(network.take<Access>(link(kA)).size(), 1);
  const LinkId newcomer = accept();
  tell(newcomer, Enrol{"newcomer", 8});
  EXPECT_FALSE(network.is_open(newcomer));

  network.close(guest);
  agent.on_close(guest, CloseReason::kBroken, now);
  pass(settings.host_lease + 100ms);
  EXPECT_NE(Agent::end_of_all(std::array{idle_thread, agent.stats()}), std::nullopt);
}

TEST_F(TakingGuests, ADisownedAgentThatHadNoGuestEndsAtOnce) {
  tell(directory(), Disowned{"etcd was restored"});
  EXPECT_NE(Agent::end_of_all(std::array{agent.stats()}), std::nullopt);
}

TEST_F(TakingGuests, ADisownedAgentWaitsForAGuestWhoseLinkHasBroken) {
  const LinkId guest = join(7);
  tell(directory(), Disowned{"etcd was wiped"});
  network.close(guest);
  agent.on_close(guest, CloseReason::kBroken, now);
  EXPECT_EQ(Agent::end_of_all(std::array{agent.stats()}), std::nullopt);
  pass(settings.host_lease - 100ms);
  EXPECT_EQ(Agent::end_of_all(std::array{agent.stats()}), std::nullopt);
  tell(join(7), read(1));
  EXPECT_EQ(network.take<Access>(link(kA)).size(), 1);
}

TEST_F(TakingGuests, AGuestsAccessHasItsTicket) {
  const LinkId guest = accept();
  tell(guest, ClientHello{.client = ClientId{7}, .shard = kAgentShard, .nonce = 70, .ticket = 71});
  ASSERT_TRUE(renew(guest, {.anew = true}));
  tell(guest, read(1));
  EXPECT_EQ(network.take_one<Access>(link(kA)).guest_nonce, 71);
}

TEST_F(TakingGuests, TheNextAgentShowsShardsItsTicketBeforeAnyDirectoryAnswers) {
  tell(directory(), Enrolled{.client = ClientId{1}, .ticket = 11});
  const agent::SavedState saved = agent.state().value_or(agent::SavedState{});
  FakeNetwork links;
  Agent next(links, settings,
             {.directories = {{"directory", 1}}, .name = "agent", .nonce = saved.nonce, .starts = 1},
             {"@agent"}, handshakes);
  next.resume(saved, now);
  next.on_turn(now);
  EXPECT_EQ(links.take_one<ClientHello>(links.link_to(address_of(kA))).ticket, 11);
}

TEST_F(TakingGuests, TheAgentAfterADisownedOneWaitsForItsGuests) {
  join(7);
  tell(directory(), Disowned{"etcd was wiped"});
  const agent::SavedState saved = agent.state().value_or(agent::SavedState{});
  ASSERT_NE(saved.enrolled.client, ClientId{});

  FakeNetwork links;
  Agent next(links, settings,
             {.directories = {{"directory", 1}}, .name = "agent", .nonce = saved.nonce, .starts = 1},
             {"@agent"}, handshakes);
  next.resume(saved, now);
  next.on_turn(now);
  deliver(next, links.link_to({"directory", 1}), Disowned{"etcd was wiped"}, now);
  next.on_turn(now);
  ASSERT_TRUE(next.stats().is_disowned);
  EXPECT_EQ(Agent::end_of_all(std::array{next.stats()}), std::nullopt);
  next.on_turn(now + settings.host_lease);
  EXPECT_NE(Agent::end_of_all(std::array{next.stats()}), std::nullopt);
}

/// A guest's process is busy, so its lease has lapsed and it has no link.
class AbsentGuests : public AgentStory {
 protected:
  AbsentGuests() {
    agent.watch_processes([this](uint32_t /*process*/) { return has_ended; });
    handshakes.caller_process = 100;
    const LinkId guest = join(7);
    network.close(guest);
    agent.on_close(guest, CloseReason::kBroken, now);
  }

  void disown() { tell(directory(), Disowned{"etcd was wiped"}); }
  static bool goes_on(const Agent& one) { return !Agent::end_of_all(std::array{one.stats()}); }

  bool has_ended = false;
};

TEST_F(AbsentGuests, ADisownedAgentWaitsWhileTheProcessLives) {
  disown();
  pass(20 * settings.host_lease);
  ASSERT_TRUE(goes_on(agent));
  has_ended = true;
  pass(settings.host_lease + 100ms);
  EXPECT_FALSE(goes_on(agent));
}

TEST_F(AbsentGuests, ItDoesNotWaitForAClientThatHasLeft) {
  const LinkId channel = accept();
  tell(channel, Enrol{.nonce = 70});
  tell(channel, Leave{});
  disown();
  pass(settings.host_lease + 100ms);
  EXPECT_FALSE(goes_on(agent));
}

TEST_F(AbsentGuests, TheNextAgentWaitsTooUntilItsServersRefuseIt) {
  const agent::SavedState saved = agent.state().value_or(agent::SavedState{});
  FakeNetwork links;
  Agent next(links, settings, {.directories = {{"directory", 1}}, .nonce = saved.nonce, .starts = 1},
             {"@agent"}, handshakes);
  next.watch_processes([](uint32_t /*process*/) { return false; });
  next.resume(saved, now);
  next.on_turn(now);
  deliver(next, links.link_to({"directory", 1}), Disowned{"etcd was wiped"}, now);
  next.on_turn(now + 59s);
  ASSERT_TRUE(next.stats().is_disowned);
  EXPECT_TRUE(goes_on(next));
  const Instant stall_end = now + 10min;
  for (now += 1min; now < stall_end; now += 1s) next.on_turn(now);
  EXPECT_TRUE(goes_on(next));
  for (; now < stall_end + 10s; now += 100ms) {
    for (const auto& member : saved.members.members) {
      const LinkId link = links.link_to(member.address);
      if (link == kNoLink) continue;
      links.close(link);
      next.on_close(link, CloseReason::kBroken, now);
    }
    next.on_turn(now);
  }
  EXPECT_FALSE(goes_on(next));
}

TEST_F(AbsentGuests, ItsOwnStallIsNotTakenForTheServersAbsence) {
  disown();
  agent.on_turn(now + 1h);
  EXPECT_TRUE(goes_on(agent));
}

TEST_F(TakingGuests, ALaterAgentAsksWhoIsEvictedSinceItsGuestsBringLeases) {
  for (const uint32_t starts : {0U, 1U}) {
    FakeNetwork links;
    Agent next(links, settings, {.directories = {{"directory", 1}}, .name = "agent", .starts = starts},
               {"@agent"}, handshakes);
    next.on_turn(now);
    const LinkId leader = links.link_to({"directory", 1});
    deliver(next, leader, Enrolled{ClientId{1}}, now);
    deliver(next, leader, Members{true, {{kA, address_of(kA)}}}, now);
    next.on_turn(now);
    EXPECT_EQ(links.take_one<ClientHello>(links.link_to(address_of(kA))).has_lease, starts > 0);
  }
}

}  // namespace
}  // namespace pagepool
