#include "protocol/codec.h"

#include <gmock/gmock.h>

#include "protocol/directory_messages.h"
#include "protocol/peer_messages.h"

namespace pagepool {
namespace {

using namespace std::string_literals;
using codec::numbered::UnknownFields;

template <typename T>
std::optional<T> decode(const std::string& bytes) {
  return codec::decode<T>(std::as_bytes(std::span(bytes)));
}

template <typename T>
std::optional<T> decode_strictly(const std::string& bytes) {
  return codec::numbered::decode<T>(std::as_bytes(std::span(bytes)), UnknownFields::kRefuse);
}

struct Old {
  uint32_t id = 0;
  std::string name;
  bool operator==(const Old&) const = default;
};

struct New {
  uint32_t id = 0;
  std::string name;
  bool enabled = true;
  Old inner{7, "seven"};
  std::vector<uint64_t> numbers;
  std::vector<Old> items;
  Duration span{};
  Instant when{};
  double share = 0;
  bool operator==(const New&) const = default;
};

New with_everything() {
  return {1, "a", false, {0, ""}, {0, UINT64_MAX}, {{}, {2, "b"}, {}}, -5ns, kNever, 0.25};
}

TEST(NumberedFields, AreTheWireFormatOfProtocolBuffers) {
  EXPECT_EQ(codec::encode(Old{300, "hi"}), "\x08\xac\x02\x12\x02hi"s);
  EXPECT_EQ(codec::encode(New{.numbers = {1, 128}, .items = {{}, {3}}}),
            "\x2a\x03\x01\x80\x01\x32\x00\x32\x02\x08\x03"s);
}

TEST(NumberedFields, CarryZerosWhoseDefaultIsNotZeroAndItemsThatAreEmpty) {
  EXPECT_EQ(decode<New>(codec::encode(with_everything())), with_everything());
}

TEST(NumberedFields, ThatAnOlderSenderLacksKeepTheirDefaults) {
  EXPECT_EQ(decode<New>(codec::encode(Old{1, "a"})), (New{1, "a"}));
}

TEST(NumberedFields, ThatANewerSenderAddsAreSkippedOrRefusedAsAsked) {
  EXPECT_EQ(decode<Old>(codec::encode(with_everything())), (Old{1, "a"}));
  EXPECT_FALSE(decode_strictly<Old>(codec::encode(with_everything())));
  EXPECT_EQ(decode_strictly<Old>(codec::encode(New{1, "a"})), (Old{1, "a"}));
}

TEST(NumberedFields, KeepTheirNumbersBehindOneThatIsNoLongerUsed) {
  struct Shrunk {
    codec::Unused id;
    std::string name;
  };
  EXPECT_EQ(decode_strictly<Shrunk>(codec::encode(Old{1, "a"})).value().name, "a");
  EXPECT_EQ(decode<Old>(codec::encode(Shrunk{.name = "a"})), (Old{0, "a"}));
}

TEST(NumberedFields, AreRefusedIfCutShortTooLargeOrOfAnotherKind) {
  EXPECT_FALSE(decode<Old>("\x08\xac"s));
  EXPECT_FALSE(decode<Old>("\x12\x02h"s));
  EXPECT_FALSE(decode<Old>("\x08\x80\x80\x80\x80\x10"s));
  EXPECT_FALSE(decode<New>("\x18\x02"s));
  EXPECT_FALSE(decode<Old>("\x0a\x00"s));
  EXPECT_FALSE(decode<Old>("\x10\x01"s));
}

TEST(NumberedFields, NeverTakeAnUnknownAlternativeForAKnownOne) {
  using Two = std::variant<Old, Range>;
  using Three = std::variant<Old, Range, Position>;
  EXPECT_EQ(decode<Two>(codec::encode(Three{Range{}})), Two{Range{}});
  EXPECT_FALSE(decode<Two>(codec::encode(Three{Position{1, 2}})));
  EXPECT_FALSE(decode<Two>(""));
  EXPECT_FALSE(decode<Two>(codec::encode(Two{Old{}}) + codec::encode(Two{Range{}})));
}

TEST(NumberedFields, CannotTurnASmallInputIntoUnboundedMemory) {
  // Counts what it is given and keeps none of it.
  struct Sink {
    using value_type = pagepool::Run;
    size_t count = 0;
    [[nodiscard]] static const value_type* begin() { return nullptr; }
    [[nodiscard]] static const value_type* end() { return nullptr; }
    void insert(const value_type* /*where*/, const value_type& /*run*/) { ++count; }
  };
  struct Runs {
    Sink runs;
  };
  const size_t most = codec::numbered::kMostItemBytes / sizeof(pagepool::Run);
  std::string bytes(2 * most, '\0');
  for (size_t at = 0; at < bytes.size(); at += 2) bytes[at] = '\x0a';
  EXPECT_EQ(decode<Runs>(bytes).value().runs.count, most);
  EXPECT_FALSE(decode<Runs>(bytes + "\x0a\x00"s));
}

TEST(FixedFields, AreLaidOutByPosition) {
  EXPECT_EQ(codec::encode(Replicated{1, 2, Epoch{3}}).substr(0, 24),
            "\1\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\3\0\0\0\0\0\0\0"s);
}

TEST(FixedFields, MayGrowAtTheEndButNotStopInsideAField) {
  const std::string bytes = codec::encode(Replicated{1, 2, Epoch{3}});
  EXPECT_EQ(decode<Replicated>(bytes + "more").value().epoch, Epoch{3});
  EXPECT_EQ(decode<Replicated>(bytes.substr(0, 16)).value().key, 2);
  EXPECT_EQ(decode<Replicated>(bytes.substr(0, 16)).value().epoch, Epoch{});
  EXPECT_FALSE(decode<Replicated>(bytes.substr(0, 17)));
}

}  // namespace
}  // namespace pagepool
