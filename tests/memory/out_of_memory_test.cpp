// A program whose memory runs out at each of the library's allocations in turn. It has a test program to
// itself, because it replaces operator new.
#include <atomic>
#include <cstdlib>
#include <deque>
#include <thread>

#include "pagepool/pagepool.h"
#include "runtime/descriptors.h"
#include "tests/client/connected.h"

namespace {

constexpr int64_t kPlenty = INT64_MAX;
std::atomic<int64_t> allocations_left = kPlenty;

}  // namespace

// NOLINTBEGIN(cppcoreguidelines-no-malloc,bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
void* operator new(size_t size) {
  void* memory = --allocations_left < 0 ? nullptr : std::malloc(size);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
void* operator new[](size_t size) { return operator new(size); }
void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept { return std::malloc(size); }
void* operator new[](size_t size, const std::nothrow_t& /*tag*/) noexcept { return std::malloc(size); }
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t /*size*/) noexcept { operator delete(memory); }
void operator delete[](void* memory) noexcept { operator delete(memory); }
void operator delete[](void* memory, size_t /*size*/) noexcept { operator delete(memory); }
/// The core of a client that has failed is leaked on purpose.
extern "C" int __lsan_is_turned_off() { return 1; }
// NOLINTEND(cppcoreguidelines-no-malloc,bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

namespace pagepool {
namespace {

using testing::HasSubstr;

/// Lets the whole process allocate only so many more times, for as long as it lives.
struct Shortage {
  explicit Shortage(int64_t allocations) { allocations_left = allocations; }
  ~Shortage() { allocations_left = kPlenty; }
  Shortage(const Shortage&) = delete;
  Shortage& operator=(const Shortage&) = delete;

  [[nodiscard]] static bool has_struck() { return allocations_left < 0; }
};

class OutOfMemory : public testing::Test {
 protected:
  static constexpr uint64_t kWords = 200;

  [[nodiscard]] Options options() const { return {.config = pool.config(), .name = "task", .timeout = 30s}; }

  /// Adds to each word of a new region under a shortage, and compares what it is told with what has landed.
  /// False if the memory sufficed.
  template <typename Send>
  bool adds_truthfully(int64_t allocations, Send send) {
    const std::string name = "r" + std::to_string(allocations);
    std::vector<Request> additions;
    bool has_struck = false;
    {
      Client client(options());
      const Region region = client.create_region(name, 8);
      for (uint32_t word = 0; word < kWords; ++word)
        additions.push_back(Request::fetch_add(region, word % 8, word * 8, 1));
      {
        const Shortage shortage(allocations);
        try {
          send(client, additions);
        } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the check below shows no effect.
        }
        has_struck = Shortage::has_struck();
      }
      for (const Request& addition : additions) {
        if (addition.status != Status::fenced) continue;
        EXPECT_THAT(client.explain(addition), HasSubstr("ran out of memory"));
        EXPECT_FALSE(addition.resolvable());
        doubts += addition.in_doubt ? 1 : 0;
      }
    }
    expect_truth(name, additions);
    return has_struck;
  }

  void expect_truth(const std::string& name, const std::vector<Request>& additions) {
    Client successor(options());
    successor.take_over_name();
    const Region region = successor.open_region(name);
    std::vector<Request> reads = additions;
    for (Request& read : reads) read = Request::fetch_add(region, read.page, read.offset, 0);
    ASSERT_TRUE(successor.run(reads));
    for (size_t word = 0; word < kWords; ++word) {
      const Request& told = additions[word];
      EXPECT_THAT(reads[word].previous, testing::AnyOf(told.ok() ? 1 : 0, told.ok() || told.in_doubt ? 1 : 0))
          << name << " gave " << to_string(told.status);
    }
    successor.drop_region(name);
  }

  /// Every one at first, and then more and more sparsely.
  static int64_t after(int64_t allocations) { return allocations + 1 + allocations / 8; }

  LocalPool pool{{"--servers", "2", "--shards", "1", "--memory", "128MiB"}};
  size_t doubts = 0;
};

TEST_F(OutOfMemory, ABatchSaysWhichWritesAreInDoubt) {
  const auto run = [](Client& client, std::span<Request> batch) { client.run(batch); };
  for (int64_t allocations = 0; adds_truthfully(allocations, run);) allocations = after(allocations);
  EXPECT_GT(doubts, 0);
}

TEST_F(OutOfMemory, OnTheLibrarysThreadEachSubmittedRequestStillCompletesOnce) {
  const auto submit = [](Client& client, std::span<Request> batch) {
    std::atomic<size_t> completed = 0;
    const size_t started = client.submit(batch, [&](Request& /*request*/) { ++completed; });
    while (completed < started) std::this_thread::sleep_for(1ms);
    client.flush();
    if (completed != started) std::abort();
  };
  // A thread's first submit() allocates more, which would shift the first failures past those of a later one.
  ASSERT_FALSE(adds_truthfully(kPlenty, submit));
  for (int64_t allocations = 0; adds_truthfully(allocations, submit);) allocations = after(allocations);
  EXPECT_GT(doubts, 0);
}

TEST_F(OutOfMemory, AFailureThatWasOvertakenIsStillRefusedAfterACallHasThrown) {
  int thrown = 0;
  bool has_struck = true;
  for (int64_t allocations = 0; has_struck; ++allocations) {
    Client client(options());
    const Region region = client.create_region("r" + std::to_string(allocations), 1);
    Request older = Request::fetch_or(region, 0, 0, 1);
    older.timeout = -1s;
    ASSERT_EQ(client.run(older), Status::invalid);
    older.timeout = {};
    ASSERT_TRUE(client.fetch_add(region, 0, 0, 1).ok());
    try {
      const Shortage shortage(allocations);
      client.run_unfinished({&older, 1});
      has_struck = Shortage::has_struck();
    } catch (const std::bad_alloc&) {
      ++thrown;
    }
    EXPECT_THAT(client.run(older), testing::AnyOf(Status::ambiguous, Status::fenced)) << allocations;
  }
  EXPECT_GT(thrown, 0);
}

TEST_F(OutOfMemory, AnIdleClientSaysSoAtItsNextCallAndANewOneGoesOn) {
  Client client(options());
  const Region region = client.create_region("r", 1);
  {
    const Shortage shortage(0);
    while (!Shortage::has_struck()) std::this_thread::sleep_for(1ms);
  }
  const Request addition = client.fetch_add(region, 0, 0, 1);
  EXPECT_EQ(addition.status, Status::fenced);
  EXPECT_FALSE(addition.in_doubt);
  std::array submitted{Request::fetch_add(region, 0, 0, 1)};
  std::atomic<size_t> completed = 0;
  EXPECT_EQ(client.submit(submitted, [&](Request& /*request*/) { ++completed; }), 1);
  client.flush();
  EXPECT_EQ(completed, 1);
  EXPECT_EQ(submitted[0].status, Status::fenced);
  EXPECT_THAT([&] { client.renew(); }, testing::ThrowsMessage<Error>(HasSubstr("ran out of memory")));
  std::deque<Client> others;
  for (uint64_t count = 0; count < 20; ++count) {
    Client& other = others.emplace_back(options());
    EXPECT_EQ(other.fetch_add(other.open_region("r"), 0, 0, 1).previous, count);
  }
}

TEST_F(OutOfMemory, AClientThatHasEndedGivesBackItsSockets) {
  const std::vector<int> before = extra_descriptors();
  {
    Client client(options());
    const Region region = client.create_region("r", 1);
    ASSERT_TRUE(client.fetch_add(region, 0, 0, 1).ok());
    const Shortage shortage(0);
    while (!Shortage::has_struck()) std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(extra_descriptors(), before);
}

TEST_F(OutOfMemory, InCACallKeepsItsStatusWithNoRoomForTheMessage) {
  const std::string config = pool.config();
  const pagepool_options given{.config = config.c_str()};
  pagepool_client* client = nullptr;
  ASSERT_EQ(pagepool_connect(&given, &client), PAGEPOOL_OK);
  pagepool_request addition = pagepool_fetch_add_request(nullptr, 0, 0, 1);
  pagepool_status status = PAGEPOOL_OK;
  {
    const Shortage shortage(0);
    while (!Shortage::has_struck()) std::this_thread::sleep_for(1ms);
    status = pagepool_run(client, &addition);
  }
  pagepool_close(client);
  EXPECT_EQ(status, PAGEPOOL_FENCED);
}

TEST_F(OutOfMemory, NoStepFromConnectingToClosingEndsTheProgram) {
  Client(options()).create_region("r", 1);
  const auto has_struck = [&](int64_t allocations) {
    Options own = options();
    const Shortage shortage(allocations);
    Page page{};
    try {
      own.context = std::make_shared<Context>();
      Client client(std::exchange(own, {}));
      const Region region = client.open_region("r");
      std::ignore = client.write(region, 0, page);
      std::ignore = client.read(region, 0, page);
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it names the cause.
    }
    return Shortage::has_struck();
  };
  int64_t allocations = 0;
  while (has_struck(allocations)) ++allocations;
  EXPECT_GT(allocations, 100);
}

}  // namespace
}  // namespace pagepool
