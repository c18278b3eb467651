#include "base/sha256.h"

#include <gtest/gtest.h>
#include <openssl/hmac.h>

#include <numeric>

namespace pagepool {
namespace {

// Released processes prove their keys with that one.
TEST(Sha256, TheHmacIsOpenSsls) {
  std::array<uint8_t, 32> key{};
  std::array<uint8_t, 200> text{};
  std::iota(key.begin(), key.end(), 240);
  std::iota(text.begin(), text.end(), 1);
  for (size_t size = 0; size <= text.size(); ++size) {
    Sha256 expected{};
    HMAC(EVP_sha256(), key.data(), key.size(), text.data(), size, expected.data(), nullptr);
    ASSERT_EQ(hmac_sha256(key, std::as_bytes(std::span(text).first(size))), expected) << size;
  }
}

}  // namespace
}  // namespace pagepool
