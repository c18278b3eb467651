#include <sys/wait.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <future>
#include <thread>

#include "tests/client/connected.h"

namespace pagepool {
namespace {

class Threads : public Connected {
 protected:
  [[nodiscard]] std::vector<Request> additions(size_t count) const {
    return std::vector<Request>(count, Request::fetch_add(region, 0, 0, 1));
  }
  uint64_t total() { return client.fetch_add(region, 0, 0, 0).previous; }
};

TEST_F(Threads, EveryStyleOfCallSharesOneClient) {
  constexpr size_t kEach = 300;
  const auto blocking = [&] {
    for (Request& add : additions(kEach)) client.run(add);
  };
  const auto batched = [&] {
    std::vector<Request> adds = additions(kEach);
    client.run(adds);
  };
  const auto submitting = [&](bool polls) {
    std::vector<Request> adds = additions(kEach);
    std::atomic<size_t> done = 0;
    for (std::span rest(adds); !rest.empty();) {
      rest = rest.subspan(client.submit(rest, [&](Request& /*request*/) { ++done; }));
      polls ? void(context->poll(100us)) : client.flush();
    }
    client.flush();
    EXPECT_EQ(done, kEach);
  };
  {
    std::vector<std::jthread> threads;
    for (int copy = 0; copy < 2; ++copy) {
      threads.emplace_back(blocking);
      threads.emplace_back(batched);
      threads.emplace_back(submitting, true);
      threads.emplace_back(submitting, false);
    }
  }
  EXPECT_EQ(total(), 8 * kEach);
}

TEST_F(Threads, RequestsCompleteWhileTheProgramComputesEvenJustAfterAPoll) {
  std::vector<Request> adds = additions(20);
  std::promise<void> finished;
  size_t done = 0;
  context->poll(0s);
  const size_t started = client.submit(adds, [&](Request& /*request*/) {
    if (++done == 16) finished.set_value();
  });
  EXPECT_EQ(started, 16);
  EXPECT_EQ(finished.get_future().wait_for(60s), std::future_status::ready);
  client.flush();
  EXPECT_EQ(total(), 16);
}

TEST_F(Threads, ACompletionMaySubmitButNotWait) {
  std::promise<void> finished;
  int left = 100;
  Completion again = [&](Request& request) {
    EXPECT_EQ(client.read(region, 1, buffer).status, Status::invalid);
    EXPECT_EQ(thrown_by([&] { client.flush(); }), Status::invalid);
    EXPECT_EQ(thrown_by([&] { context->poll(1s); }), Status::invalid);
    EXPECT_EQ(thrown_by([&] { client.list_regions(); }), Status::invalid);
    if (--left == 0) return finished.set_value();
    EXPECT_EQ(client.submit({&request, 1}, again), 1);
  };
  std::vector<Request> add = additions(1);
  ASSERT_EQ(client.submit(add, again), 1);
  finished.get_future().wait();
  client.flush();
  EXPECT_EQ(total(), 100);
}

TEST_F(Threads, ABlockingCallMayHoldALockThatACompletionTakes) {
  std::mutex mutex;
  std::vector<Request> add = additions(1);
  Client other(patient(context));
  other.open_region("table");
  std::unique_lock held(mutex);
  ASSERT_EQ(other.submit(add, [&](Request& /*request*/) { const std::lock_guard also(mutex); }), 1);
  while (total() == 0) std::this_thread::yield();
  EXPECT_TRUE(client.read(region, 1, buffer).ok());
  held.unlock();
}

TEST_F(Threads, AClientNeverWaitsForTheCompletionOfOneThatWasGivenNoContext) {
  std::vector<Request> add = additions(1);
  std::promise<void> has_begun;
  std::promise<void> may_end;
  std::future_status ending{};
  Client first(patient());
  first.open_region("table");
  const auto block = [&](Request& /*request*/) {
    has_begun.set_value();
    ending = may_end.get_future().wait_for(30s);
  };
  ASSERT_EQ(first.submit(add, block), 1);
  has_begun.get_future().wait();
  std::deque<Client> others;
  for (int count = 0; count < 8; ++count) {
    Client& other = others.emplace_back(patient());
    Request read = Request::read(other.open_region("table"), 0, buffer);
    EXPECT_EQ(other.submit({&read, 1}, {}), 1);
    other.flush();
  }
  may_end.set_value();
  first.flush();
  EXPECT_EQ(ending, std::future_status::ready);
}

TEST_F(Threads, ARerunWaitsForACompletionThatMaySubmitAgain) {
  Request add = Request::fetch_add(region, 0, 0, 1);
  add.timeout = -1s;  // So that it fails.
  std::promise<void> has_begun;
  std::promise<void> has_run;
  const auto retry = [&](Request& failed) {
    failed.timeout = {};
    has_begun.set_value();
    has_run.get_future().wait_for(300ms);  // In vain, unless the rerun overtakes it.
    EXPECT_EQ(client.submit({&failed, 1}, {}), 1);
  };
  ASSERT_EQ(client.submit({&add, 1}, retry), 1);
  has_begun.get_future().wait();
  EXPECT_TRUE(client.run_unfinished({&add, 1}));
  has_run.set_value();
  for (int round = 0; round < 2; ++round) client.flush();
  EXPECT_EQ(total(), 1);
}

// Completions run one at a time, so the second request is answered and still the library's.
TEST_F(Threads, SubmitStopsBeforeARequestWhoseCompletionHasYetToRun) {
  std::vector<Request> adds = additions(2);
  for (Request& add : adds) add.timeout = -1s;  // Both fail at once.
  std::vector<size_t> started;
  ASSERT_EQ(client.submit(adds,
                          [&](Request& /*request*/) {
                            if (started.empty()) started.push_back(client.submit({&adds[1], 1}, {}));
                          }),
            2);
  for (int round = 0; round < 2; ++round) client.flush();
  EXPECT_THAT(started, testing::ElementsAre(0));
}

TEST_F(Threads, SubmitLeavesARequestAloneWhileItsCompletionRunsOnAnotherThread) {
  Request add = Request::fetch_add(region, 0, 0, 1);
  std::promise<void> has_begun;
  std::promise<void> has_tried;
  const auto look = [&](Request& done) {
    has_begun.set_value();
    has_tried.get_future().wait();
    EXPECT_EQ(done.status, Status::ok);
    EXPECT_EQ(done.previous, 0);
  };
  ASSERT_EQ(client.submit({&add, 1}, look), 1);
  has_begun.get_future().wait();
  EXPECT_EQ(client.submit({&add, 1}, {}), 0);
  has_tried.set_value();
  client.flush();
  EXPECT_EQ(total(), 1);
}

TEST_F(Threads, SubmitTakesARequestThatItsCompletionHasHandedOver) {
  Request add = Request::fetch_add(region, 0, 0, 1);
  std::atomic<uint64_t> done = 0;
  for (uint64_t round = 0; round < 200; ++round) {
    ASSERT_EQ(client.submit({&add, 1},
                            [&](Request& /*request*/) {
                              ++done;
                              done.notify_one();
                              std::this_thread::sleep_for(1ms);
                            }),
              1);
    done.wait(round);
  }
  client.flush();
  EXPECT_EQ(total(), 200);
}

TEST_F(Threads, DestroyingAClientWaitsForItsRequests) {
  std::vector<Request> adds = additions(16);
  size_t done = 0;
  {
    Client brief(patient());
    brief.open_region("table");
    ASSERT_EQ(brief.submit(adds, [&](Request& request) { done += request.ok() ? 1 : 0; }), 16);
  }
  EXPECT_EQ(done, 16);
}

TEST_F(Threads, AHundredClientsOfOneContextNeedOnlyAFewThreads) {
  std::deque<Client> clients;
  for (int count = 0; count < 100; ++count) {
    Client& one = clients.emplace_back(patient(context));
    EXPECT_EQ(one.fetch_add(one.open_region("table"), 0, 0, 1).previous, count);
  }
  EXPECT_LT(std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}), 16);
}

TEST_F(Threads, AChildIsRefusedItsParentsClientAndHarmsNothing) {
  auto inherited = std::make_unique<Client>(patient());
  inherited->open_region("table");
  const pid_t child = fork();
  if (child == 0) {
    EXPECT_EQ(inherited->read(region, 0, buffer).status, Status::invalid);
    EXPECT_EQ(thrown_by([&] { std::ignore = inherited->submit({}, {}); }), Status::invalid);
    EXPECT_EQ(thrown_by([&] { inherited->renew(); }), Status::invalid);
    EXPECT_EQ(thrown_by([&] { const Client late(patient(context)); }), Status::invalid);
    inherited.reset();
#ifndef __SANITIZE_THREAD__  // It cannot follow a thread started in such a child.
    Client own(patient());
    EXPECT_TRUE(own.write(own.open_region("table"), 1, buffer).ok());
#endif
    _exit(HasFailure() ? 1 : 0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(inherited->write(region, 0, buffer).ok());
  EXPECT_EQ(inherited->list_regions().size(), 1);
}

}  // namespace
}  // namespace pagepool
