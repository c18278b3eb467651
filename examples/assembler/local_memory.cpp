#include "local_memory.h"

#include <cstring>

#include "pagepool/pagepool.hpp"

namespace pagepool::assembler {

void LocalMemory::run(std::span<Request> batch) {
  constexpr size_t kAhead = 16;  // As in the pool's cache, reads wait for memory together.
  for (size_t i = 0; i < batch.size(); ++i) {
    if (i + kAhead < batch.size()) {
      const Page& later = page_at(batch[i + kAhead].page);
      __builtin_prefetch(&later.version);
      __builtin_prefetch(&later.words.at(batch[i + kAhead].offset / sizeof(uint64_t)));
    }
    Request& request = batch[i];
    Page& page = page_at(request.page);
    std::unique_lock lock(page.mutex, std::defer_lock);
    if (!sealed_) lock.lock();
    request.status = apply(request, page);
    request.version = page.version;
  }
}

void LocalMemory::grow(uint64_t pages) {
  const std::lock_guard held(changing_);
  for (; region_.pages < pages; region_.pages += std::tuple_size_v<Block>)
    blocks_.at(region_.pages / std::tuple_size_v<Block>) = std::make_unique<Block>();
}

void LocalMemory::seal() {
  const std::lock_guard held(changing_);
  if (closed_.exchange(true)) return;
  for (uint64_t page = 0; page < region_.pages; ++page) {
    const std::lock_guard after_its_last_write(page_at(page).mutex);
  }
  sealed_ = true;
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
  if (closed_) throw Error(Status::sealed, "the memory is sealed");
  if (request.operation == Operation::write_if && request.operand != page.version) return Status::conflict;
  if (request.operation == Operation::fetch_add || request.operation == Operation::fetch_max) {
    uint64_t& word = page.words.at(request.offset / sizeof(uint64_t));
    request.previous = word;
    word =
        request.operation == Operation::fetch_add ? word + request.operand : std::max(word, request.operand);
  } else {
    std::memcpy(page.words.data(), request.from, kPageSize);
  }
  ++page.version;
  return Status::ok;
}

}  // namespace pagepool::assembler
