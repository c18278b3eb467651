#include <gtest/gtest.h>

#include "protocol/client_digest.h"
#include "protocol/levels.h"

namespace pagepool {
namespace {

// From Python: hmac.new(pack("<QQ", low, high), pack("<Q", id), "sha256"), its first word, and the lowest bit
// set.
TEST(Tickets, AreTheHmacOfTheId) {
  EXPECT_EQ(ticket_of(ClientId{7}, {0x0123456789abcdef, 42}), 0x8eb1f74e2f50448d);
}

TEST(PackedIds, KeepRangesInAnyOrder) {
  const std::vector<Range> ranges{{1000, 1002}, {3, 4}, {uint64_t{1} << 60U, (uint64_t{1} << 60U) + 1}};
  EXPECT_EQ(unpack_ids(pack_ids(ranges)), ranges);
}

TEST(ClientDigest, OfARangeIsThatOfItsIds) {
  const Range ids{500, 40'000};
  ClientDigest digest;
  digest.flip_live(ids);
  for (uint64_t id = ids.first; id < ids.end; ++id) {
    ASSERT_NE(digest.parts(), ClientDigest().parts()) << id;
    digest.flip_live({id, id + 1});
  }
  EXPECT_EQ(digest.parts(), ClientDigest().parts());
}

TEST(ClientDigest, OfAClientWithANonceIsThatOfLevel5) {
  ClientDigest digest;
  digest.flip_live({7, 8});
  digest.flip_nonce(ClientId{7}, 9);
  EXPECT_EQ(digest.parts().front(), mix_bits(mix_bits(7) ^ 9U));
}

}  // namespace
}  // namespace pagepool
