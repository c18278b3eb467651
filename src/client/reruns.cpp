#include "client/reruns.h"

#include <algorithm>

#include "host/doubts.h"
#include "protocol/host_messages.h"
#include "protocol/scan.h"

namespace pagepool {
namespace {

// A receipt is 40 bits of the write's fingerprint, and 24 bits for the size of the batch that failed.
constexpr uint64_t kSizeBits = (uint64_t{1} << 24U) - 1;

bool has_landed(const Request& request) {
  return request.ok() && is_write(request.operation) && has_valid_fields(request);
}

}  // namespace

void reopen(std::span<Request> batch) {
  const bool all_ok = std::ranges::all_of(batch, &Request::ok);
  for (Request& request : batch) {
    if (!request.finished()) continue;
    // A whole batch that is `ok` has had its failures run apart from it, and is now being used for new work.
    // A smaller one is a part of the batch that failed, in which nothing happened to fail.
    const uint64_t failed_size = request.ticket & kSizeBits;
    const bool stands = failed_size > (all_ok ? batch.size() : 0) && has_landed(request) &&
                        ((request.ticket ^ Doubts::fingerprint_of(request)) & ~kSizeBits) == 0;
    if (!stands) request.status = Status::retry;
  }
}

bool conclude(std::span<Request> batch) {
  const bool all_ok = std::ranges::all_of(batch, &Request::ok);
  for (Request& request : batch) {
    if (all_ok) {
      request.ticket = 0;
    } else if (has_landed(request) && request.ticket == 0) {
      request.ticket = (Doubts::fingerprint_of(request) & ~kSizeBits) | std::min(batch.size(), kSizeBits);
    }
  }
  return all_ok;
}

}  // namespace pagepool
