// One thread's batches of small operations on a region of zeros, through the public library. It then reads
// the region back, and counts each word that is not what those operations must have left.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <iostream>
#include <vector>

#include "base/mix.h"
#include "pagepool/pagepool.hpp"

namespace pagepool {
namespace {

using Clock = std::chrono::steady_clock;
using Record = std::array<uint64_t, 2>;

constexpr uint64_t kPageWords = kPageSize / sizeof(uint64_t);
constexpr uint32_t kSlotsInRange = 16;

struct Plan {
  std::string region;
  std::string kind;
  uint64_t operations = 0;
  uint64_t pages = 0;
  size_t batch = 0;
  Options client{.timeout = std::chrono::minutes(1)};
};

void run_all(Client& client, std::span<Request> batch) {
  if (client.run(batch)) return;
  const auto failed = std::ranges::find_if_not(batch, &Request::finished);
  if (failed != batch.end()) throw Error(failed->status, to_string(failed->status));
}

/// Each kind is a function of the operation's number, so that the check can work it all out again.
class Load {
 public:
  Load(Client& client, const Plan& plan)
      : client_(client),
        plan_(plan),
        region_(client.open_region(plan.region)),
        swaps_(plan.batch),
        added_(plan.batch) {}

  /// Returns a digest of what the operations found.
  uint64_t run() {
    uint64_t digest = 0;
    for (uint64_t first = 0; first < plan_.operations; first += plan_.batch) {
      const uint64_t count = std::min<uint64_t>(plan_.batch, plan_.operations - first);
      batch_.clear();
      for (uint64_t i = 0; i < count; ++i) batch_.push_back(request_for(first + i, i));
      run_all(client_, batch_);
      for (uint64_t i = 0; i < count; ++i) digest += mix_bits(first + i + batch_[i].previous);
    }
    return digest;
  }

  /// One client's writes to a page take effect in order, so each result and each word is known exactly.
  uint64_t count_wrong(uint64_t digest) {
    std::vector<uint64_t> words(plan_.pages * kPageWords);
    for (uint64_t number = 0; number < plan_.operations; ++number) {
      uint64_t word = word_for(number);
      if (tallies_) {
        const Tally added = tally_for(number);
        word = first_word_for(added.key);
        while (words[word] != 0 && words[word] != added.key) word += 2;
        words[word++] = added.key;
      }
      digest -= mix_bits(number + words[word]);
      if (!inserts_) {
        words[word] += addend_for(number);
      } else if (words[word] == 0) {
        std::ranges::copy(record_for(number), &words[word]);
      }
    }
    uint64_t wrong = digest != 0 ? 1 : 0;
    std::vector<std::array<uint64_t, kPageWords>> pages(256);
    for (uint64_t first = 0; first < plan_.pages; first += pages.size()) {
      batch_.clear();
      for (uint64_t i = 0; i < std::min(pages.size(), plan_.pages - first); ++i)
        batch_.push_back(Request::read(region_, first + i, std::as_writable_bytes(std::span(pages[i]))));
      run_all(client_, batch_);
      for (uint64_t i = 0; i < batch_.size() * kPageWords; ++i)
        wrong += pages[i / kPageWords][i % kPageWords] != words[first * kPageWords + i] ? 1 : 0;
    }
    return wrong;
  }

 private:
  [[nodiscard]] uint64_t word_for(uint64_t number) const {
    const uint64_t word = mix_bits(number) % (plan_.pages * kPageWords);
    return inserts_ ? word / 2 * 2 : word;
  }
  [[nodiscard]] static uint64_t addend_for(uint64_t number) { return 1 + number % 7; }
  [[nodiscard]] static Record record_for(uint64_t number) { return {mix_bits(~number) | 1U, number}; }

  /// There is a key for every two slots, and as many in each range.
  [[nodiscard]] Tally tally_for(uint64_t number) const {
    return {1 + mix_bits(number) % (plan_.pages * kPageWords / 4), addend_for(number)};
  }
  [[nodiscard]] uint64_t first_word_for(uint64_t key) const {
    return key % (plan_.pages * kPageWords / (2 * kSlotsInRange)) * 2 * kSlotsInRange;
  }

  [[nodiscard]] Request request_for(uint64_t number, size_t place) {
    if (tallies_) {
      const Tally& added = added_[place] = tally_for(number);
      const uint64_t first = first_word_for(added.key);
      return Request::tally(region_, first / kPageWords, first % kPageWords * sizeof first, kSlotsInRange,
                            added);
    }
    const uint64_t word = word_for(number);
    const auto offset = static_cast<uint32_t>(word % kPageWords * sizeof word);
    if (!inserts_) return Request::fetch_add(region_, word / kPageWords, offset, addend_for(number));
    Swap<Record>& swap = swaps_[place] = {.desired = record_for(number)};
    return Request::compare_swap(region_, word / kPageWords, offset, swap);
  }

  Client& client_;
  const Plan& plan_;
  Region region_;
  bool inserts_ = plan_.kind == "insert";
  bool tallies_ = plan_.kind == "tally";
  std::vector<Request> batch_;
  std::vector<Swap<Record>> swaps_;
  std::vector<Tally> added_;
};

/// Says `word` and waits for a line, so that the caller can read its meters while nothing runs.
void pause_at(std::string_view word) {
  std::cout << word << std::endl;
  std::cin.ignore(1);
}

int run(int count, char** words) {
  Plan plan;
  CLI::App app("Batches of small operations, with every result checked");
  app.add_option("--config", plan.client.config)->required();
  app.add_option("--region", plan.region)->required();
  app.add_option("--kind", plan.kind)->required()->check(CLI::IsMember({"add", "insert", "tally"}));
  app.add_option("--operations", plan.operations)->required();
  app.add_option("--pages", plan.pages)->required()->check(CLI::PositiveNumber);
  app.add_option("--batch", plan.batch)->required()->check(CLI::PositiveNumber);
  app.add_option("--in-flight", plan.client.max_in_flight);
  CLI11_PARSE(app, count, words);

  Client client(plan.client);
  Load load(client, plan);
  pause_at("ready");
  const Clock::time_point start = Clock::now();
  const uint64_t digest = load.run();
  pause_at(fmt::format("seconds {}", std::chrono::duration<double>(Clock::now() - start).count()));
  std::cout << "wrong " << load.count_wrong(digest) << '\n';
  return 0;
}

}  // namespace
}  // namespace pagepool

int main(int count, char** words) {
  try {
    return pagepool::run(count, words);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
