// Finishes batches by random sequences of calls, and counts every write. No check depends on which calls time
// out: a page's versions must be those of its batch's order, whatever has happened.
#include <gtest/gtest.h>

#include <atomic>
#include <csignal>
#include <map>
#include <random>
#include <thread>

#include "base/time.h"
#include "pagepool/pagepool.h"
#include "pagepool/pagepool.hpp"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

using Requests = std::span<Request>;

constexpr uint64_t kRounds = 150;
constexpr uint64_t kPagesInRound = 3;
/// Values of `max_in_flight`: one with room for every batch, and one that cuts most.
constexpr std::array<size_t, 2> kPlaces{1024, 3};

/// Of submitted requests. A completion in C has no context.
std::atomic<size_t> completions_begun = 0;

/// The calls of one language.
struct Language {
  size_t places = 0;
  std::function<bool(Requests)> run;
  std::function<bool(Requests)> run_unfinished;
  std::function<void(Request&)> run_one;
  std::function<size_t(Requests)> submit;
  std::function<void()> flush;
};

/// One batch on pages of its own, in the order of its pages.
class MixedRound {
 public:
  MixedRound(const LocalPool& pool, const Language& calls, const Region& region, uint64_t seed)
      : pool_(pool), calls_(calls), random_(seed) {
    const size_t size = 1 + below(below(2) == 0 ? 2 : kLongest);
    const bool has_conflicts = below(3) == 0;
    for (uint64_t page = seed * kPagesInRound; batch_.size() < size;) {
      if (below(4) == 0 && (page + 1) % kPagesInRound != 0) ++page;
      batch_.push_back(draw_request(region, page, has_conflicts));
    }
  }

  /// Stops where the program has been told that the batch is over, after which it would be new work.
  void play() {
    const auto first = static_cast<Call>(below(3));
    bool is_over = make(first, batch_);
    for (size_t calls = below(8); calls > 0 && !is_over; --calls) {
      const auto call = static_cast<Call>(below(4));
      const Requests part = below(2) == 0 ? batch_ : draw_pages();
      resubmitted_ = resubmitted_ || call == Call::kSubmit;
      // Given nothing that has failed, submit() means new work.
      if (call == Call::kSubmit && std::ranges::all_of(part, &Request::ok)) continue;
      is_over = make(call, part) && call == first && part.size() == batch_.size();
    }
    for (Request& request : batch_) request.timeout = 1min;
    calls_.run_unfinished(batch_);
  }

  void check(Client& witness, const Region& region) const {
    std::map<uint64_t, uint64_t> writes;
    for (const Request& request : batch_) {
      ASSERT_EQ(request.status, request.operation == Operation::compare_swap ? Status::conflict : Status::ok);
      uint64_t& count = writes[request.page];
      if (request.operation == Operation::fetch_add || request.operation == Operation::write) {
        ASSERT_EQ(request.version, ++count);
      } else if (resubmitted_) {
        ASSERT_GE(request.version, count);
      } else {
        ASSERT_EQ(request.version, count);
      }
    }
    std::array<std::byte, 1> found{};
    for (const auto& [page, count] : writes)
      ASSERT_EQ(witness.read_range(region, page, 0, found).version, count);
  }

  size_t doubts = 0;
  size_t refusals = 0;
  size_t cuts = 0;

 private:
  enum class Call : uint8_t { kRun, kRunUnfinished, kSubmit, kSingles };
  static constexpr size_t kLongest = 12;

  size_t below(size_t end) { return random_() % end; }

  Request draw_request(const Region& region, uint64_t page, bool may_conflict) {
    const size_t kind = below(6);
    if (kind == 0) return Request::read_range(region, page, 0, found_.at(batch_.size()));
    if (kind == 1) return Request::write(region, page, zeros_);
    if (kind == 2 && may_conflict)
      return Request::compare_swap(region, page, 0, swaps_.at(batch_.size()) = {kNever, 1});
    return Request::fetch_add(region, page, 0, 1);
  }

  /// All that one page has. Calls on parts of a page could put those parts in any order.
  Requests draw_pages() {
    return std::ranges::equal_range(batch_, batch_[below(batch_.size())].page, {}, &Request::page);
  }

  bool make(Call call, Requests part) {
    const size_t weather = below(4);  // Stopped servers, a timeout that races the answer, or calm.
    const std::string server = below(2) == 0 ? "s0" : "s1";
    const std::chrono::microseconds racing(20 + below(200));
    for (Request& request : part) request.timeout = weather < 2 ? 2ms : weather == 2 ? racing : 1min;
    const bool leaves_in_flight = weather == 3 && below(2) == 0;
    if (weather < 2) pool_.signal(server, SIGSTOP);
    bool succeeded = false;
    if (call == Call::kRun) succeeded = calls_.run(part);
    if (call == Call::kRunUnfinished) succeeded = calls_.run_unfinished(part);
    if (call == Call::kSingles) run_singly(part);
    if (call == Call::kSubmit) {
      submit(part, leaves_in_flight);
      if (leaves_in_flight && calls_.run_unfinished(part)) {
        EXPECT_TRUE(std::ranges::all_of(part, &Request::ok));
      }
      calls_.flush();
    }
    if (weather < 2) pool_.signal(server, SIGCONT);
    doubts += std::ranges::count(part, Status::in_doubt, &Request::status);
    refusals += std::ranges::count(part, Status::ambiguous, &Request::status);
    return succeeded;
  }

  /// Sometimes it waits between the parts, and sometimes it gives the rest up.
  void submit(Requests rest, bool leaves_in_flight) {
    const bool flushes = below(2) == 0 && !leaves_in_flight;
    const size_t left = below(4) == 0 ? below(rest.size()) : 0;
    const size_t whole = rest.size();
    completions_begun = 0;
    while (rest.size() > left) {
      const size_t most_in_flight = whole - rest.size() - completions_begun;
      const size_t started = calls_.submit(rest);
      ASSERT_GE(started + most_in_flight, std::min(rest.size() + most_in_flight, calls_.places))
          << "it left a place free";
      cuts += started > 0 && started < rest.size() ? 1 : 0;
      rest = rest.subspan(started);
      flushes ? calls_.flush() : std::this_thread::yield();
    }
  }

  void run_singly(Requests part) const {
    for (Request& request : part) {
      if (request.status != Status::ambiguous && !request.finished()) calls_.run_one(request);
      if (!request.finished()) return;
    }
  }

  static constexpr uint64_t kNever = UINT64_MAX;

  const LocalPool& pool_;
  const Language& calls_;
  std::mt19937_64 random_;
  std::vector<Request> batch_;
  std::array<std::array<std::byte, 8>, kLongest> found_{};
  std::array<Swap<uint64_t>, kLongest> swaps_{};
  std::array<std::byte, kPageSize> zeros_{};
  bool resubmitted_ = false;  ///< submit() runs every read and conflict again, so those may be later.
};

class MixedCalls : public testing::TestWithParam<size_t> {
 protected:
  void play(const Language& calls) {
    size_t doubts = 0;
    size_t refusals = 0;
    size_t cuts = 0;
    for (uint64_t seed = 0; seed < kRounds; ++seed) {
      SCOPED_TRACE("seed " + std::to_string(seed));
      MixedRound round(pool, calls, region, seed);
      round.play();
      ASSERT_NO_FATAL_FAILURE(round.check(witness, region));
      doubts += round.doubts;
      refusals += round.refusals;
      cuts += round.cuts;
    }
    EXPECT_GT(doubts, 0);
    EXPECT_GT(refusals, 0);
    EXPECT_EQ(cuts > 0, GetParam() == kPlaces.back());
  }

  LocalPool pool{{"--servers", "2", "--memory", "64MiB", "--set", "silence=30s", "--set", "host_lease=60s",
                  "--set", "link_timeout=20s"}};
  Client witness{{.config = pool.config(), .timeout = 1min}};
  Region region = witness.create_region("table", kRounds* kPagesInRound);
};

TEST_P(MixedCalls, EachWriteLandsOnceAndInOrderInCpp) {
  Client client({.config = pool.config(), .max_in_flight = GetParam()});
  client.open_region("table");
  play({GetParam(), [&](Requests batch) { return client.run(batch); },
        [&](Requests batch) { return client.run_unfinished(batch); }, [&](Request& one) { client.run(one); },
        [&](Requests batch) { return client.submit(batch, [](Request& /*done*/) { ++completions_begun; }); },
        [&] { client.flush(); }});
}

TEST_P(MixedCalls, EachWriteLandsOnceAndInOrderInC) {
  const std::string config = pool.config();
  const pagepool_options options{.config = config.c_str(), .max_in_flight = GetParam()};
  pagepool_client* client = nullptr;
  ASSERT_EQ(pagepool_connect(&options, &client), PAGEPOOL_OK);
  const std::unique_ptr<pagepool_client, void (*)(pagepool_client*)> closer(client, pagepool_close);
  pagepool_region opened{};
  ASSERT_EQ(pagepool_open_region(client, "table", &opened), PAGEPOOL_OK);
  const auto in_c = [](Request* first) { return reinterpret_cast<pagepool_request*>(first); };
  play({GetParam(),
        [&](Requests batch) {
          return pagepool_run_batch(client, in_c(batch.data()), batch.size()) == PAGEPOOL_OK;
        },
        [&](Requests batch) {
          return pagepool_run_unfinished(client, in_c(batch.data()), batch.size()) == PAGEPOOL_OK;
        },
        [&](Request& one) { pagepool_run(client, in_c(&one)); },
        [&](Requests batch) {
          size_t started = 0;
          pagepool_submit(
              client, in_c(batch.data()), batch.size(),
              [](pagepool_request* /*done*/) { ++completions_begun; }, &started);
          return started;
        },
        [&] { pagepool_flush(client); }});
}

INSTANTIATE_TEST_SUITE_P(Places, MixedCalls, testing::ValuesIn(kPlaces));

}  // namespace
}  // namespace pagepool
