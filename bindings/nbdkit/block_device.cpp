#include "block_device.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

namespace pagepool {
namespace {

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
  // The conditional write is what makes parts safe. This keeps our own threads from conflicting.
  const RangeLock::Guard guard(writing_, offset / kPageSize, (offset + from.size() - 1) / kPageSize);
  std::vector<Request> whole =
      split(region_, offset, from, &Request::write, [this](uint64_t at, auto part) { write_part(at, part); });
  run(whole);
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
    run({&write, 1});
  } while (write.status == Status::conflict);
}

/// Returns once each request is `ok` or a `conflict`.
void BlockDevice::run(std::span<Request> batch) {
  while (!batch.empty() && !client_.run(batch)) {
    const auto expired = std::partition(batch.begin(), batch.end(), [](const Request& request) {
      return request.status != Status::lease_expired;
    });
    for (const Request& request : std::span(batch.begin(), expired)) {
      if (request.ok() || request.status == Status::conflict) continue;
      throw Error(request.status, fmt::format("page {}: {}", request.page, to_string(request.status)));
    }
    batch = {expired, batch.end()};
    if (!batch.empty()) client_.renew();
    // The outcome of a write that was in doubt is gone, so it is sent as a new one, as a disk driver would.
    // The old attempt cannot land after it, and only an overlapping write, which has no order, can tell.
    for (Request& request : batch) request.in_doubt = false;
  }
}

}  // namespace pagepool
