#include "local_memory.h"

#include <cstring>

namespace pagepool::assembler {

void LocalMemory::run(std::span<Request> batch) {
  for (Request& request : batch) {
    Page& page = pages_.at(request.page);
    const std::scoped_lock lock(page.mutex);
    request.status = apply(request, page);
    request.version = page.version;
  }
}

Status LocalMemory::apply(Request& request, Page& page) {
  if (request.operation == Operation::read) {
    std::memcpy(request.into, page.words.data(), kPageSize);
    return Status::ok;
  }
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
