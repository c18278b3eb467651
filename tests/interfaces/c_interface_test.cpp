#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "pagepool/pagepool.h"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using Page = std::array<char, PAGEPOOL_PAGE_SIZE>;

struct CInterface : testing::Test {
  void SetUp() override {
    const std::string config = pool.config();
    const pagepool_options options{.config = config.c_str(), .timeout_us = 30'000'000, .max_in_flight = 16};
    ASSERT_EQ(pagepool_connect(&options, &client), PAGEPOOL_OK) << pagepool_last_error();
    ASSERT_EQ(pagepool_create_region(client, "pages", 8, &region), PAGEPOOL_OK) << pagepool_last_error();
  }
  ~CInterface() override { pagepool_close(client); }

  LocalPool pool{{"--servers", "2", "--memory", "64MiB"}};
  pagepool_client* client = nullptr;
  pagepool_region region{};
};

TEST_F(CInterface, AClientJoinsInTheJobThatItNames) {
  const std::string config = pool.config();
  const pagepool_options options{.config = config.c_str(), .name = "task"};
  pagepool_client* task = nullptr;
  EXPECT_EQ(pagepool_connect_in_job(&options, "1\n7", &task), PAGEPOOL_INVALID);
  ASSERT_EQ(pagepool_connect_in_job(&options, "17", &task), PAGEPOOL_OK) << pagepool_last_error();
  EXPECT_EQ(pool.json({"hosts"}).at("hosts").back().at("job"), "17");
  pagepool_close(task);
}

TEST_F(CInterface, BytesCrossIntoThePagesThatARegionHasGrownBy) {
  ASSERT_EQ(pagepool_grow(client, &region, 9), PAGEPOOL_OK) << pagepool_last_error();
  EXPECT_EQ(region.pages, 9);
  const uint64_t offset = 8 * PAGEPOOL_PAGE_SIZE - 2;
  ASSERT_EQ(pagepool_write_bytes(client, &region, offset, "hello", 5), PAGEPOOL_OK);
  Page found{};
  ASSERT_EQ(pagepool_read_bytes(client, &region, offset, found.data(), found.size()), PAGEPOOL_OK);
  EXPECT_EQ(found, Page{"hello"});
  EXPECT_EQ(pagepool_read_bytes(client, &region, UINT64_MAX, found.data(), 2), PAGEPOOL_OUT_OF_RANGE);
  EXPECT_EQ(pagepool_write_bytes(client, &region, 0, nullptr, 1), PAGEPOOL_INVALID);
}

TEST_F(CInterface, AWriteOfBytesThatIsRepeatedLandsOnceUnlessItsClientHasLooked) {
  const std::string config = pool.config();
  const pagepool_options options{.config = config.c_str(), .timeout_us = 30'000'000};
  pagepool_client* other = nullptr;
  ASSERT_EQ(pagepool_connect(&options, &other), PAGEPOOL_OK);
  pagepool_region same{};
  ASSERT_EQ(pagepool_open_region(other, region.name, &same), PAGEPOOL_OK);
  for (const bool looks : {false, true}) {
    const uint64_t offset = region.pages * PAGEPOOL_PAGE_SIZE - 2;  // Only its first two bytes land.
    std::array<char, 5> found{};
    EXPECT_EQ(pagepool_write_bytes(client, &region, offset, "1111", 4), PAGEPOOL_OUT_OF_RANGE);
    EXPECT_EQ(pagepool_write_bytes(other, &same, offset, "22", 2), PAGEPOOL_OK);
    EXPECT_EQ(pagepool_read_bytes(client, &region, offset - (looks ? 0 : 1), found.data(), 1), PAGEPOOL_OK);
    EXPECT_EQ(pagepool_grow(client, &region, region.pages + 1), PAGEPOOL_OK);
    EXPECT_EQ(pagepool_write_bytes(client, &region, offset, std::string("1111").data(), 4),
              looks ? PAGEPOOL_OK : PAGEPOOL_AMBIGUOUS);
    EXPECT_EQ(pagepool_read_bytes(client, &region, offset, found.data(), 4), PAGEPOOL_OK);
    EXPECT_STREQ(found.data(), looks ? "1111" : "2211");
    EXPECT_EQ(pagepool_write_bytes(client, &region, offset, "1111", 4), PAGEPOOL_OK);
    EXPECT_EQ(pagepool_read_bytes(client, &region, offset, found.data(), 4), PAGEPOOL_OK);
    EXPECT_STREQ(found.data(), "1111");
  }
  pagepool_close(other);
}

TEST_F(CInterface, AWriteOfBytesThatNobodyHasReplacedIsFinishedByItsRepeat) {
  const std::vector bytes(300 * PAGEPOOL_PAGE_SIZE, 'x');
  EXPECT_EQ(pagepool_write_bytes(client, &region, 5, bytes.data(), bytes.size()), PAGEPOOL_OUT_OF_RANGE);
  ASSERT_EQ(pagepool_grow(client, &region, 301), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_write_bytes(client, &region, 5, bytes.data(), bytes.size()), PAGEPOOL_OK);
  Page page{};
  for (const uint64_t number : {0, 7, 300}) {
    pagepool_request read = pagepool_read_request(&region, number, page.data());
    ASSERT_EQ(pagepool_run(client, &read), PAGEPOOL_OK);
    EXPECT_EQ(read.version, 1) << number;
  }
}

TEST_F(CInterface, ABatchGivesEachRequestItsOwnResult) {
  const Page written{"hello"};
  std::array batch{pagepool_write_request(&region, 0, written.data()),
                   pagepool_write_if_request(&region, 1, written.data(), 5),
                   pagepool_write_request(&region, 8, written.data())};
  EXPECT_EQ(pagepool_run_batch(client, batch.data(), batch.size()), PAGEPOOL_CONFLICT);
  EXPECT_STREQ(pagepool_last_error(), "page 1: conflict");
  EXPECT_EQ(batch[0].status, PAGEPOOL_OK);
  EXPECT_STREQ(pagepool_status_name(batch[2].status), "out_of_range");

  Page page{};
  pagepool_request read = pagepool_read_request(&region, 0, page.data());
  ASSERT_EQ(pagepool_run(client, &read), PAGEPOOL_OK);
  EXPECT_EQ(page, written);
  EXPECT_EQ(read.version, 1);
  EXPECT_FALSE(pagepool_resolvable(&read));
}

TEST_F(CInterface, ASealedRegionIsReadAndNotWritten) {
  Page page{"hello"};
  pagepool_request write = pagepool_write_request(&region, 0, page.data());
  ASSERT_EQ(pagepool_run(client, &write), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_limit_cache(client, 1 << 20), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_seal(client, nullptr), PAGEPOOL_INVALID);
  ASSERT_EQ(pagepool_seal(client, &region), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_run(client, &write), PAGEPOOL_SEALED);
  page = {};
  pagepool_request read = pagepool_read_request(&region, 0, page.data());
  ASSERT_EQ(pagepool_run(client, &read), PAGEPOOL_OK);
  EXPECT_STREQ(page.data(), "hello");
}

TEST_F(CInterface, ACheckpointIsStoppedFinishedCheckedAndRestored) {
  const TemporaryFolder files;
  const char* folder = files.path().c_str();
  Page page{"hello"};
  std::array writes{pagepool_write_request(&region, 3, page.data()),
                    pagepool_write_request(&region, 3, page.data())};
  ASSERT_EQ(pagepool_run_batch(client, writes.data(), writes.size()), PAGEPOOL_OK);

  uint64_t seen = 0;
  const auto stop = [](void* user, uint64_t done, uint64_t /*total*/) {
    *static_cast<uint64_t*>(user) = done;
    return false;
  };
  pagepool_checkpoint_options options{.progress = stop, .user = &seen};
  EXPECT_EQ(pagepool_checkpoint(client, "pages", folder, &options, nullptr), PAGEPOOL_RETRY);
  EXPECT_EQ(seen, 1);
  EXPECT_EQ(pagepool_verify_checkpoint(folder, nullptr, nullptr), PAGEPOOL_INVALID);
  EXPECT_EQ(pagepool_checkpoint(client, "pages", nullptr, nullptr, nullptr), PAGEPOOL_INVALID);
  options = {.parts = 2};
  EXPECT_EQ(pagepool_checkpoint(client, "pages", folder, &options, nullptr), PAGEPOOL_INVALID);

  pagepool_checkpoint_result result{};
  for (options.part = 1; options.part <= 2; ++options.part) {
    ASSERT_EQ(pagepool_checkpoint(client, "pages", folder, &options, &result), PAGEPOOL_OK);
    EXPECT_EQ(result.complete, options.part == 2);
  }
  EXPECT_EQ(pagepool_verify_checkpoint(folder, nullptr, &result), PAGEPOOL_OK);
  EXPECT_THAT(result, testing::FieldsAre(true, 8, 1, 1));
  ASSERT_EQ(pagepool_restore(client, folder, "copy", nullptr, nullptr), PAGEPOOL_OK);
  ASSERT_EQ(pagepool_open_region(client, "copy", &region), PAGEPOOL_OK);
  page = {};
  pagepool_request read = pagepool_read_request(&region, 3, page.data());
  ASSERT_EQ(pagepool_run(client, &read), PAGEPOOL_OK);
  EXPECT_STREQ(page.data(), "hello");
  EXPECT_EQ(read.version, 2);

  EXPECT_EQ(pagepool_checkpoint(client, "copy", folder, nullptr, nullptr), PAGEPOOL_EXISTS);
  EXPECT_EQ(pagepool_replace_checkpoint(client, "copy", folder, nullptr, nullptr), PAGEPOOL_OK);
}

TEST_F(CInterface, ATallyAddsToItsKeyAndConflictsWithOthers) {
  const std::array<uint64_t, 4> added{7, 5, 8, 1};
  std::array batch{pagepool_tally_request(&region, 0, 16, 1, added.data()),
                   pagepool_tally_request(&region, 0, 16, 1, added.data()),
                   pagepool_tally_request(&region, 0, 16, 1, &added[2])};
  EXPECT_EQ(pagepool_run_batch(client, batch.data(), batch.size()), PAGEPOOL_CONFLICT);
  EXPECT_EQ(batch[1].previous, 5);
  EXPECT_EQ(batch[2].status, PAGEPOOL_CONFLICT);
}

TEST_F(CInterface, AFailedBatchIsRerunIfUnchangedAndOtherwiseOnlyAsAsked) {
  std::array<uint64_t, 3> values{1, 2};
  std::array batch{pagepool_compare_swap_request(&region, 1, 0, values.data(), 8),
                   pagepool_fetch_add_request(&region, 0, 0, 1)};
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(pagepool_run_batch(client, batch.data(), batch.size()), PAGEPOOL_CONFLICT);
    EXPECT_EQ(batch[1].version, 1);
  }
  batch[0].offset = 8;
  EXPECT_EQ(pagepool_run_batch(client, batch.data(), batch.size()), PAGEPOOL_AMBIGUOUS);
  EXPECT_THAT(pagepool_last_error(), HasSubstr("pagepool_run_unfinished and pagepool_run_anew"));
  EXPECT_EQ(batch[1].status, PAGEPOOL_AMBIGUOUS);
  EXPECT_EQ(pagepool_run_anew(client, batch.data(), batch.size()), PAGEPOOL_CONFLICT);
  EXPECT_EQ(batch[1].version, 2);

  values[0] = 0;
  EXPECT_EQ(pagepool_run_batch(client, batch.data(), batch.size()), PAGEPOOL_AMBIGUOUS);
  EXPECT_EQ(pagepool_run_unfinished(client, batch.data(), batch.size()), PAGEPOOL_OK);
  EXPECT_EQ(batch[1].version, 2);
  EXPECT_EQ(pagepool_run(client, &batch[1]), PAGEPOOL_AMBIGUOUS);
  EXPECT_EQ(pagepool_run_anew(client, &batch[1], 1), PAGEPOOL_OK);
  EXPECT_EQ(batch[1].previous, 2);
}

TEST_F(CInterface, NoOtherFailureHidesAWriteInDoubt) {
  std::array batch{pagepool_fetch_add_request(&region, 8, 0, 1),
                   pagepool_fetch_add_request(&region, 0, 0, 1)};
  ASSERT_EQ(pagepool_run(client, &batch[1]), PAGEPOOL_OK);  // So the link to its server is open.
  batch[1].timeout_us = 50'000;
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGSTOP);
  EXPECT_EQ(pagepool_run_batch(client, batch.data(), batch.size()), PAGEPOOL_IN_DOUBT);
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGCONT);
}

TEST_F(CInterface, RegionsAreListedInNameOrder) {
  pagepool_region first{};
  ASSERT_EQ(pagepool_create_region(client, "a", 1, &first), PAGEPOOL_OK);
  size_t count = 0;
  ASSERT_EQ(pagepool_list_regions(client, &first, 1, &count), PAGEPOOL_OK);
  EXPECT_STREQ(first.name, "a");
}

TEST_F(CInterface, AWriteInDoubtIsNotResolvableWithoutItsClient) {
  pagepool_request add = pagepool_fetch_add_request(&region, 0, 0, 1);
  ASSERT_EQ(pagepool_run(client, &add), PAGEPOOL_OK);  // So the link to its server is open.
  add.timeout_us = 200'000;
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGSTOP);
  EXPECT_EQ(pagepool_run(client, &add), PAGEPOOL_IN_DOUBT);
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGCONT);
  ASSERT_TRUE(pagepool_resolvable(&add));

  const pid_t child = fork();
  if (child == 0) _exit(pagepool_run(client, &add) == PAGEPOOL_INVALID && !pagepool_resolvable(&add) ? 0 : 1);
  int ending = -1;
  ASSERT_EQ(waitpid(child, &ending, 0), child);
  EXPECT_EQ(ending, 0);

  EXPECT_EQ(pagepool_run(nullptr, &add), PAGEPOOL_INVALID);
  EXPECT_FALSE(pagepool_resolvable(&add));
  EXPECT_TRUE(add.in_doubt);
}

TEST_F(CInterface, SubmitPushesBackAndCompletesEachRequestOnce) {
  std::atomic<uint64_t> sum = 0;
  pagepool_request add = pagepool_fetch_add_request(&region, 3, 16, 1);
  add.user = &sum;
  std::vector adds(100, add);
  const auto on_added = [](pagepool_request* done) {
    *static_cast<std::atomic<uint64_t>*>(done->user) += done->previous + 1;
  };
  for (size_t next = 0, started = 0; next < adds.size(); next += started) {
    ASSERT_EQ(pagepool_submit(client, &adds[next], adds.size() - next, on_added, &started), PAGEPOOL_OK);
    EXPECT_LE(started, 16);
    ASSERT_EQ(pagepool_flush(client), PAGEPOOL_OK);
  }
  EXPECT_EQ(sum, 5050);
}

TEST_F(CInterface, MistakesComeBackAsStatuses) {
  EXPECT_EQ(pagepool_open_region(client, "absent", &region), PAGEPOOL_NO_REGION);
  EXPECT_THAT(pagepool_last_error(), HasSubstr("absent"));
  EXPECT_EQ(pagepool_create_region(client, "pages", 1, &region), PAGEPOOL_EXISTS);
  EXPECT_EQ(pagepool_create_region(client, "unwanted", 1, nullptr), PAGEPOOL_INVALID);
  EXPECT_EQ(pagepool_drop_region(client, nullptr), PAGEPOOL_INVALID);
  EXPECT_EQ(pagepool_run(client, nullptr), PAGEPOOL_INVALID);
  EXPECT_EQ(pagepool_flush(nullptr), PAGEPOOL_INVALID);

  pagepool_request request = pagepool_read_request(&region, 0, nullptr);
  EXPECT_EQ(pagepool_run(client, &request), PAGEPOOL_INVALID);
  Page page{};
  request = pagepool_write_request(&region, 0, page.data());
  request.operation = 99;
  EXPECT_EQ(pagepool_run(client, &request), PAGEPOOL_INVALID);
  request = pagepool_write_request(nullptr, 0, page.data());
  EXPECT_EQ(pagepool_run(client, &request), PAGEPOOL_NO_REGION);

  const pagepool_options options{.config = "/nonexistent/pool.toml"};
  pagepool_client* other = client;
  EXPECT_EQ(pagepool_connect(&options, &other), PAGEPOOL_INVALID);
  EXPECT_EQ(other, nullptr);

  std::array<pagepool_region, 4> listed{};
  size_t count = 0;
  ASSERT_EQ(pagepool_list_regions(client, listed.data(), listed.size(), &count), PAGEPOOL_OK);
  EXPECT_EQ(count, 1);
  EXPECT_STREQ(std::data(listed[0].name), "pages");
}

TEST_F(CInterface, AChildIsRefusedAndLeavesItsParentUnharmed) {
  pagepool_request add = pagepool_fetch_add_request(&region, 0, 0, 1);
  const pid_t child = fork();
  if (child == 0) {
    const pagepool_status status = pagepool_run(client, &add);
    pagepool_close(client);
    _exit(status);
  }
  int ending = 0;
  ASSERT_EQ(waitpid(child, &ending, 0), child);
  EXPECT_TRUE(WIFEXITED(ending) && WEXITSTATUS(ending) == PAGEPOOL_INVALID);
  ASSERT_EQ(pagepool_run(client, &add), PAGEPOOL_OK);
  EXPECT_EQ(add.previous, 0);
}

TEST_F(CInterface, WritingToDeadServersRaisesNoSignal) {
  const auto inherited = std::signal(SIGPIPE, SIG_DFL);
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGKILL);
  const Page page{};
  pagepool_request write = pagepool_write_request(&region, 0, page.data());
  write.timeout_us = 200'000;
  std::vector writes(64, write);
  EXPECT_NE(pagepool_run_batch(client, writes.data(), writes.size()), PAGEPOOL_OK);
  std::ignore = std::signal(SIGPIPE, inherited);
}

}  // namespace
}  // namespace pagepool
