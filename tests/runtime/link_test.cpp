#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <deque>
#include <random>
#include <thread>

#include "pagepool/pagepool.hpp"
#include "runtime/descriptors.h"
#include "runtime/units.h"
#include "tests/runtime/raw_peer.h"

namespace pagepool {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t kMebibyte = size_t{1} << 20U;

struct Links : LoopFixture {
  void expect_heard(const std::vector<size_t>& sizes) {
    ASSERT_TRUE(run_until([&] { return server.heard.size() >= sizes.size(); }));
    ASSERT_EQ(server.heard.size(), sizes.size());
    for (size_t i = 0; i < sizes.size(); ++i) {
      ASSERT_EQ(server.heard[i].number, i);
      ASSERT_TRUE(server.heard[i].payload == pattern(sizes[i], i)) << i;
    }
  }

  Listener client{loop, config, Role::kServer};
};

TEST_F(Links, FramesOfEverySizeArriveWholeAndInOrder) {
  std::vector<size_t> sizes{0, 1, 20 * kMebibyte, 0};
  for (size_t size = 1; size < 300'000; size += size / 16 + 1) sizes.insert(sizes.end(), {size, 4096});
  const LinkId link = client.endpoint.dial(address);
  for (size_t i = 0; i < sizes.size(); ++i) client.endpoint.send(link, Numbered{i}, pattern(sizes[i], i));
  EXPECT_GT(client.endpoint.backlog(link), 20 * kMebibyte);
  expect_heard(sizes);
  EXPECT_EQ(client.endpoint.backlog(link), 0);
}

TEST_F(Links, ThoseOfServersHaveHigherDescriptorsThanThoseOfLaterClients) {
  const auto both_ends = [&](Listener& dialler) {
    const std::vector<int> before = extra_descriptors();
    const size_t heard = server.heard.size();
    dialler.endpoint.send(dialler.endpoint.dial(address), Numbered{});
    EXPECT_TRUE(run_until([&] { return server.heard.size() > heard; }));
    std::vector<int> ends = extra_descriptors();
    std::erase_if(ends, [&](int number) { return std::ranges::count(before, number) > 0; });
    return ends;
  };
  Listener later(loop, config, Role::kClient);
  const std::vector<int> of_server = both_ends(client);
  const std::vector<int> of_client = both_ends(later);
  ASSERT_EQ(of_server.size(), 2);
  ASSERT_EQ(of_client.size(), 2);
  EXPECT_GT(std::ranges::min(of_server), std::ranges::max(of_client));
}

TEST_F(Links, TheSystemPacesNeitherEndOfALinkForCopies) {
  server.react = [&](LinkId link) { server.endpoint.mark_bulk(link); };
  client.endpoint.send(client.endpoint.dial_paced(address), Numbered{0});
  expect_heard({0});
  size_t unpaced = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::array<char, 32> name{};
    socklen_t size = name.size() - 1;
    getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    unpaced += std::string_view(name.data()) == "reno" ? 1 : 0;
  }
  EXPECT_GE(unpaced, 2U);
}

TEST_F(Links, AStreamMayBeCutAnywhere) {
  RawPeer peer(*this);
  peer.prove(Role::kClient);
  std::vector<size_t> sizes;
  for (size_t piece = 1; piece < 100; ++piece) {
    std::vector<std::byte> stream;
    for (const size_t size : {30, 0, 50}) {
      std::ranges::copy(peer.frame(sizes.size(), size), std::back_inserter(stream));
      sizes.push_back(size);
    }
    for (size_t at = 0; at < stream.size(); at += piece) {
      peer.send(Bytes(stream).subspan(at, std::min(piece, stream.size() - at)));
      step();
    }
  }
  expect_heard(sizes);
}

TEST_F(Links, AMalformedOrOversizedFrameEndsOnlyItsOwnLink) {
  RawPeer garbled(*this);
  RawPeer oversized(*this);
  RawPeer good(*this);
  for (RawPeer* peer : {&garbled, &oversized, &good}) peer->prove(Role::kClient);
  std::vector<std::byte> bytes = garbled.frame(7, 0);
  bytes.back() ^= std::byte{1};
  garbled.send(bytes);
  oversized.send(Bytes(oversized.frame(8, 2 * kMebibyte)).first(100));
  EXPECT_TRUE(garbled.is_dropped());
  EXPECT_TRUE(oversized.is_dropped());
  EXPECT_THAT(server.closed, ElementsAre(CloseReason::kBroken, CloseReason::kBroken));
  good.send(good.frame(0, 4096));
  expect_heard({4096});
}

TEST_F(Links, FramesThatCameWithAMalformedOneAreHeardUpToIt) {
  RawPeer peer(*this);
  peer.prove(Role::kClient);
  std::vector<std::byte> stream;
  for (size_t i = 0; i < 50; ++i) {
    std::ranges::copy(peer.frame(i, 0), std::back_inserter(stream));
    if (i == 40) stream.back() ^= std::byte{1};
  }
  peer.send(stream);
  EXPECT_TRUE(peer.is_dropped());
  expect_heard(std::vector<size_t>(40, 0));
}

TEST_F(Links, AnAnswerDoesNotWaitForTheOtherLinksOfItsTurn) {
  RawPeer first(*this);
  RawPeer second(*this);
  for (RawPeer* peer : {&first, &second}) peer->prove(Role::kClient);
  server.react = [&](LinkId link) {
    for (const LinkId each : server.accepted) EXPECT_EQ(server.endpoint.backlog(each), 0);
    server.endpoint.send(link, Numbered{});
  };
  for (RawPeer* peer : {&first, &second}) peer->send(peer->frame(0, 0));
  EXPECT_TRUE(run_until([&] { return server.heard.size() == 2; }));
}

TEST_F(Links, LinksThatAreReadTogetherKeepTheirOwnBytesAndOrder) {
  constexpr uint64_t kPeers = 20;
  constexpr uint64_t kFramesEach = 150;
  const auto size_of = [](uint64_t number) { return number % 7 == 0 ? number * 37 % 9000 : number % 50; };
  std::deque<RawPeer> peers;
  std::vector<std::vector<std::byte>> streams(kPeers);
  while (peers.size() < kPeers) peers.emplace_back(*this).prove(Role::kClient);
  for (uint64_t number = 0; number < kPeers * kFramesEach; ++number)
    std::ranges::copy(peers[0].frame(number, size_of(number)), std::back_inserter(streams[number % kPeers]));
  std::vector<LinkId> senders;
  server.react = [&](LinkId link) { senders.push_back(link); };

  std::mt19937_64 random(1);
  std::vector<Bytes> unsent(streams.begin(), streams.end());
  while (!std::ranges::all_of(unsent, &Bytes::empty)) {
    for (size_t peer = 0; peer < kPeers; ++peer) {
      const size_t piece = std::min<size_t>(unsent[peer].size(), random() % (uint64_t{2} << random() % 14));
      peers[peer].send(unsent[peer].first(piece));
      unsent[peer] = unsent[peer].subspan(piece);
    }
    step();
  }
  ASSERT_TRUE(run_until([&] { return server.heard.size() == kPeers * kFramesEach; }));
  std::vector<uint64_t> counts(kPeers);
  for (size_t i = 0; i < senders.size(); ++i) {
    const auto& [number, payload] = server.heard[i];
    ASSERT_EQ(senders[i], server.accepted[number % kPeers]);
    ASSERT_EQ(number / kPeers, counts[number % kPeers]++);
    ASSERT_TRUE(payload == pattern(size_of(number), number)) << number;
  }
}

TEST_F(Links, ALinkThatIsClosedAfterItWasReadIsNotHeard) {
  RawPeer first(*this);
  RawPeer second(*this);
  for (RawPeer* peer : {&first, &second}) peer->prove(Role::kClient);
  server.react = [&](LinkId link) {
    server.endpoint.close(server.accepted[link == server.accepted[0] ? 1 : 0]);
    // It takes the closed link's slot.
    std::ignore = server.endpoint.dial(address);
  };
  for (RawPeer* peer : {&first, &second}) peer->send(peer->frame(0, 0));
  ASSERT_TRUE(run_until([&] { return !server.heard.empty(); }));
  run_until_quiet();
  EXPECT_EQ(server.heard.size(), 1);
  EXPECT_THAT(server.closed, IsEmpty());
}

TEST_F(Links, ARefusedDialIsReportedLaterAndWhatWasSentIsDiscarded) {
  const Descriptor not_listening = bind_to({kLoopback, 0});
  const LinkId link = client.endpoint.dial({kLoopback, local_port(not_listening)});
  client.endpoint.send(link, Numbered{});
  EXPECT_THAT(client.closed, IsEmpty());
  ASSERT_TRUE(run_until([&] { return !client.closed.empty(); }));
  EXPECT_THAT(client.closed, ElementsAre(CloseReason::kBroken));
  client.endpoint.send(link, Numbered{}, pattern(4096, 0));
  EXPECT_EQ(client.endpoint.backlog(link), 0);
}

TEST_F(Links, ANameIsResolved) {
  client.endpoint.send(client.endpoint.dial({"localhost", address.port}), Numbered{0});
  expect_heard({0});
}

TEST_F(Links, APortInUseIsNamed) {
  EXPECT_THAT([&] { client.endpoint.listen(address); },
              testing::ThrowsMessage<Error>(AllOf(HasSubstr(format_address(address)), HasSubstr("in use"))));
}

TEST_F(Links, LastWordsArriveAndNoEventFollowsAClose) {
  // The new link takes the closed one's slot, and must not get its frames.
  server.react = [&](LinkId link) {
    server.endpoint.send(link, Numbered{42});
    server.endpoint.close(link);
    EXPECT_NE(server.endpoint.dial(address), link);
  };
  const LinkId link = client.endpoint.dial(address);
  client.endpoint.send(link, Numbered{0}, pattern(200'000, 0));
  client.endpoint.send(link, Numbered{1});
  ASSERT_TRUE(run_until([&] {
    client.endpoint.send(link, Numbered{2});
    return !client.closed.empty();
  }));
  ASSERT_EQ(client.heard.size(), 1);
  EXPECT_EQ(client.heard[0].number, 42);
  expect_heard({200'000});
  EXPECT_THAT(server.closed, IsEmpty());
}

TEST_F(Links, APeerThatAsksWithoutListeningIsPausedAndThenServed) {
  const std::vector<std::byte> answer(64 * 1024);
  server.react = [&](LinkId link) { server.endpoint.send(link, Numbered{}, answer); };
  RawPeer peer(*this);
  peer.prove(Role::kClient);
  constexpr size_t kRequests = 600;
  for (size_t i = 0; i < kRequests; ++i) {
    peer.send(peer.frame(i, 0));
    step(0s);
  }
  run_until_quiet();
  EXPECT_LT(server.heard.size(), kRequests);
  EXPECT_LT(server.endpoint.backlog(server.accepted[0]), 2 * kMebibyte);
  ASSERT_TRUE(run_until([&] { return peer.poll() || server.heard.size() == kRequests; }));
  expect_heard(std::vector<size_t>(kRequests, 0));
}

TEST_F(Links, APeerThatNeverReadsIsDropped) {
  RawPeer peer(*this);
  peer.prove(Role::kClient);
  const std::vector<std::byte> news(kMebibyte);
  for (int i = 0; i < 200; ++i) {
    server.endpoint.send(server.accepted[0], Numbered{}, news);
    loop.settle();
  }
  EXPECT_THAT(server.closed, ElementsAre(CloseReason::kBroken));
  EXPECT_EQ(server.noted("link_overflowed"), 1);
}

TEST_F(Links, ClientsLeaveTheLastDescriptorsToServersAndOperators) {
  const Descriptor hold_lower_numbers = open_file("/", O_PATH);
  std::vector<Descriptor> crowd;
  while (crowd.empty() || crowd.back().get() < 256) crowd.emplace_back(dup(hold_lower_numbers.get()));
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit tight{320, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &tight);
  const auto is_taken = [&](Role role) {
    Listener peer(loop, config, role);
    const size_t before = server.accepted.size();
    std::ignore = peer.endpoint.dial(address);
    EXPECT_TRUE(run_until([&] { return server.accepted.size() > before || !peer.closed.empty(); }));
    return server.accepted.size() > before;
  };
  EXPECT_FALSE(is_taken(Role::kClient));
  EXPECT_TRUE(is_taken(Role::kServer));
  EXPECT_TRUE(is_taken(Role::kOperator));
  crowd.clear();
  EXPECT_TRUE(is_taken(Role::kClient));
  setrlimit(RLIMIT_NOFILE, &usual);
}

TEST_F(Links, RunningOutOfDescriptorsNeitherSpinsNorLosesTheListener) {
  // UBSan needs a descriptor the first time that it checks a type.
  EXPECT_EQ(fmt::format("port {} of {}", 1, std::string("a")), "port 1 of a");
  client.endpoint.close(client.endpoint.dial(address));
  RawPeer(*this).prove(Role::kClient);
  run_until_quiet();
  RawPeer waiting(*this);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  std::ignore = client.endpoint.dial(address);
  size_t events = 0;
  for (const Instant end = clock_now() + 200ms; clock_now() < end;) events += step();
  setrlimit(RLIMIT_NOFILE, &usual);

  EXPECT_LT(events, 10);
  EXPECT_GT(server.noted("out_of_descriptors"), 0);
  EXPECT_THAT(client.closed, ElementsAre(CloseReason::kUnreachable));
  waiting.prove(Role::kClient);
}

}  // namespace
}  // namespace pagepool
