#include "client/bulk/conveyor.h"

namespace pagepool {

BlockPointer make_block() {
  auto block = std::make_unique_for_overwrite<Block>();
  block->count = 0;
  return block;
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
  lane.requests.clear();
  for (size_t i = 0; i < block.count; ++i) {
    lane.requests.push_back({.operation = operation_,
                             .region = bulk_.region.id,
                             .page = block.entries[i].page,
                             .into = block.pages[i].data(),
                             .from = block.pages[i].data(),
                             .operand = operation_ == Operation::restore ? block.entries[i].version : 0,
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
  Conveyor conveyor(bulk, Operation::read, take);
  for_each_written(bulk, pages, [&](Range stretch) {
    for (uint64_t page = stretch.first; page < stretch.end; ++page) conveyor.add(page);
  });
  conveyor.finish();
}

}  // namespace pagepool
