// Usage: time_native c++|c blocking|batched|asynchronous REGION PAGES ROUNDS
// Each round writes new bytes to the pages, reads them back and checks them, and prints the two times in
// seconds.
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <chrono>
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

template <typename Calls, typename Describe>
double seconds_to_transfer(Calls& calls, std::string_view form, std::span<std::byte> bytes,
                           Describe describe) {
  const auto start = std::chrono::steady_clock::now();
  std::vector<decltype(calls.read(0, bytes.first<kPageSize>()))> accesses(bytes.size() / kPageSize);
  for (size_t page = 0; page < accesses.size(); ++page) {
    accesses[page] = std::invoke(describe, calls, page, bytes.subspan(page * kPageSize).first<kPageSize>());
  }
  if (form == "blocking") {
    for (auto& access : accesses) calls.run({&access, 1});
  } else if (form == "batched") {
    calls.run(accesses);
  } else {
    Stream(calls, std::span(accesses)).run();
  }
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
  for (const auto& access : accesses)
    require(static_cast<Status>(access.status) == Status::ok, "an access failed");
  return taken.count();
}

template <typename Calls>
void time_rounds(Calls calls, std::string_view form, size_t pages, size_t rounds) {
  std::vector<uint64_t> written(pages * kPageSize / sizeof(uint64_t));
  std::vector<uint64_t> read(written.size());
  std::mt19937_64 random(std::random_device{}());
  std::ranges::generate(written, random);
  for (size_t round = 0; round < rounds; ++round) {
    for (uint64_t& word : written) ++word;
    const double writing =
        seconds_to_transfer(calls, form, std::as_writable_bytes(std::span(written)), &Calls::write);
    const double reading =
        seconds_to_transfer(calls, form, std::as_writable_bytes(std::span(read)), &Calls::read);
    require(read == written, "a page came back wrong");
    fmt::print("{} {}\n", writing, reading);
  }
}

}  // namespace
}  // namespace pagepool

int main(int argc, char** argv) {
  using namespace pagepool;
  try {
    require(argc == 6, "usage: time_native c++|c blocking|batched|asynchronous REGION PAGES ROUNDS");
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
