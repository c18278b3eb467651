#include "client/table/private_pages.h"

#include <algorithm>
#include <cstring>

namespace pagepool::hashing {

void PrivatePages::Copy::apply(Request& request) {
  std::byte* const at = &bytes.at(request.offset);
  request.status = Status::ok;
  if (request.operation == Operation::read || request.operation == Operation::read_range) {
    std::memcpy(request.into, at, request.operation == Operation::read ? kPageSize : request.length);
  } else if (request.operation == Operation::write_if && request.operand != version) {
    request.status = Status::conflict;
  } else if (request.operation == Operation::write_if) {
    std::memcpy(at, request.from, kPageSize);
    ++version;
  } else {
    uint64_t word = 0;
    std::memcpy(&word, at, sizeof word);
    request.previous = word;
    word =
        request.operation == Operation::fetch_max ? std::max(word, request.operand) : word + request.operand;
    std::memcpy(at, &word, sizeof word);
    ++version;
  }
  request.version = version;
}

PrivatePages::Copies PrivatePages::fetch_originals(std::span<const Request> batch) {
  Copies originals;
  {
    const std::lock_guard held(mutex_);
    for (const Request& request : batch) {
      if (!written_.contains(request.page)) originals[request.page].version = 0;
    }
  }
  std::vector<Request> reads;
  for (auto& [page, copy] : originals) {
    if (page < end_) reads.push_back(Request::read({}, page, copy.bytes));
  }
  shared_.run(reads);
  for (const Request& read : reads) originals.at(read.page).version = read.version;
  return originals;
}

void PrivatePages::copy_first(uint64_t pages) {
  std::vector<Request> wanted(pages);
  for (uint64_t page = 0; page < pages; ++page) wanted[page].page = page;
  written_ = fetch_originals(wanted);
}

void PrivatePages::run(std::span<Request> batch) {
  Copies originals = fetch_originals(batch);
  const std::lock_guard held(mutex_);
  if (written_.size() > most_pages_) throw Error(Status::no_space, "too much is unmerged");
  for (Request& request : batch) {
    if (request.into == nullptr) written_.insert(originals.extract(request.page));
    (written_.contains(request.page) ? written_ : originals).at(request.page).apply(request);
  }
}

}  // namespace pagepool::hashing
