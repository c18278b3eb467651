#include "base/sha256.h"

// Their successors all look the algorithm up in the global state.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace pagepool {

Sha256 sha256(std::initializer_list<Bytes> parts) {
  SHA256_CTX state;
  SHA256_Init(&state);
  for (const Bytes part : parts) SHA256_Update(&state, part.data(), part.size());
  Sha256 digest{};
  SHA256_Final(digest.data(), &state);
  return digest;
}

Sha256 hmac_sha256(const std::array<uint8_t, 32>& key, Bytes text) {
  const auto keyed = [&](uint8_t pad, Bytes message) {
    std::array<uint8_t, SHA256_CBLOCK> block{};
    block.fill(pad);
    for (size_t at = 0; at < key.size(); ++at) block.at(at) ^= key.at(at);
    return sha256({std::as_bytes(std::span(block)), message});
  };
  const Sha256 inner = keyed(0x36, text);
  return keyed(0x5c, std::as_bytes(std::span(inner)));
}

}  // namespace pagepool
