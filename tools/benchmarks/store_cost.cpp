// What a write costs the stores of its primary and its backup, with no network: store-cost add|write COUNT.
// Under callgrind it gives a count of instructions that a busy machine does not disturb.
#include <fmt/core.h>

#include <chrono>
#include <random>
#include <string>

#include "server/store/recovery.h"
#include "tests/server/heap_blocks.h"

namespace pagepool {
namespace {

constexpr uint64_t kPages = 16'384;
constexpr ShardId kOwner{1};

struct Store {
  Store() { start_empty(frames, {}); }

  HeapBlocks blocks;
  FramePool frames{blocks, 2 * kPages};
  Copies copies{frames, kOwner};
};

class Pair {
 public:
  Pair() {
    for (PageKey key = 0; key < kPages; ++key) {
      const PageStamp stamp{{Epoch{1}, 1}, page_checksum(key, page_)};
      for (Store* store : {&primary_, &backup_})
        POOL_CHECK(store->copies.put(key, stamp, page_, {}), "no memory");
    }
  }

  /// The pages of a batch differ, so no write builds on an unfinished one.
  [[gnu::noinline]] void run_batch(bool adds) {
    PageKey key = random_() % kPages;
    const uint64_t stride = random_() | 1U;
    for (UnfinishedWrite& write : batch_) draft(write, key = (key + stride) % kPages, adds);
    for (const UnfinishedWrite& write : batch_) replicate(write);
    for (UnfinishedWrite& write : batch_) {
      POOL_CHECK(primary_.copies.finish(write), "no memory");
      primary_.copies.drafts.erase(write);
    }
    for (Store* store : {&primary_, &backup_}) {
      while (sequence_ % 4096 == 0 && store->copies.records.sweep([](const WriteRecord&) { return true; })) {
      }
    }
  }

  [[nodiscard]] bool is_right() const {
    uint64_t versions = 0;
    for (PageKey key = 0; key < kPages; ++key) {
      for (const Store* store : {&primary_, &backup_}) {
        const StoredPage page = store->copies.pages.find(key).value_or(StoredPage::unwritten(key));
        if (page.intact()) versions += page.stamp.version.count;
      }
    }
    return versions == 2 * (kPages + sequence_);
  }

  [[nodiscard]] uint64_t writes() const { return sequence_; }

 private:
  void draft(UnfinishedWrite& write, PageKey key, bool adds) {
    const StoredPage before = primary_.copies.pages.find(key).value_or(StoredPage{});
    write.id = ++sequence_;
    write.base = before.stamp.version;
    write.record.key = key;
    write.record.client = ClientId{1};
    write.record.sequence = sequence_;
    write.record.version = write.base.count + 1;
    write.record.findings.clear();
    write.patches.clear();
    if (adds) {
      const uint64_t sum = write.record.findings.emplace_back(word_at(before.data, 0)) + 1;
      Step{Operation::write_range, 0, std::as_bytes(std::span(&sum, 1))}.append_to(write.patches);
    }
    write.stamp = {{Epoch{1}, write.record.version},
                   adds ? before.checksum_after(write.patches) : before.stamp.checksum};
    POOL_CHECK(primary_.copies.drafts.add(kOwner, write, adds ? Bytes{} : Bytes(page_)), "no memory");
  }

  void replicate(const UnfinishedWrite& write) {
    Copies& copies = backup_.copies;
    POOL_CHECK(write.page != nullptr ? copies.put(write.record.key, write.stamp, page_, {&write.record, 1})
                                     : copies.patch(write.base, write.stamp, write.patches, write.record),
               "no memory");
  }

  Store primary_;
  Store backup_;
  PageBuffer page_{};
  std::array<UnfinishedWrite, 64> batch_;
  std::mt19937_64 random_{std::random_device{}()};
  uint64_t sequence_ = 0;
};

}  // namespace
}  // namespace pagepool

int main(int count, char** words) {
  const std::vector<std::string> arguments(words + 1, words + count);
  if (arguments.size() != 2 || (arguments[0] != "add" && arguments[0] != "write")) {
    fmt::print(stderr, "usage: store-cost add|write COUNT\n");
    return 2;
  }
  pagepool::Pair pair;
  const auto start = std::chrono::steady_clock::now();
  for (const uint64_t writes = std::stoull(arguments[1]); pair.writes() < writes;)
    pair.run_batch(arguments[0] == "add");
  const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - start;
  fmt::print("{}_ns {:.0f}\n", arguments[0], took.count() / static_cast<double>(pair.writes()));
  return pair.is_right() ? 0 : 1;
}
