#include "block_device.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

namespace pagepool {
namespace {

/// With this many pages in doubt, a write flushes first. It bounds them for a client that never flushes.
constexpr size_t kMostDoubtful = 4096;

/// Cuts `bytes` at the boundaries of pages. Calls `part(offset, bytes)` for each piece that is less than a
/// page, and returns a request for each of the others.
template <typename Byte, typename MakeRequest, typename Part>
std::vector<Request> split(const Region& region, uint64_t offset, std::span<Byte> bytes,
                           MakeRequest make_request, const Part& part) {
  std::vector<Request> whole;
  whole.reserve(bytes.size() / kPageSize);
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kPageSize - offset % kPageSize);
    if (size == kPageSize) {
      whole.push_back(make_request(region, offset / kPageSize, bytes.template first<kPageSize>()));
    } else {
      part(offset, bytes.first(size));
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
  return whole;
}

}  // namespace

void BlockDevice::read(uint64_t offset, std::span<std::byte> into) {
  std::vector<Request> whole =
      split(region_, offset, into, &Request::read, [this](uint64_t at, auto part) { read_part(at, part); });
  run(whole);
}

void BlockDevice::write(uint64_t offset, std::span<const std::byte> from) {
  if (from.empty()) return;
  if (std::unique_lock hold(mutex_); doubtful_.size() >= kMostDoubtful) {
    hold.unlock();
    flush();
  }
  // The conditional write is what makes parts safe. This keeps our own threads from conflicting, and from
  // abandoning each other's writes in doubt.
  const RangeLock::Guard guard(writing_, offset / kPageSize, (offset + from.size() - 1) / kPageSize);
  std::vector<Request> whole =
      split(region_, offset, from, &Request::write, [this](uint64_t at, auto part) { write_part(at, part); });
  run_writes(whole);
}

// A client's write to a page shuts out its earlier ones. One that must conflict does so and changes nothing.
void BlockDevice::flush() {
  static constexpr std::array<std::byte, kPageSize> kUnused{};
  std::unique_lock hold(mutex_);
  const std::vector<uint64_t> pages(doubtful_.begin(), doubtful_.end());
  hold.unlock();
  if (pages.empty()) return;

  const RangeLock::Guard guard(writing_, pages.front(), pages.back());
  std::vector<Request> barriers;
  barriers.reserve(pages.size());
  for (const uint64_t page : pages) barriers.push_back(Request::write_if(region_, page, kUnused, UINT64_MAX));
  run(barriers);
  hold.lock();
  for (const uint64_t page : pages) doubtful_.erase(page);
}

void BlockDevice::read_part(uint64_t offset, std::span<std::byte> into) {
  std::array<std::byte, kPageSize> page{};
  Request read = Request::read(region_, offset / kPageSize, page);
  run({&read, 1});
  std::memcpy(into.data(), &page[offset % kPageSize], into.size());
}

void BlockDevice::write_part(uint64_t offset, std::span<const std::byte> from) {
  std::array<std::byte, kPageSize> page{};
  Request write;
  do {
    Request read = Request::read(region_, offset / kPageSize, page);
    run({&read, 1});
    std::memcpy(&page[offset % kPageSize], from.data(), from.size());
    write = Request::write_if(region_, read.page, page, read.version);
    run_writes({&write, 1});
  } while (write.status == Status::conflict);
}

void BlockDevice::run_writes(std::span<Request> batch) {
  try {
    run(batch);
  } catch (...) {
    const std::scoped_lock hold(mutex_);
    for (const Request& write : batch) {
      if (write.in_doubt) doubtful_.insert(write.page);
    }
    throw;
  }
}

/// Returns once each request is `ok` or a `conflict`.
void BlockDevice::run(std::span<Request> batch) {
  while (!client_.run_unfinished(batch) && !std::ranges::all_of(batch, &Request::finished)) {
    for (const Request& request : batch) {
      if (request.finished() || request.status == Status::lease_expired) continue;
      throw Error(request.status, fmt::format("page {}: {}", request.page, to_string(request.status)));
    }
    client_.renew();
  }
}

}  // namespace pagepool
