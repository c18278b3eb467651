// Times what a server's new process does for each page: rebuilding its shards' indexes before it can join,
// and then comparing versions. The pages were first written in a random order, which is the slowest case.
#include <fcntl.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <numeric>
#include <random>

#include "runtime/block_supplier.h"
#include "server/copying/comparison.h"
#include "server/store/recovery.h"

namespace pagepool {
namespace {

/// So that no two shards share a cache line.
constexpr size_t kCounterfoilsApart = 16;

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

struct Times {
  Duration indexing{};
  Duration packing{};  ///< The partners share this out.
  Duration matching{};
};

/// Plays both ends of the comparison, after which the pages belong to the next id.
void compare(FramePool& frames, RetainedCopies& retained, uint64_t pages, Times& times) {
  const Placement run{.lineage = {.former = retained.shards().back()}};
  const auto old = retained.lend(run.lineage.former, kEverything, kNoShard).value().copies.lock();
  Copies own(frames, ShardId{raw(run.lineage.former) + 1});
  own.notes.set_standing({});
  const Instant began = clock_now();
  std::vector<Versions> chunks;
  for (Range rest{page_key(1, 0), page_key(1, pages)}; !rest.empty(); rest.first = chunks.back().range.end)
    chunks.push_back(pack_versions(old->pages, prefix_to_compare(old->pages, rest, UINT32_MAX).range));
  times.packing = clock_now() - began;
  for (const Versions& chunk : chunks) {
    const std::vector<PageVersion> wanted = unpack_versions(chunk).value();
    retained.reuse(chunk.range, run, false, wanted, own);
    POOL_CHECK(lacking_of(own.pages, chunk.range, wanted).empty(), "pages are missing");
  }
  times.matching = clock_now() - began - times.packing;
}

/// One start of a server. Returns each shard's times.
std::vector<Times> start(const std::vector<Descriptor>& files, std::span<uint64_t> counterfoils,
                         uint64_t pages, bool is_first) {
  const Instant began = clock_now();
  std::vector<Descriptor> own;
  for (const Descriptor& file : files) own.emplace_back(dup(file.get()));
  const BlockSupplier blocks(std::move(own), 0, pages / kBlockFrames + 1);
  std::vector<Times> times(files.size());
  std::vector<std::jthread> threads;
  for (size_t shard = 0; shard < files.size(); ++shard) {
    threads.emplace_back([&, shard] {
      blocks.source(shard).counterfoil = &counterfoils[shard * kCounterfoilsApart];
      FramePool frames(blocks.source(shard), pages);
      RetainedCopies retained;
      const Recovered found = recover_memory(frames, retained, {});
      times[shard].indexing = clock_now() - began;
      if (is_first) return write_pages(frames, pages);
      POOL_CHECK(frames.used() == pages, "{} pages are left: the memory {}", frames.used(), found.loss);
      for (uint64_t page = 0; page < pages; page += 101)
        POOL_CHECK(retained.find(page_key(1, page)).at(0).intact(), "page {} is damaged", page);
      compare(frames, retained, pages, times[shard]);
    });
  }
  threads.clear();
  return times;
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
  std::vector<uint64_t> counterfoils(shards * kCounterfoilsApart);
  start(files, counterfoils, pages, true);
  for (int round = 0; round < 3; ++round) {
    const std::vector<Times> times = start(files, counterfoils, pages, false);
    const auto slowest = [&](Duration Times::*step) {
      return seconds(std::ranges::max(times, {}, step).*step) * 1e9 / static_cast<double>(pages);
    };
    fmt::print(
        "{} shards of {} GiB, in ns for each page of one: indexing {:.1f}, packing {:.1f}, matching {:.1f}\n",
        shards, gibibytes, slowest(&Times::indexing), slowest(&Times::packing), slowest(&Times::matching));
  }
  return 0;
}

}  // namespace
}  // namespace pagepool

int main(int argc, char** argv) { return pagepool::run(argc, argv); }
