// Times dependent calls in turn, so that the machine's changes of pace fall on all of them.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <functional>
#include <numeric>
#include <pagepool/pagepool.hpp>
#include <random>
#include <vector>

namespace pagepool::trips {

struct Way {
  std::string name;
  std::function<void(uint64_t)> call;  ///< Given a random number. Throws at a wrong answer.
  std::vector<double> times_us;
};

/// Prints the median time of each.
inline void time_in_turn(std::vector<Way> ways) {
  constexpr int kTurns = 20;
  constexpr int kCallsInTurn = 200;
  std::mt19937_64 dice{std::random_device{}()};
  for (int turn = 0; turn < kTurns; ++turn) {
    for (Way& way : ways) {
      for (int count = 0; count < kCallsInTurn; ++count) {
        const auto start = std::chrono::steady_clock::now();
        way.call(dice());
        const std::chrono::duration<double, std::micro> time = std::chrono::steady_clock::now() - start;
        way.times_us.push_back(time.count());
      }
    }
  }
  for (Way& way : ways) {
    std::ranges::sort(way.times_us);
    fmt::print("{}_us {:.1f}\n", way.name, way.times_us[way.times_us.size() / 2]);
  }
}

/// Makes a region of that name, and reads single words of it.
inline Way small_reads(Client& client, const std::string& name) {
  constexpr uint64_t kPages = 8192;
  constexpr uint64_t kWordsInPage = kPageSize / sizeof(uint64_t);
  const Region region = client.create_region(name, kPages);
  std::vector<uint64_t> words(kPages * kWordsInPage);
  std::iota(words.begin(), words.end(), 0);
  std::vector<Request> writes;
  for (uint64_t page = 0; page < kPages; ++page) {
    const auto bytes = std::as_bytes(std::span(words).subspan(page * kWordsInPage, kWordsInPage));
    writes.push_back(Request::write(region, page, bytes.first<kPageSize>()));
  }
  if (!client.run(writes)) throw std::runtime_error("cannot fill the region");
  const auto read = [&client, region](uint64_t random) {
    const uint64_t word = random % (kPages * kWordsInPage);
    uint64_t found = 0;
    const Request done = client.read_range(region, word / kWordsInPage, word % kWordsInPage * sizeof word,
                                           std::as_writable_bytes(std::span(&found, 1)));
    if (!done.ok() || found != word) throw std::runtime_error(fmt::format("word {} is wrong", word));
  };
  return {name, read, {}};
}

}  // namespace pagepool::trips
