// What the agent keeps for each process of its machine, and what its threads share.
#include <gmock/gmock.h>

#include <set>

#include "agent/shared_cache.h"
#include "agent/shares.h"
#include "tests/support/fake_network.h"

namespace pagepool::agent {
namespace {

TEST(Shares, AProcessKeepsItsThreadAndANewOneTakesThePlaceOfOneThatHasEnded) {
  std::set<uint32_t> ended;
  Shares shares(3, [&](uint32_t process) { return ended.contains(process); });
  Instant now{1h};
  for (const uint32_t process : {0, 1, 2, 3, 4, 5}) EXPECT_EQ(shares.thread_of(process, now), process % 3);
  ended = {0, 2};
  now += 1s;
  EXPECT_EQ(shares.thread_of(6, now), 2);
  for (const uint32_t process : {5, 4, 3, 1, 0}) EXPECT_EQ(shares.thread_of(process, now), process % 3);
}

TEST(Departures, NoGuestIsRetiredWithinItsLeaseHoweverManyDie) {
  FakeNetwork network;
  const Settings settings{};
  Departures departures(network, settings);
  departures.watch_with([](uint32_t /*process*/) { return true; });
  const LinkId directory = network.accept();
  const Instant now{1h};
  for (uint32_t guest = 1; guest <= 5000; ++guest) departures.add(directory, guest, guest, now);
  std::ignore = departures.on_turn(directory, now + settings.host_lease);
  EXPECT_EQ(network.noted("dead_guest_retired"), 0);
  std::ignore = departures.on_turn(directory, now + 2 * settings.host_lease);
  EXPECT_EQ(network.noted("dead_guest_retired"), 4096);
}

TEST(Departures, AGuestKeepsALeaseThatWasGivenBeforeThePoolShortenedIt) {
  FakeNetwork network;
  Settings settings{.host_lease = 60s};
  Departures departures(network, settings);
  departures.watch_with([](uint32_t /*process*/) { return true; });
  const LinkId directory = network.accept();
  const Instant start{1h};
  const auto retired_at = [&](Duration time) {
    std::ignore = departures.on_turn(directory, start + time);
    return network.noted("dead_guest_retired");
  };
  EXPECT_EQ(retired_at(0s), 0);
  settings.host_lease = 1s;
  EXPECT_EQ(retired_at(10s), 0);
  departures.add(directory, 1, 1, start + 11s);
  EXPECT_EQ(retired_at(70s), 0);
  EXPECT_EQ(retired_at(80s), 1);
  departures.add(directory, 2, 2, start + 80s);
  EXPECT_EQ(retired_at(82s), 2);
}

TEST(SharedCache, ARegionsPagesStayUntilNoThreadKnowsItAsSealed) {
  struct alignas(kPageSize) Memory : std::array<std::byte, 2 * PageCacheLayout::kLeastBytes> {};
  const auto memory = std::make_unique<Memory>();
  SharedCache cache{PageCacheWriter(*memory)};
  std::array<MappingCache, 2> mappings;
  std::array users{SharedCache::User(cache, mappings[0]), SharedCache::User(cache, mappings[1])};
  Instant now{1h};
  const auto pages_later = [&] {
    for (int turn = 0; turn < 4; ++turn) {
      now += 1s;
      for (SharedCache::User& user : users) std::ignore = user.on_turn(now);
    }
    return cache.pages();
  };
  const auto seal = [&](size_t thread, uint32_t region) {
    mappings[thread].open({.regions = {{.id = region, .pages = 1}}});
    mappings[thread].seal(region);
  };

  seal(0, 1);
  users[0].put(page_key(1, 0), 0, {});
  seal(1, 2);
  users[1].put(page_key(2, 0), 0, {});
  EXPECT_EQ(pages_later(), 2);
  seal(1, 1);
  EXPECT_EQ(pages_later(), 2);
  mappings[0].forget(1);
  mappings[1].forget(2);
  EXPECT_EQ(pages_later(), 1);
  mappings[1].forget(1);
  EXPECT_EQ(pages_later(), 0);
}

}  // namespace
}  // namespace pagepool::agent
