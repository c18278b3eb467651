#include "tests/client_core/client_story.h"
#include "tests/client_core/one_call.h"

namespace pagepool {
namespace {

using testing::ElementsAre;

class Sealed : public Joined {
 protected:
  Sealed() {
    cache_memory = [this] { return CacheMemory{*memory, *memory}; };
  }

  void hear_of_seal() { tell(directory(), Members{.sealed_regions = {region.id}}); }

  void send_page(const Access& access, uint8_t value) {
    const Page page = page_of_bytes(value);
    tell(link(kA), Answer{.tag = access.tag, .version = value, .checksum = page_checksum(access.key, page)},
         page);
  }

  void permit() {
    EXPECT_THAT(network.take_one<AskPermit>(directory()).regions, ElementsAre(region.id));
    tell(directory(), Permit{settings.host_lease, {region.id}});
  }

  /// Reads page 1 of the sealed region, and gets a permit.
  void warm_up() {
    hear_of_seal();
    submit(read);
    send_page(access_at(kA), 7);
    permit();
  }

  /// As another thread would ask, with no turn of the client.
  [[nodiscard]] bool is_cached() {
    Page page{};
    Request again = Request::read(region, 1, page);
    return client.sealed_reads().serve(again, now) && again.version == 7 && page == page_of_bytes(7);
  }

  struct alignas(kPageSize) Memory : std::array<std::byte, PageCacheLayout::kLeastBytes> {};
  std::unique_ptr<Memory> memory = std::make_unique<Memory>();
  Request read = Request::read(region, 1, buffer);
};

TEST_F(Sealed, ASecondReadSendsNothingEvenAfterThePageHasMovedAndItsServerHasGone) {
  warm_up();
  tell(link(kA), Revoke{1, keys_of(region)});
  tell(link(kA), Mapping{keys_of(region), kOnB});
  tell(directory(), Members{.members = {{.id = kB, .evicted = true}}});
  buffer = {};
  submit(read);
  EXPECT_EQ(outcome(read), "ok");
  EXPECT_EQ(buffer, page_of_bytes(7));
  EXPECT_TRUE(quiet(kA) && quiet(kC));
}

TEST_F(Sealed, AReadThatWasSentBeforeTheSealIsNotKept) {
  submit(read);
  const Access early = access_at(kA);
  hear_of_seal();
  send_page(early, 6);
  Request other = Request::read(region, 2, buffer);
  submit(other);
  send_page(access_at(kA), 9);
  permit();
  submit(read);
  send_page(access_at(kA), 7);
  EXPECT_TRUE(is_cached());
}

TEST_F(Sealed, APermitCountsFromItsAskingLessTheDrift) {
  hear_of_seal();
  submit(read);
  send_page(access_at(kA), 7);
  EXPECT_FALSE(is_cached());
  const Instant end = now + settings.host_lease - settings.drift_over(settings.host_lease);
  pass(1s);
  permit();
  pass(end - now - 1ns);
  EXPECT_TRUE(is_cached());
  now = end;
  EXPECT_FALSE(is_cached());
  permit();
  EXPECT_TRUE(is_cached()) << "the pages outlast the permit";
}

TEST_F(Sealed, AReadSaysThatItHasACacheLeaseOnlyWhileThatRuns) {
  uint64_t page = 0;
  const auto next_miss_says_so = [&] {
    read = Request::read(region, page++, buffer);
    submit(read);
    const Access access = access_at(kA);
    send_page(access, 7);
    return access.has_cache_lease;
  };
  hear_of_seal();
  EXPECT_FALSE(next_miss_says_so());
  permit();
  EXPECT_TRUE(next_miss_says_so());
  pass(settings.host_lease);
  EXPECT_FALSE(next_miss_says_so());
}

TEST_F(Sealed, AClientPastItsLeaseIsRefusedThoughItsPermitRuns) {
  warm_up();
  const Instant lease_end = client.lease().end();
  for (; now + settings.host_lease / 4 < lease_end; permit()) {
    now += settings.host_lease / 4;
    tell(directory(), Presence{});
  }
  EXPECT_TRUE(is_cached());
  now = lease_end;
  EXPECT_FALSE(is_cached());
  submit(read);
  EXPECT_EQ(outcome(read), "lease_expired");
}

TEST_F(Sealed, ARecallStopsReadsBeforeItIsAcknowledgedAndADropEndsThem) {
  warm_up();
  deliver(client, directory(), Recall{region.id, 4}, now);
  EXPECT_FALSE(is_cached());
  EXPECT_EQ(network.take_one<Recall>(directory()).number, 4);
  pass(settings.host_lease / 5);
  EXPECT_EQ(network.take<AskPermit>(directory()).size(), 1);
  tell(directory(), Permit{.term = settings.host_lease, .dropped = {region.id}});
  submit(read);
  EXPECT_EQ(outcome(read), "no_region");
}

TEST_F(Sealed, AFencedClientStopsAndSaysSo) {
  warm_up();
  const LinkId last = directory();
  deliver(client, last, Enrolled{kSelf, true}, now);
  EXPECT_FALSE(is_cached());
  EXPECT_EQ(network.take<Leave>(last).size(), 1);
}

TEST_F(Sealed, ARefusalEndsTheDoubtOfEveryWriteThatWentAsOne) {
  OneCall batch;
  std::vector<Request> writes(3, Request::write(region, 1, buffer));
  for (Request& write : writes) client.submit(write, now, 0, &batch);
  turn();
  answer(kA, access_at(kA), Verdict::kDone, 1);
  std::ignore = access_at(kA);
  pass(100ms);
  ASSERT_TRUE(writes[1].resolvable() && writes[2].resolvable());

  submit(writes[2]);
  answer(kA, access_at(kA), Verdict::kSealed);
  submit(writes[1]);
  for (const Request& write : std::span(writes).subspan(1)) {
    EXPECT_EQ(outcome(write), "sealed");
    EXPECT_FALSE(write.in_doubt);
  }
}

}  // namespace
}  // namespace pagepool
