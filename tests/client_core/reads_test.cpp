#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

using Reads = Joined;

TEST_F(Reads, APageIsCheckedAndAnUnwrittenOneIsZeros) {
  const Page stored = page_of_bytes(9);
  Request read = Request::read(region, 5, buffer);
  submit(read);
  tell(link(kA), Answer{access_at(kA).tag, Verdict::kDone, 4, page_checksum(key(5), stored)}, stored);
  EXPECT_EQ(outcome(read), "ok");
  EXPECT_EQ(read.version, 4);
  EXPECT_EQ(buffer, stored);

  submit(read);
  answer(kA, access_at(kA), Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
  EXPECT_EQ(buffer, Page{});
}

TEST_F(Reads, AnotherPagesBytesAreAskedForAgainWithVerification) {
  const Page other = page_of_bytes(9);
  Request read = Request::read(region, 5, buffer);
  submit(read);
  tell(link(kA), Answer{access_at(kA).tag, Verdict::kDone, 4, page_checksum(key(6), other)}, other);
  const Access again = access_at(kA);
  EXPECT_TRUE(again.verify);
  answer(kA, again, Verdict::kCorrupt);
  EXPECT_EQ(outcome(read), "corrupt");
  EXPECT_NE(buffer, other);
}

TEST_F(Reads, AnAnswerAfterTheDeadlineTouchesNothing) {
  Request late = Request::read(region, 5, buffer);
  submit(late);
  const Access first = access_at(kA);
  EXPECT_LT(first.patience_us, 50'000);
  pass(99ms);
  EXPECT_EQ(outcome(late), "retry");

  Request next = Request::read(region, 6, buffer);
  submit(next);
  answer(kA, first, Verdict::kDone);
  EXPECT_EQ(outcome(next), "unfinished");
  EXPECT_EQ(buffer, page_of_bytes(1));
}

TEST_F(Reads, BadRequestsAreRefusedWithoutAMessage) {
  Request negative = Request::read(region, 0, buffer);
  negative.timeout = -1us;
  std::vector<std::pair<Request, std::string>> cases{
      {Request::read(region, uint64_t{1} << kPageBits, buffer), "out_of_range"},
      {Request::read({.id = 4}, 0, buffer), "no_region"},
      {Request::read({.id = region.id + (1U << 28U)}, 0, buffer), "no_region"},
      {Request::fetch_add(region, 0, 4, 1), "invalid"},
      {Request::fetch_add(region, 0, kPageSize, 1), "invalid"},
      {Request{.region = region.id}, "invalid"},
      {Request{.operation = Operation{99}, .region = region.id}, "invalid"},
      {negative, "invalid"}};
  for (auto& [request, expected] : cases) {
    submit(request);
    EXPECT_EQ(outcome(request), expected);
  }
  EXPECT_TRUE(quiet(kA));
}

TEST_F(Reads, TheLongestTimeoutDoesNotOverflow) {
  Request read = Request::read(region, 5, buffer);
  read.timeout = std::chrono::microseconds::max();
  submit(read);
  pass(20s);
  answer(kA, access_at(kA), Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
}

TEST_F(Reads, AMalformedAnswerClosesTheLink) {
  Request read = Request::read(region, 5, buffer);
  submit(read);
  const std::vector<std::pair<Answer, size_t>> cases{
      {{.verdict = Verdict::kDone, .version = 1}, 100}, {{.verdict = Verdict::kDone, .version = 1}, 0},
      {{.verdict = Verdict::kDone}, kPageSize},         {{.verdict = Verdict::kConflict}, 0},
      {{.verdict = Verdict::kBusy}, kPageSize},         {{.verdict = Verdict{99}}, 0}};
  for (auto [message, size] : cases) {
    const LinkId used = link(kA);
    message.tag = access_at(kA).tag;
    tell(used, message, Bytes(buffer).first(size));
    EXPECT_FALSE(network.is_open(used));
    answer(kB, access_at(kB), Verdict::kNotHere);
    welcome(kA, Standing::kContinued);
    ASSERT_EQ(outcome(read), "unfinished");
    answer(kA, access_at(kA), Verdict::kDone);
    pass(1s);
    submit(read);
  }
}

TEST(WaitHistogram, SamplesFastAccessesEvenlyAndNamesARareSlowOne) {
  WaitHistogram waits;
  size_t from_first_half = 0;
  for (int round = 0; round < 100; ++round) {
    waits.record(30ms, 5000);
    for (PageKey key = 0; key < 1000; ++key) waits.record(100us, key);
    Presence presence;
    waits.take(presence);
    ASSERT_EQ(presence.samples.size(), kSamplesPerOctave + 1);
    EXPECT_EQ(presence.samples.back(), 5000);
    from_first_half += std::ranges::count_if(presence.samples, [](PageKey key) { return key < 500; });
  }
  EXPECT_NEAR(from_first_half, 400, 60);
}

TEST(WaitHistogram, TheDirectoryReadsEachWaitAsTheEndOfItsBucket) {
  for (Duration wait = 1us; wait <= 60s; wait += wait / 37) {
    const double ratio = wait_bucket_end_us(wait_bucket_of(wait)) / (seconds(wait) * 1e6);
    EXPECT_TRUE(ratio > 0.99 && ratio < 1.2) << wait.count() << " ns is read as " << ratio << " times that";
  }
}

TEST(WaitHistogram, HasFourBucketsToAnOctave) {
  WaitHistogram waits;
  for (const Duration wait : {0ns, 1000ns, 1200ns, 1500ns, 1700ns, 2000ns, 5000ns}) waits.record(wait, 0);
  const auto take = [&] {
    Presence presence;
    waits.take(presence);
    return presence.waits;
  };
  EXPECT_THAT(take(), testing::ElementsAre(2, 1, 1, 1, 1, 0, 0, 0, 0, 1));
  waits.record(1000h, 0);
  EXPECT_EQ(take().size(), 104);
  EXPECT_THAT(take(), testing::IsEmpty());
}

}  // namespace
}  // namespace pagepool
