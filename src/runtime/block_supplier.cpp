#include "runtime/block_supplier.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>

#include "runtime/system.h"

namespace pagepool {
namespace {

constexpr size_t kArenaBlocks = 512;
constexpr size_t kIdleStock = 2;
constexpr size_t kMostStock = 32;
constexpr Duration kReviewInterval = 200ms;
/// Giving gigabytes back keeps the shards' cores busy, and one that has just been emptied still has clients
/// to redirect.
constexpr int kReviewsBeforeShrinking = 5;
/// Clearing a block takes the core from a shard. So after one that can wait, a thread rests this many times
/// as long.
constexpr int kRestForWork = 7;

std::byte* pop(std::vector<std::byte*>& blocks) {
  std::byte* block = blocks.back();
  blocks.pop_back();
  return block;
}

/// Not MADV_POPULATE_WRITE, which holds the whole address space's lock, for milliseconds in a VM. From
/// Linux 6.4 a fault locks only its own mapping, so a shard's malloc() does not wait for it.
void populate(volatile std::byte* block) {
  for (size_t offset = 0; offset < kBlockSize; offset += kPageSize) block[offset] = std::byte{};
}

}  // namespace

class BlockSupplier::Source final : public BlockSource {
 public:
  explicit Source(BlockSupplier& supplier) : supplier_(supplier) {}

  std::byte* acquire() override {
    std::unique_lock lock(supplier_.mutex_);
    ++acquired;
    ++held;
    wanted = std::min(wanted + 1, kMostStock);
    std::byte* block = stock.empty() ? supplier_.take_vacant() : pop(stock);
    // A thread that is woken for nothing still takes some shard's core, and then this lock.
    const bool is_short = urgent_shortfall() > 0;
    lock.unlock();
    if (is_short) supplier_.work_.notify_one();
    return block;
  }

  void release(std::byte* block) override {
    {
      const std::lock_guard lock(supplier_.mutex_);
      --held;
      if (held + stock.size() < floor()) return stock.push_back(block);
      supplier_.released_.push_back(block);
    }
    supplier_.work_.notify_one();
  }

  /// madvise() rounds a length up to the system's pages. Where those are 64 KiB, that would wipe neighbours.
  void discard(MutableBytes pages) override {
    if (held <= supplier_.resident_blocks_) return;
    const auto unit = static_cast<size_t>(getpagesize());
    void* first = pages.data();
    size_t size = pages.size();
    if (std::align(unit, unit, first, size) != nullptr) madvise(first, size - size % unit, MADV_DONTNEED);
  }

  void expect(size_t blocks) override {
    const std::lock_guard lock(supplier_.mutex_);
    announced = blocks;
    // A shard that holds pages and takes no more has accesses to serve, and is only asked for a reserve.
    const bool hurries = held == 0 || wanted > kIdleStock;
    if (blocks <= (hurries ? urgent : expected)) return;
    expected = std::max(expected, blocks);
    if (hurries) urgent = blocks;
    supplier_.work_.notify_all();
  }

  bool has_resident_block() override {
    const std::lock_guard lock(supplier_.mutex_);
    return !stock.empty();
  }

  /// Keeps a quarter of what the shard took since the last review.
  void review() {
    reviews_since_expected = announced < expected ? reviews_since_expected + 1 : 0;
    if (reviews_since_expected > kReviewsBeforeShrinking) expected = announced;
    urgent = std::min(urgent, expected);
    wanted = std::min(kIdleStock + std::exchange(acquired, 0) / 4, kMostStock);
    while (stock.size() > goal()) supplier_.released_.push_back(pop(stock));
  }

  [[nodiscard]] size_t floor() const { return std::max(expected, supplier_.resident_blocks_); }
  /// Growth that was expected needs no stock beyond it, however quickly it comes.
  [[nodiscard]] size_t goal() const { return held < floor() ? floor() - held : wanted; }
  [[nodiscard]] size_t shortfall() const { return lacking_of(goal()); }
  [[nodiscard]] size_t urgent_shortfall() const {
    const size_t soon = std::max(urgent, supplier_.resident_blocks_);
    return lacking_of(std::min(goal(), std::max(wanted, soon - std::min(soon, held))));
  }

  std::vector<std::byte*> stock;
  size_t wanted = kIdleStock;
  size_t coming = 0;
  size_t acquired = 0;
  size_t held = 0;
  size_t expected = 0;
  size_t urgent = 0;     ///< Of those expected.
  size_t announced = 0;  ///< `expected` falls to this only after a while.
  int reviews_since_expected = 0;

 private:
  [[nodiscard]] size_t lacking_of(size_t aim) const { return aim - std::min(aim, stock.size() + coming); }

  BlockSupplier& supplier_;
};

BlockSupplier::BlockSupplier(size_t shards, size_t resident_blocks, size_t promised_blocks)
    : resident_blocks_(resident_blocks), sources_(shards) {
  // A shard also has its stock, and each thread has a block in its hands.
  if (!add_arena(shards * (promised_blocks + kMostStock + 1))) throw_errno("cannot map the memory for pages");
  for (auto& source : sources_) source = std::make_unique<Source>(*this);
  while (threads_.size() < shards) threads_.emplace_back([this] { run(); });
}

BlockSupplier::~BlockSupplier() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  for (const MutableBytes arena : arenas_) munmap(arena.data(), arena.size());
}

BlockSource& BlockSupplier::source(size_t shard) const { return *sources_.at(shard); }

bool BlockSupplier::add_arena(size_t blocks) {
  size_t size = (blocks + 1) * kBlockSize;  // One more, to align the rest.
  void* arena =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (arena == MAP_FAILED) return false;
  arenas_.emplace_back(static_cast<std::byte*>(arena), size);
  madvise(arena, size, MADV_HUGEPAGE);
  // A core dump with the pages in it would take minutes, while clients wait for the process to die.
  madvise(arena, size, MADV_DONTDUMP);
  auto* first = static_cast<std::byte*>(std::align(kBlockSize, blocks * kBlockSize, arena, size));
  for (size_t block = blocks; block-- > 0;) vacant_.push_back(first + block * kBlockSize);
  return true;
}

std::byte* BlockSupplier::take_vacant() {
  if (!vacant_.empty()) return pop(vacant_);
  if (!released_.empty()) return pop(released_);
  return add_arena(kArenaBlocks) ? pop(vacant_) : nullptr;
}

bool BlockSupplier::restock(Source& source, std::unique_lock<std::mutex>& lock) {
  std::byte* block = take_vacant();
  if (block == nullptr) return false;
  ++source.coming;
  lock.unlock();
  populate(block);
  lock.lock();
  --source.coming;
  source.stock.push_back(block);
  return true;
}

bool BlockSupplier::do_one_job(std::unique_lock<std::mutex>& lock, Instant& rests_until) {
  const bool frees = !released_.empty();
  if (frees) {
    std::byte* block = pop(released_);
    lock.unlock();
    madvise(block, kBlockSize, MADV_DONTNEED);
    lock.lock();
    vacant_.push_back(block);
  }
  Source& neediest = **std::ranges::max_element(sources_, {}, [](const auto& source) {
    return std::pair(source->urgent_shortfall(), source->shortfall());
  });
  if (neediest.urgent_shortfall() > 0) return restock(neediest, lock) || frees;
  const Instant began = clock_now();
  if (neediest.shortfall() == 0 || began < rests_until || !restock(neediest, lock)) return frees;
  rests_until = began + std::min((clock_now() - began) * (1 + kRestForWork), kReviewInterval);
  return true;
}

void BlockSupplier::run() {
  pthread_setname_np(pthread_self(), "blocks");
  // So that waking this thread never takes the core from the shard that woke it.
  const sched_param priority{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &priority);

  std::unique_lock lock(mutex_);
  for (Instant rests_until{}; !stopping_;) {
    const Instant now = clock_now();
    if (now >= next_review_) {
      for (const auto& source : sources_) source->review();
      next_review_ = now + kReviewInterval;
    }
    if (!do_one_job(lock, rests_until))
      work_.wait_for(lock, now < rests_until ? rests_until - now : kReviewInterval);
    // A shard that shares this core waits for one block at most.
    lock.unlock();
    sched_yield();
    lock.lock();
  }
}

}  // namespace pagepool
