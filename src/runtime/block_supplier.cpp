#include "runtime/block_supplier.h"

#include <absl/container/btree_set.h>
#include <pthread.h>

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

}  // namespace

class BlockSupplier::Source final : public BlockSource {
 public:
  Source(BlockSupplier& supplier, Descriptor descriptor, size_t promised_blocks)
      : file(std::move(descriptor)), supplier_(supplier) {
    // A shard also has its root and its stock, and a thread has a block in its hands.
    const MutableBytes arena = file.map_more(promised_blocks + kMostStock + 2);
    if (arena.empty()) throw_errno("cannot map the memory for pages");
    root_ = arena.first(kBlockSize);
    const MemoryFile::Part root = file.part_at(root_);
    if (!(file.is_touched(root) ? file.fill(root) : file.prepare(root)))
      throw_errno("cannot get the memory for pages");
    for (std::byte* block = &arena[arena.size() - kBlockSize]; block != arena.data(); block -= kBlockSize)
      (file.is_touched(part_of(block)) ? inherited_ : vacant).push_back(block);
    held = inherited_.size();
    awaits_expectation_ = held > 0;
    holed_.insert(inherited_.rbegin(), inherited_.rend());
  }

  MutableBytes root() override { return root_; }
  std::vector<std::byte*> inherit() override { return std::exchange(inherited_, {}); }

  std::byte* acquire() override {
    std::unique_lock lock(supplier_.mutex_);
    ++acquired;
    wanted = std::min(wanted + 1, kMostStock);
    std::byte* block = stock.empty() ? prepare_block(lock) : take_stock();
    if (block == nullptr) return nullptr;
    ++held;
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
      last_release = clock_now();
      if (holed_.erase(block) == 0 && held + stock.size() < floor()) return stock.push_back(block);
      (awaits_expectation_ ? leftovers_ : released).push_back(block);
    }
    supplier_.work_.notify_one();
  }

  void discard(MutableBytes pages) override {
    std::byte* block = pages.data() - reinterpret_cast<uintptr_t>(pages.data()) % kBlockSize;
    if (held <= supplier_.resident_blocks_ && (!holed_.contains(block) || refill(pages))) {
      std::ranges::fill(pages, std::byte{});
    } else {
      holed_.insert(block);
      file.empty(locate(pages));
    }
  }

  bool refill(MutableBytes pages) override { return file.fill(locate(pages)); }

  void expect(size_t blocks) override {
    const std::lock_guard lock(supplier_.mutex_);
    announced = blocks;
    awaits_expectation_ = false;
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

  [[nodiscard]] MemoryFile::Part part_of(std::byte* block) const { return file.part_at({block, kBlockSize}); }

  [[nodiscard]] std::byte* take_stock() {
    std::byte* block = pop(stock);
    clear_stock = std::min(clear_stock, stock.size());
    return block;
  }

  void add_stock(std::byte* block, bool is_clear) {
    stock.push_back(block);
    if (is_clear) std::swap(stock[clear_stock++], stock.back());
  }

  /// Whether prepare_block() would give one that has never held a page, or has been emptied since.
  [[nodiscard]] bool is_next_clear() const {
    return leftovers_.empty() && (!vacant.empty() || released.empty());
  }
  /// It waits while blocks are being released, so as to take nothing from a drain.
  [[nodiscard]] bool has_stock_to_wipe() const {
    return clear_stock < stock.size() && clock_now() - last_release >= supplier_.quiet_before_wiping_;
  }

  /// Null if the system has no memory. It gives up the lock meanwhile.
  [[nodiscard]] std::byte* prepare_block(std::unique_lock<std::mutex>& lock) {
    if (!leftovers_.empty()) vacant.push_back(pop(leftovers_));
    if (vacant.empty() && !released.empty()) vacant.push_back(pop(released));
    if (vacant.empty()) {
      const MutableBytes arena = file.map_more(kArenaBlocks);
      for (size_t end = arena.size(); end > 0; end -= kBlockSize) vacant.push_back(&arena[end - kBlockSize]);
    }
    if (vacant.empty()) return nullptr;
    const MemoryFile::Part block = part_of(pop(vacant));
    lock.unlock();
    const bool is_ready = file.prepare(block);
    lock.lock();
    if (!is_ready) vacant.push_back(block.bytes.data());
    return is_ready ? block.bytes.data() : nullptr;
  }

  /// Keeps a quarter of what the shard took since the last review.
  void review() {
    reviews_since_expected = announced < expected ? reviews_since_expected + 1 : 0;
    if (reviews_since_expected > kReviewsBeforeShrinking) expected = announced;
    urgent = std::min(urgent, expected);
    wanted = std::min(kIdleStock + std::exchange(acquired, 0) / 4, kMostStock);
    while (stock.size() > goal()) released.push_back(take_stock());
    while (!awaits_expectation_ && leftovers_.size() > shortfall()) released.push_back(pop(leftovers_));
  }

  [[nodiscard]] size_t floor() const { return std::max(expected, supplier_.resident_blocks_); }
  /// Growth that was expected needs no stock beyond it, however quickly it comes.
  [[nodiscard]] size_t goal() const { return held < floor() ? floor() - held : wanted; }
  [[nodiscard]] size_t shortfall() const { return lacking_of(goal()); }
  [[nodiscard]] size_t urgent_shortfall() const {
    const size_t soon = std::max(urgent, supplier_.resident_blocks_);
    return lacking_of(std::min(goal(), std::max(wanted, soon - std::min(soon, held))));
  }

  MemoryFile file;
  std::vector<std::byte*> stock;
  size_t clear_stock = 0;  ///< So many of the first of those have no page's bytes in them.
  Instant last_release{};
  std::vector<std::byte*> released;
  std::vector<std::byte*> vacant;  ///< Addresses with no memory behind them.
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
  [[nodiscard]] MemoryFile::Part locate(MutableBytes pages) const {
    const std::lock_guard lock(supplier_.mutex_);
    return file.part_at(pages);
  }

  BlockSupplier& supplier_;
  MutableBytes root_;
  std::vector<std::byte*> inherited_;
  /// Inherited blocks that hold nothing. They were the last process's reserve, and need no new memory.
  std::vector<std::byte*> leftovers_;
  bool awaits_expectation_ = false;    ///< It has yet to hear how many of those it needs.
  absl::btree_set<std::byte*> holed_;  ///< Those held of which some pages may have been discarded.
};

BlockSupplier::BlockSupplier(std::vector<Descriptor> files, size_t resident_blocks, size_t promised_blocks,
                             Duration quiet_before_wiping)
    : resident_blocks_(resident_blocks), quiet_before_wiping_(quiet_before_wiping) {
  for (Descriptor& file : files)
    sources_.push_back(std::make_unique<Source>(*this, std::move(file), promised_blocks));
  while (threads_.size() < sources_.size()) threads_.emplace_back([this] { run(); });
}

BlockSupplier::~BlockSupplier() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

BlockSource& BlockSupplier::source(size_t shard) const { return *sources_.at(shard); }

bool BlockSupplier::restock(Source& source, std::unique_lock<std::mutex>& lock) {
  ++source.coming;
  const bool is_clear = source.is_next_clear();
  std::byte* block = source.prepare_block(lock);
  --source.coming;
  if (block != nullptr) source.add_stock(block, is_clear);
  return block != nullptr;
}

bool BlockSupplier::wipe_a_block(std::unique_lock<std::mutex>& lock) {
  const auto found = std::ranges::find_if(sources_, &Source::has_stock_to_wipe);
  if (found == sources_.end()) return false;
  Source& source = **found;
  std::byte* block = source.take_stock();
  ++source.coming;
  lock.unlock();
  std::fill_n(block, kBlockSize, std::byte{});
  lock.lock();
  --source.coming;
  source.add_stock(block, true);
  return true;
}

bool BlockSupplier::do_one_job(std::unique_lock<std::mutex>& lock, Instant& rests_until) {
  Source& fullest =
      **std::ranges::max_element(sources_, {}, [](const auto& source) { return source->released.size(); });
  const bool frees = !fullest.released.empty();
  if (frees) {
    const MemoryFile::Part block = fullest.part_of(pop(fullest.released));
    lock.unlock();
    fullest.file.empty(block);
    lock.lock();
    fullest.vacant.push_back(block.bytes.data());
  }
  Source& neediest = **std::ranges::max_element(sources_, {}, [](const auto& source) {
    return std::pair(source->urgent_shortfall(), source->shortfall());
  });
  if (neediest.urgent_shortfall() > 0) return restock(neediest, lock) || frees;
  const Instant began = clock_now();
  if (began < rests_until) return frees;
  const bool has_restocked = neediest.shortfall() > 0 && restock(neediest, lock);
  if (!has_restocked && !wipe_a_block(lock)) return frees;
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
