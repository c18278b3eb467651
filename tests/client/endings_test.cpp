// The library neither ends nor wedges its program.
#include <openssl/crypto.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "pagepool/pagepool.hpp"
#include "tests/client/connected.h"

namespace pagepool {
namespace {

class Survival : public Connected {
 protected:
  /// How a child that does `work` with a client of its own ends, as waitpid() says.
  int ending_of(const std::function<void()>& prepare, const std::function<void(Client&)>& work) {
    const pid_t child = fork();
    if (child == 0) {
      prepare();
      Client own(patient());
      work(own);
      _exit(HasFailure() ? 1 : 0);
    }
    int ending = -1;
    waitpid(child, &ending, 0);
    return ending;
  }

  TemporaryFolder folder;
};

#ifndef __SANITIZE_THREAD__  // It cannot follow a thread started in a child of fork().

TEST_F(Survival, ALinkOpensAndASaveRunsAfterOpenSslHasEndedAsItDoesAtExit) {
  const auto end_openssl = [] {
    OPENSSL_init_crypto(OPENSSL_INIT_ADD_ALL_DIGESTS, nullptr);
    OPENSSL_cleanup();
  };
  EXPECT_EQ(ending_of(end_openssl,
                      [&](Client& own) { EXPECT_TRUE(own.checkpoint("table", folder / "saved").complete); }),
            0);
}

TEST_F(Survival, ALimitOnTheSizeOfFilesFailsASave) {
  for (uint64_t page = 0; page < 64; ++page) ASSERT_TRUE(client.write(region, page, buffer).ok());
  for (const rlim_t bytes : {rlim_t{1}, 16 * kPageSize}) {
    const auto save = [&](Client& own) {
      const rlimit limit{bytes, bytes};
      setrlimit(RLIMIT_FSIZE, &limit);
      if (thrown_by([&] { own.checkpoint("table", folder / "saved"); }) != Status::no_space) _exit(2);
    };
    EXPECT_EQ(ending_of([] {}, save), 0);
  }
}

#endif

TEST_F(Survival, ACancelledThreadEndsBetweenItsCalls) {
  uint64_t added = 0;
  Request read = Request::read(region, 0, buffer);
  std::thread worker([&] {
    const auto cancel = [self = pthread_self()](Request& /*read*/) { pthread_cancel(self); };
    std::ignore = client.submit({&read, 1}, cancel);
    for (;;) added += client.fetch_add(region, 1, 0, 1).ok() ? 1 : 0;
  });
  worker.join();
  client.flush();
  EXPECT_EQ(client.fetch_add(region, 1, 0, 0).previous, added);
}

TEST_F(Survival, ACancelledThreadOutlivesItsRequestsThoughTheyKeepSubmitting) {
  Request add = Request::fetch_add(region, 0, 0, 1);
  std::atomic<bool> is_back = false;
  std::atomic<bool> has_ended = false;
  const Completion again = [&](Request& request) {
    is_back = has_ended || client.submit({&request, 1}, again) == 0;
  };
  std::thread([&] {
    std::ignore = client.submit({&add, 1}, again);
    pthread_cancel(pthread_self());
    client.flush();
  }).join();
  EXPECT_TRUE(is_back);
  has_ended = true;
  while (!is_back) client.flush();
}

TEST_F(Survival, TheLoopRunsBetweenTheCompletionsOfOneGroup) {
  constexpr size_t kGroup = 10'000;
  Client busy({.config = pool.config(), .timeout = 1h, .max_in_flight = kGroup});
  busy.open_region("table");
  std::vector refused(kGroup, Request::read_range(region, 0, 0, {}));
  Request add = Request::fetch_add(region, 0, 0, 1);
  std::atomic<bool> has_landed = false;
  std::atomic<size_t> completed = 0;
  const auto slowly = [&](Request& /*refused*/) {
    if (completed++ == 0) std::ignore = busy.submit({&add, 1}, {});
    if (!has_landed) std::this_thread::sleep_for(2ms);
  };
  ASSERT_EQ(busy.submit(refused, slowly), kGroup);
  while (client.read(region, 0, buffer).version == 0 && completed < kGroup) {
  }
  EXPECT_LT(completed, kGroup);
  has_landed = true;
  busy.flush();
}

TEST_F(Survival, ANewNameMustBeUtf8) {
  for (const char* name : {"g\xe9nome", "\xc0\xaf", "\xed\xa0\x80", "\xf4\x90\x80\x80", "cut\xe2\x82"}) {
    EXPECT_EQ(thrown_by([&] { client.create_region(name, 1); }), Status::invalid);
    EXPECT_EQ(thrown_by([&] { const Client named({.config = pool.config(), .name = name}); }),
              Status::invalid);
  }
  EXPECT_EQ(client.create_region("génome-€-🧬", 1).name, "génome-€-🧬");
}

}  // namespace
}  // namespace pagepool
