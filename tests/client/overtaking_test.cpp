// Each way in which a later request could get ahead of an older one of its page that has failed.
#include <csignal>
#include <future>
#include <thread>

#include "tests/client/connected.h"

namespace pagepool {
namespace {

/// A client with two places, whose link to the pages is open.
class Overtaking : public testing::Test {
 protected:
  Overtaking() { EXPECT_EQ(word(), 0); }

  void signal_servers(int number) const {
    for (const char* server : {"s0", "s1"}) pool.signal(server, number);
  }
  [[nodiscard]] Request set(size_t value) const {
    return Request::write_range(region, 0, 0, std::as_bytes(std::span(kValues).subspan(value, 1)));
  }
  [[nodiscard]] Request add(uint64_t page) const { return Request::fetch_add(region, page, 0, 1); }
  [[nodiscard]] Request look() {
    return Request::read_range(region, 0, 0, std::as_writable_bytes(std::span(&found, 1)));
  }
  uint64_t word() {
    Request read = look();
    EXPECT_EQ(client.run(read), Status::ok);
    return found;
  }
  /// The first fails unsent, and the rest of its page with it.
  void fail(std::span<Request> requests) {
    requests[0].timeout = -1s;
    EXPECT_FALSE(client.run_unfinished(requests));
    requests[0].timeout = {};
  }
  /// The same for the two that submit() has room for.
  void fail_ahead_of_a_cut(std::span<Request> requests) {
    requests[0].timeout = -1s;
    EXPECT_EQ(client.submit(requests, {}), 2);
    client.flush();
    requests[0].timeout = {};
  }
  Status finish(Request& request) {
    client.run_unfinished({&request, 1});
    return request.status;
  }
  /// Ends what this thread has submitted.
  void interrupt() {
    const InterruptCheck check([] { return true; });
    std::ignore = thrown_by([&] { client.flush(); });
  }
  void leave_in_doubt(Request& write) {
    signal_servers(SIGSTOP);
    EXPECT_EQ(client.submit({&write, 1}, {}), 1);
    interrupt();
    signal_servers(SIGCONT);
    EXPECT_EQ(write.status, Status::in_doubt);
  }

  static constexpr std::array<uint64_t, 4> kValues{0, 1, 2, 3};

  LocalPool pool{{"--servers", "2", "--memory", "64MiB", "--set", "silence=30s", "--set", "host_lease=60s",
                  "--set", "link_timeout=20s"}};
  Client client{{.config = pool.config(), .timeout = 1min, .max_in_flight = 2}};
  Region region = client.create_region("table", 2);
  uint64_t found = 0;
};

TEST_F(Overtaking, NewWorkGetsALoneFailureRefused) {
  std::array writes{set(1), set(2)};
  fail(std::span(writes).first(1));
  EXPECT_EQ(finish(writes[1]), Status::ok);
  EXPECT_EQ(finish(writes[0]), Status::ambiguous);
  EXPECT_THAT(client.explain(writes[0]), testing::HasSubstr("to the same bytes"));
  EXPECT_EQ(word(), 2);
}

TEST_F(Overtaking, SoDoesNewWorkThatIsOnlyInDoubt) {
  std::array writes{set(1), set(2)};
  fail(std::span(writes).first(1));
  leave_in_doubt(writes[1]);
  EXPECT_EQ(finish(writes[0]), Status::ambiguous);
  EXPECT_EQ(finish(writes[1]), Status::ok);
  EXPECT_EQ(word(), 2);
}

TEST_F(Overtaking, SoDoesNewWorkThatIsAheadOfItInThePagesLine) {
  std::array writes{set(1), set(2)};
  fail(std::span(writes).first(1));
  signal_servers(SIGSTOP);
  std::thread([&] { EXPECT_EQ(client.submit(std::span(writes).last(1), {}), 1); }).join();
  EXPECT_EQ(client.submit(std::span(writes).first(1), {}), 1);
  signal_servers(SIGCONT);
  client.flush();
  EXPECT_EQ(writes[0].status, Status::ambiguous);
  EXPECT_EQ(word(), 2);
}

TEST_F(Overtaking, AWriteThatAnInterruptionLeftUnstartedIsRefusedToo) {
  std::array batch{add(1), add(1), set(1)};
  signal_servers(SIGSTOP);
  {
    const InterruptCheck check([] { return true; });
    EXPECT_FALSE(client.run(batch));
  }
  signal_servers(SIGCONT);
  Request newer = set(2);
  EXPECT_EQ(finish(newer), Status::ok);
  EXPECT_EQ(finish(batch[2]), Status::ambiguous);
  EXPECT_EQ(word(), 2);
}

TEST_F(Overtaking, OfTwoCopiesOfAFailureOneLands) {
  Request original = add(0);
  fail({&original, 1});
  Request copy = original;
  EXPECT_EQ(finish(copy), Status::ok);
  EXPECT_EQ(finish(original), Status::ambiguous);
  EXPECT_EQ(word(), 1);
}

TEST_F(Overtaking, ACopyThatIsOnlyInDoubtGetsTheOthersRefused) {
  Request original = add(0);
  fail({&original, 1});
  Request copy = original;
  leave_in_doubt(copy);
  EXPECT_EQ(finish(original), Status::ambiguous);
  EXPECT_EQ(finish(copy), Status::ok);
  EXPECT_EQ(word(), 1);
}

TEST_F(Overtaking, ACopyThatIsInDoubtLetsNoOtherLandOverNewWork) {
  std::array writes{set(1), set(2)};
  fail(std::span(writes).first(1));
  Request copy = writes[0];
  leave_in_doubt(copy);
  EXPECT_EQ(finish(writes[1]), Status::ok);
  EXPECT_EQ(finish(writes[0]), Status::ambiguous);
  EXPECT_EQ(word(), 2);
}

TEST_F(Overtaking, FailuresThatTheClientHasForgottenAreRefusedInAnyOrder) {
  std::array writes{set(1), set(2)};
  fail(writes);
  for (int round = 0; round < 70; ++round) {
    std::vector given_up(1000, add(1));
    fail(given_up);
  }
  EXPECT_EQ(finish(writes[1]), Status::ambiguous);
  EXPECT_EQ(finish(writes[0]), Status::ambiguous);
  EXPECT_EQ(word(), 0);
  EXPECT_TRUE(client.run_anew(writes));
  EXPECT_EQ(word(), 2);
}

TEST_F(Overtaking, AFailureThatIsRunAgainAtOnceStaysBehindAFirstTry) {
  std::array batch{set(1), look()};
  batch[1].timeout = -1s;
  std::promise<void> has_failed;
  signal_servers(SIGSTOP);
  EXPECT_EQ(client.submit(batch,
                          [&](Request& request) {
                            if (&request == &batch[1]) has_failed.set_value();
                          }),
            2);
  has_failed.get_future().wait();
  Request again = batch[1];
  again.timeout = {};
  std::thread([&] { EXPECT_EQ(client.submit({&again, 1}, {}), 1); }).join();
  interrupt();
  signal_servers(SIGCONT);
  client.flush();
  EXPECT_EQ(again.status, Status::retry);
  batch[1] = again;
  EXPECT_TRUE(client.run_unfinished(batch));
  EXPECT_EQ(found, 1);
}

TEST_F(Overtaking, ARestWaitsForAFailureThatIsLeftOut) {
  std::array batch{set(1), set(2), set(3)};
  fail_ahead_of_a_cut(batch);
  std::swap(batch[1], batch[2]);
  EXPECT_FALSE(client.run_unfinished(std::span(batch).first(2)));
  EXPECT_EQ(batch[1].status, Status::retry);
  EXPECT_TRUE(client.run_unfinished(batch));
  EXPECT_EQ(word(), 3);
}

TEST_F(Overtaking, ARestWaitsForAFailureBesideTheRestOfAnotherBatch) {
  for (const bool brings_its_failure : {false, true}) {
    std::array first{set(1), add(1), set(2)};
    const Request elsewhere = Request::fetch_add(region, 0, 8, 1);
    std::array second{elsewhere, add(1), elsewhere};
    fail_ahead_of_a_cut(first);
    fail_ahead_of_a_cut(second);
    std::vector backlog{second[2], first[2]};
    if (brings_its_failure) backlog.insert(backlog.begin(), second[0]);
    client.run_unfinished(backlog);
    EXPECT_EQ(backlog.back().status, Status::retry) << brings_its_failure;
    first[2] = backlog.back();
    EXPECT_TRUE(client.run_unfinished(first));
    EXPECT_EQ(word(), 2);
  }
}

TEST_F(Overtaking, ARestDoesNotWaitForFailuresThatHaveBeenFinished) {
  std::array batch{add(0), add(0), add(0)};
  fail_ahead_of_a_cut(batch);
  for (Request& failure : std::span(batch).first(2)) EXPECT_EQ(finish(failure), Status::ok);
  std::array backlog{add(1), batch[2]};
  EXPECT_TRUE(client.run_unfinished(backlog));
  EXPECT_EQ(word(), 3);
}

}  // namespace
}  // namespace pagepool
