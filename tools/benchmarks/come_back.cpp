// Times what a server's new process does before it can join: mapping its shards' memory, and rebuilding their
// indexes. The pages were first written in a random order, which is the slowest case.
#include <fcntl.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <numeric>
#include <random>

#include "runtime/block_supplier.h"
#include "server/store/recovery.h"

namespace pagepool {
namespace {

void write_pages(FramePool& frames, uint64_t pages) {
  Copies copies(frames, ShardId{1});
  copies.notes.set_standing({});
  std::vector<PageKey> keys(pages);
  std::iota(keys.begin(), keys.end(), page_key(1, 0));
  std::ranges::shuffle(keys, std::mt19937_64(1));
  for (const PageKey key : keys) {
    const StoredPage page = StoredPage::unwritten(key);
    POOL_CHECK(copies.pages.put(key, {{Epoch{1}, 1}, page.stamp.checksum}, page.data), "the tmpfs is full");
  }
}

/// One start of a server. Returns how long it took until every shard had what the last start left.
Duration start(const std::vector<Descriptor>& files, uint64_t pages, bool is_first) {
  const Instant began = clock_now();
  std::vector<Descriptor> own;
  for (const Descriptor& file : files) own.emplace_back(dup(file.get()));
  const BlockSupplier blocks(std::move(own), 0, pages / kBlockFrames + 1);
  std::vector<Instant> ready(files.size());
  std::vector<std::jthread> threads;
  for (size_t shard = 0; shard < files.size(); ++shard) {
    threads.emplace_back([&, shard] {
      FramePool frames(blocks.source(shard), pages);
      RetainedCopies retained;
      const Recovered found = recover_memory(frames, retained, {});
      ready[shard] = clock_now();
      if (is_first) return write_pages(frames, pages);
      POOL_CHECK(frames.used() == pages, "{} pages are left: the memory {}", frames.used(), found.loss);
      for (uint64_t page = 0; page < pages; page += 101)
        POOL_CHECK(retained.find(page_key(1, page)).at(0).intact(), "page {} is damaged", page);
    });
  }
  threads.clear();
  return std::ranges::max(ready) - began;
}

int run(int argc, char** argv) {
  CLI::App app("Times how long a killed server takes to find its pages again.");
  std::string folder = "/dev/shm";
  uint64_t shards = 8;
  uint64_t gibibytes = 1;
  app.add_option("--memory-dir", folder, "A tmpfs")->capture_default_str();
  app.add_option("--shards", shards)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--gib", gibibytes, "Of each shard")->check(CLI::PositiveNumber)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  std::vector<Descriptor> files;
  while (files.size() < shards) files.push_back(open_file(folder, O_TMPFILE | O_RDWR));
  const uint64_t pages = (gibibytes << 30U) / kPageSize;
  start(files, pages, true);
  for (int round = 0; round < 3; ++round) {
    const double taken = seconds(start(files, pages, false));
    fmt::print("{} shards of {} GiB: {:.3f} s, or {:.1f} ns for each page of a shard\n", shards, gibibytes,
               taken, taken * 1e9 / static_cast<double>(pages));
  }
  return 0;
}

}  // namespace
}  // namespace pagepool

int main(int argc, char** argv) { return pagepool::run(argc, argv); }
