// Usage: time_native c++|c blocking|batched|asynchronous|singly|bytes REGION PAGES ROUNDS
// Each round writes new bytes to the pages, reads them back and checks them. It prints the two times in
// seconds, and then this process's CPU time for each.
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <ctime>
#include <random>
#include <vector>

#include "pagepool/pagepool.h"
#include "pagepool/pagepool.hpp"

namespace pagepool {
namespace {

constexpr std::chrono::microseconds kTimeout = std::chrono::seconds(10);

void require(bool condition, const char* problem) {
  if (!condition) throw std::runtime_error(problem);
}

class CppCalls {
 public:
  explicit CppCalls(const char* region)
      : client_({.timeout = kTimeout}), region_(client_.open_region(region)) {}

  Request write(uint64_t page, Request::Page from) const { return Request::write(region_, page, from); }
  Request read(uint64_t page, Request::Page into) const { return Request::read(region_, page, into); }
  void run(std::span<Request> batch) { client_.run(batch); }
  size_t submit(std::span<Request> batch, void (*done)(Request*)) {
    return client_.submit(batch, [done](Request& request) { done(&request); });
  }
  void flush() { client_.flush(); }
  void transfer_bytes(bool writes, uint64_t offset, std::span<std::byte> bytes) {
    std::vector<Request> batch =
        writes ? Request::write_bytes(region_, offset, bytes) : Request::read_bytes(region_, offset, bytes);
    require(client_.run(batch), "an access failed");
  }

 private:
  Client client_;
  Region region_;
};

class CCalls {
 public:
  explicit CCalls(const char* region) {
    const pagepool_options options{.timeout_us = kTimeout.count()};
    pagepool_client* client = nullptr;
    check(pagepool_connect(&options, &client));
    client_.reset(client);
    check(pagepool_open_region(client, region, &region_));
  }

  [[nodiscard]] pagepool_request write(uint64_t page, Request::Page from) const {
    return pagepool_write_request(&region_, page, from.data());
  }
  [[nodiscard]] pagepool_request read(uint64_t page, Request::Page into) const {
    return pagepool_read_request(&region_, page, into.data());
  }
  void run(std::span<pagepool_request> batch) {
    check(pagepool_run_batch(client_.get(), batch.data(), batch.size()));
  }
  size_t submit(std::span<pagepool_request> batch, pagepool_completion done) {
    size_t started = 0;
    check(pagepool_submit(client_.get(), batch.data(), batch.size(), done, &started));
    return started;
  }
  void flush() { check(pagepool_flush(client_.get())); }
  void transfer_bytes(bool writes, uint64_t offset, std::span<std::byte> bytes) {
    check(writes ? pagepool_write_bytes(client_.get(), &region_, offset, bytes.data(), bytes.size())
                 : pagepool_read_bytes(client_.get(), &region_, offset, bytes.data(), bytes.size()));
  }

 private:
  static void check(pagepool_status status) { require(status == PAGEPOOL_OK, pagepool_last_error()); }

  std::unique_ptr<pagepool_client, decltype(&pagepool_close)> client_{nullptr, &pagepool_close};
  pagepool_region region_{};
};

/// Keeps the client's window full: each completion submits the next request.
template <typename Calls, typename Access>
class Stream {
 public:
  Stream(Calls& calls, std::span<Access> accesses) : calls_(calls), accesses_(accesses) {}

  void run() {
    for (Access& access : accesses_) access.user = this;
    const size_t window = std::min(accesses_.size(), Options().max_in_flight);
    next_ = window;
    require(calls_.submit(accesses_.first(window), &on_done) == window, "the window was not free");
    while (done_ < accesses_.size()) calls_.flush();
    calls_.flush();
  }

 private:
  static void on_done(Access* access) {
    Stream& self = *static_cast<Stream*>(access->user);
    const size_t next = self.next_++;
    // One that is refused keeps the status `retry`, which fails the check.
    if (next < self.accesses_.size() && self.calls_.submit(self.accesses_.subspan(next, 1), &on_done) == 0)
      ++self.done_;
    ++self.done_;
  }

  Calls& calls_;
  std::span<Access> accesses_;
  std::atomic<size_t> next_ = 0;
  std::atomic<size_t> done_ = 0;
};

template <typename Calls>
void transfer(Calls& calls, std::string_view form, bool writes, std::span<std::byte> bytes) {
  if (form == "bytes") {
    constexpr size_t kOddOffset = 1001;
    calls.transfer_bytes(writes, 0, bytes.first(kOddOffset));
    return calls.transfer_bytes(writes, kOddOffset, bytes.subspan(kOddOffset));
  }
  std::vector<decltype(calls.read(0, bytes.first<kPageSize>()))> accesses(bytes.size() / kPageSize);
  for (size_t page = 0; page < accesses.size(); ++page) {
    const Request::Page buffer = bytes.subspan(page * kPageSize).first<kPageSize>();
    accesses[page] = writes ? calls.write(page, buffer) : calls.read(page, buffer);
  }
  if (form == "blocking") {
    for (auto& access : accesses) calls.run({&access, 1});
  } else if (form == "batched") {
    calls.run(accesses);
  } else if (form == "singly") {
    for (auto& access : accesses) {
      while (calls.submit({&access, 1}, [](auto* /*done*/) {}) == 0) calls.flush();
    }
    calls.flush();
  } else {
    Stream(calls, std::span(accesses)).run();
  }
  for (const auto& access : accesses)
    require(static_cast<Status>(access.status) == Status::ok, "an access failed");
}

/// By the clock, and of CPU.
template <typename Calls>
std::pair<double, double> seconds_to_transfer(Calls& calls, std::string_view form, bool writes,
                                              std::span<uint64_t> words) {
  const std::clock_t used = std::clock();
  const auto start = std::chrono::steady_clock::now();
  transfer(calls, form, writes, std::as_writable_bytes(words));
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
  return {taken.count(), static_cast<double>(std::clock() - used) / CLOCKS_PER_SEC};
}

template <typename Calls>
void time_rounds(Calls calls, std::string_view form, size_t pages, size_t rounds) {
  std::vector<uint64_t> written(pages * kPageSize / sizeof(uint64_t));
  std::vector<uint64_t> read(written.size());
  std::mt19937_64 random(std::random_device{}());
  std::ranges::generate(written, random);
  for (size_t round = 0; round < rounds; ++round) {
    for (uint64_t& word : written) ++word;
    const auto [writing, writing_cpu] = seconds_to_transfer(calls, form, true, written);
    const auto [reading, reading_cpu] = seconds_to_transfer(calls, form, false, read);
    require(read == written, "a page came back wrong");
    fmt::print("{} {} {} {}\n", writing, reading, writing_cpu, reading_cpu);
  }
}

}  // namespace
}  // namespace pagepool

int main(int argc, char** argv) {
  using namespace pagepool;
  try {
    require(argc == 6, "usage: time_native c++|c FORM REGION PAGES ROUNDS");
    if (std::string_view(argv[1]) == "c") {
      time_rounds(CCalls(argv[3]), argv[2], std::stoul(argv[4]), std::stoul(argv[5]));
    } else {
      time_rounds(CppCalls(argv[3]), argv[2], std::stoul(argv[4]), std::stoul(argv[5]));
    }
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "time_native: {}\n", error.what());
    return 1;
  }
}
