#include "client/bulk/conveyor.h"

#include <sys/mman.h>

#include <utility>

#include "base/check.h"

namespace pagepool {
namespace {

using BlockPair = std::array<Block, 2>;

/// Asks for one huge page. Direct I/O then pins a block and hands it to the disk as one piece, not as 256.
std::shared_ptr<BlockPair> map_pair() {
  constexpr size_t kMapped = 2 * sizeof(BlockPair);  // Room to align it.
  void* const mapping = ::mmap(nullptr, kMapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  void* start = mapping;
  size_t room = kMapped;
  std::align(sizeof(BlockPair), sizeof(BlockPair), start, room);
  ::madvise(start, sizeof(BlockPair), MADV_HUGEPAGE);
  // Otherwise a fork() could give a child the memory that the disk is reading into, and this process a copy.
  ::madvise(mapping, kMapped, MADV_WIPEONFORK);
  return {new (start) BlockPair, [mapping](BlockPair* /*pair*/) { ::munmap(mapping, kMapped); }};
}

/// Null once this thread's destructors have run, after which a program's own may still call the library.
std::weak_ptr<BlockPair>* half_used_pair() {
  thread_local bool is_gone = false;
  thread_local struct Kept {
    ~Kept() { is_gone = true; }
    std::weak_ptr<BlockPair> pair;
  } kept;
  return is_gone ? nullptr : &kept.pair;
}

}  // namespace

BlockPointer make_block() {
  std::weak_ptr<BlockPair>* const half_used = half_used_pair();
  if (const auto pair = half_used != nullptr ? std::exchange(*half_used, {}).lock() : nullptr)
    return {pair, &pair->back()};
  const auto pair = map_pair();
  if (half_used != nullptr) *half_used = pair;
  return {pair, &pair->front()};
}

void Conveyor::add(uint64_t page) {
  Block& block = *next();
  block.entries[block.count++].page = page;
  if (block.count == Block::kPages) send();
}

void Conveyor::send() {
  Block& block = *next();
  if (block.count == 0) return;
  Lane& lane = lanes_[sent_++ % lanes_.size()];
  POOL_CHECK(lane.unfinished == 0, "a block is used again while {} of its pages are under way",
             lane.unfinished.load());
  lane.requests.clear();
  for (size_t i = 0; i < block.count; ++i) {
    lane.requests.push_back(
        {.operation = operation_,
         .region = bulk_.region.id,
         .page = block.entries[i].page,
         .into = block.pages[i].data(),
         .from = block.pages[i].data(),
         .operand = operation_ == Operation::restore ? block.entries[i].version : bulk_.snapshot,
         .timeout = bulk_.timeout});
  }
  lane.unfinished = block.count;
  const size_t started = bulk_.client.submit(lane.requests, [&lane](Request& /*request*/) {
    if (--lane.unfinished == 0) lane.unfinished.notify_one();
  });
  // The program may have given its client few places, or be using them itself.
  bulk_.client.run(std::span(lane.requests).subspan(started));
  lane.unfinished -= block.count - started;
  if (sent_ - collected_ == lanes_.size()) collect_oldest();
}

void Conveyor::collect_oldest() {
  Lane& lane = lanes_[collected_++ % lanes_.size()];
  // Receives on this thread. The background one holds the client's lock as it does so, which starves send().
  while (bulk_.context != nullptr && lane.unfinished > 0) bulk_.context->poll(std::chrono::milliseconds(1));
  while (const size_t left = lane.unfinished) lane.unfinished.wait(left);
  Block& block = *lane.block;
  for (size_t i = 0; i < block.count; ++i) {
    const Request& request = lane.requests[i];
    const bool restored_before = request.status == Status::conflict && request.version == request.operand;
    if (!request.ok() && !restored_before) bulk_.fail(request);
    block.entries[i].version = request.version;
  }
  done_(lane.block);
  lane.block->count = 0;
}

void Conveyor::finish() {
  send();
  while (collected_ < sent_) collect_oldest();
}

void read_written(const Bulk& bulk, Range pages, const Conveyor::Done& take) {
  Conveyor conveyor(bulk, bulk.snapshot != 0 ? Operation::read_snapshot : Operation::read, take);
  for_each_written(bulk, pages, [&](Range stretch) {
    for (uint64_t page = stretch.first; page < stretch.end; ++page) conveyor.add(page);
  });
  conveyor.finish();
}

}  // namespace pagepool
