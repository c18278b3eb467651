#include "tests/client_core/client_story.h"
#include "tests/client_core/one_call.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A batch of five writes to one page. The first has landed, and the others have been sent as one.
class Combining : public Joined {
 protected:
  void SetUp() override {
    Joined::SetUp();
    for (size_t index = 0; index < pages.size(); ++index) {
      pages[index] = page_of_bytes(static_cast<uint8_t>(index));
      writes.push_back(Request::write(region, 5, pages[index]));
    }
    run({0, 1, 2, 3, 4});
    answer(kA, access_at(kA), Verdict::kDone, 1);
    combined = access_at(kA);
  }

  void run(std::initializer_list<size_t> part) {
    batch.failed.clear();
    for (const size_t index : part) {
      std::erase(finished, &writes[index]);
      client.submit(writes[index], now, 0, &batch);
    }
    turn();
  }

  /// Expects the very write that was sent at first.
  Access sent_again() {
    const auto sent = network.take<Access>(link(kA));
    EXPECT_EQ(sent.size(), 1);
    const Access& access = sent.at(0).message;
    EXPECT_EQ(access.sequence, combined.sequence);
    EXPECT_EQ(access.operand, 3);
    EXPECT_EQ(access.checksum, combined.checksum);
    EXPECT_THAT(sent[0].payload, testing::Each(std::byte{4}));
    return access;
  }

  /// Zero for a write that is not `ok`.
  [[nodiscard]] std::vector<uint64_t> versions() const {
    std::vector<uint64_t> found;
    found.reserve(writes.size());
    for (const Request& write : writes) found.push_back(outcome(write) == "ok" ? write.version : 0);
    return found;
  }

  std::array<Page, 5> pages{};
  std::vector<Request> writes;
  OneCall batch;
  Access combined;
};

TEST_F(Combining, ABatchsQueuedWritesTakeOneRoundTrip) {
  EXPECT_EQ(combined.operand, 3);
  answer(kA, combined, Verdict::kDone, 5);
  EXPECT_THAT(versions(), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(Combining, TheirDoubtOutlastsAFailedRerunAndEndsWithOneAnswer) {
  pass(100ms);
  run({1, 2, 3, 4});
  sent_again();
  pass(1s);
  EXPECT_TRUE(quiet(kA));
  EXPECT_THAT(confirmation.open, ElementsAre(combined.sequence));
  for (const Request& write : std::span(writes).subspan(1)) EXPECT_TRUE(write.resolvable());

  run({1, 2, 3, 4});
  answer(kA, sent_again(), Verdict::kDone, 15);
  EXPECT_THAT(versions(), ElementsAre(1, 12, 13, 14, 15));
  pass(1s);
  EXPECT_TRUE(quiet(kA));
  EXPECT_THAT(confirmation.open, IsEmpty());
}

TEST_F(Combining, APartSettlesThemAllAndTheRestAreToldEvenAfterALaterWrite) {
  pass(100ms);
  pages[4].fill(std::byte{9});
  run({2});
  answer(kA, sent_again(), Verdict::kDone, 5);
  EXPECT_THAT(versions(), ElementsAre(1, 0, 3, 0, 0));

  run({4});
  const Access changed = access_at(kA);
  EXPECT_GT(changed.sequence, combined.sequence);
  EXPECT_EQ(changed.operand, 0);
  answer(kA, changed, Verdict::kDone, 6);
  run({3, 1});
  EXPECT_THAT(versions(), ElementsAre(1, 2, 3, 4, 6));
  EXPECT_TRUE(quiet(kA));
}

TEST_F(Combining, AChangedWriteThatGoesFirstLeavesTheOthersUnknownAndUnsent) {
  pass(100ms);
  pages[1].fill(std::byte{9});
  run({1, 2, 3, 4});
  answer(kA, access_at(kA), Verdict::kDone, 6);
  EXPECT_TRUE(quiet(kA));
  for (const Request& write : std::span(writes).subspan(2)) {
    EXPECT_EQ(outcome(write), "in_doubt");
    EXPECT_FALSE(write.resolvable());
  }
}

TEST_F(Combining, AfterALapseTheyAreSentOnlyWhenTheProgramRunsOneAgain) {
  now += settings.host_lease;
  turn();
  for (const Request& write : std::span(writes).subspan(1)) {
    EXPECT_EQ(outcome(write), "lease_expired");
    EXPECT_TRUE(write.in_doubt);
    EXPECT_FALSE(write.resolvable());
  }
  renew();
  welcome(kA, Standing::kContinued);
  pass(1s);
  EXPECT_TRUE(quiet(kA));

  run({1, 2, 3, 4});
  sent_again();
  pass(100ms);
  for (const Request& write : std::span(writes).subspan(1)) EXPECT_TRUE(write.resolvable());
}

TEST_F(Combining, AWriteFromOutsideTheBatchIsNotCarriedWithIt) {
  run({0});
  Request outside = Request::write(region, 5, buffer);
  submit(outside);
  answer(kA, combined, Verdict::kDone, 5);
  EXPECT_EQ(access_at(kA).operand, 0);
}

}  // namespace
}  // namespace pagepool
