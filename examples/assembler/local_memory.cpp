#include "local_memory.h"

#include <cstring>

namespace pagepool::assembler {

void LocalMemory::run(std::span<Request> batch) {
  constexpr size_t kAhead = 16;  // As in the pool's cache, reads wait for memory together.
  for (size_t i = 0; i < batch.size(); ++i) {
    if (i + kAhead < batch.size()) {
      const Page& later = pages_.at(batch[i + kAhead].page);
      __builtin_prefetch(&later.version);
      __builtin_prefetch(&later.words.at(batch[i + kAhead].offset / sizeof(uint64_t)));
    }
    Request& request = batch[i];
    Page& page = pages_.at(request.page);
    std::unique_lock lock(page.mutex, std::defer_lock);
    if (!sealed_) lock.lock();
    request.status = apply(request, page);
    request.version = page.version;
  }
}

Status LocalMemory::apply(Request& request, Page& page) const {
  if (request.operation == Operation::read_range) {
    std::memcpy(request.into, &std::as_bytes(std::span(page.words))[request.offset], request.length);
    return Status::ok;
  }
  if (request.operation == Operation::read) {
    std::memcpy(request.into, page.words.data(), kPageSize);
    return Status::ok;
  }
  if (sealed_) return Status::sealed;
  if (request.operation == Operation::write_if && request.operand != page.version) return Status::conflict;
  if (request.operation == Operation::fetch_add) {
    uint64_t& word = page.words.at(request.offset / sizeof(uint64_t));
    request.previous = word;
    word += request.operand;
  } else {
    std::memcpy(page.words.data(), request.from, kPageSize);
  }
  ++page.version;
  return Status::ok;
}

}  // namespace pagepool::assembler
