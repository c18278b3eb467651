#include "service/log_queue.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <array>

#include "base/check.h"
#include "base/standard_error.h"
#include "service/log_relay.h"

namespace pagepool {
namespace {

/// A full pipe, which nobody reads until a test does.
struct StalledLog : testing::Test {
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
    reading = Descriptor(ends[0]);
    Descriptor writing(ends[1]);
    filling.resize(fcntl(writing.get(), F_GETPIPE_SZ));
    write_fully(writing, std::as_bytes(std::span(filling)), "pipe");
    queue.emplace(std::move(writing), 8);
  }

  [[nodiscard]] std::string take(size_t size) const {
    std::string text(size, '\0');
    text.resize(read_fully(reading, std::as_writable_bytes(std::span(text)), "pipe"));
    return text;
  }

  std::string read_to_the_end() {
    EXPECT_EQ(take(filling.size()), filling);
    queue.reset();
    return take(4096);
  }

  Descriptor reading;
  std::string filling;
  std::optional<LogQueue> queue;
};

TEST_F(StalledLog, HoldsUpNobodyAndSaysWhereItDroppedHowManyLines) {
  for (const char* line : {"one\n", "two\n", "three\n", "four\n", "five\n"}) queue->write(line);
  queue->flush("last words\n", 1ms);
  EXPECT_EQ(read_to_the_end(), "one\ntwo\npagepool: lines that this log could not take: 3\nlast words\n");
}

TEST_F(StalledLog, HasRoomAgainOnceItIsRead) {
  queue->write("earlier\n");
  EXPECT_EQ(take(filling.size()), filling);
  queue->flush({}, 60s);
  queue->write("later\n");
  queue.reset();
  EXPECT_EQ(take(4096), "earlier\nlater\n");
}

void log_many_lines() {
  for (int line = 1; line <= 300; ++line) process_log().write(fmt::format("line {}\n", line));
}

TEST(ProcessLog, LosesNothingWhenTheProcessEnds) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread exits.
  EXPECT_EXIT((log_many_lines(), std::exit(0)), testing::ExitedWithCode(0), "line 300\n");
  EXPECT_DEATH((log_many_lines(), std::terminate()), "line 300\n");
  EXPECT_DEATH((log_many_lines(), check_failed("here", 1, "false", "planted")),
               "line 300\nhere:1: .*planted");
}

TEST(LogRelay, AProgramThatTheProcessBecomesIsNotHeldUpByAStalledLog) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto become_a_talker = [] {
    // The relay closes its copy of the reading end, so its writes block until the program has ended.
    std::array<int, 2> ends{};
    if (pipe(ends.data()) != 0 || dup2(ends[1], STDERR_FILENO) < 0) return;
    alarm(60);
    const LogRelay relay;
    execlp("sh", "sh", "-c", "seq 500000 >&2", nullptr);
  };
  EXPECT_EXIT(become_a_talker(), testing::ExitedWithCode(0), "");
}

TEST(LogRelay, PassesOnAllThatWasWrittenBeforeItGivesStderrBack) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto write_and_fail = [] {
    {
      const LogRelay relay;
      print_error("first\nunfinished");
    }
    print_error("last\n");
    _exit(1);
  };
  EXPECT_EXIT(write_and_fail(), testing::ExitedWithCode(1), "first\nunfinished\nlast\n");
}

}  // namespace
}  // namespace pagepool
