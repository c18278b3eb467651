#include "protocol/tickets.h"

#include <bit>

#include "base/sha256.h"

namespace pagepool {

uint64_t ticket_of(ClientId client, const TicketKey& key, TenantKeyId holder) {
  using Words = std::array<uint64_t, 4>;
  const Words text{raw(client), raw(holder.tenant), holder.serial};
  const Sha256 digest = hmac_sha256(std::bit_cast<Sha256>(Words{key.low, key.high}),
                                    std::as_bytes(std::span(text).first(holder == TenantKeyId{} ? 1 : 3)));
  return std::bit_cast<Words>(digest).front() | 1U;
}

}  // namespace pagepool
