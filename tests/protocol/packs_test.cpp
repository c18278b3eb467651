#include <gmock/gmock.h>

#include <random>

#include "tests/support/fake_network.h"

namespace pagepool {
namespace {

struct Inner {
  std::vector<uint64_t> list;
  bool flag = false;

  bool operator==(const Inner&) const = default;
};

struct Older {
  static constexpr MessageType kType{900};
  static constexpr bool kFixed = true;
  static constexpr bool kPackable = true;
  uint64_t wide = 0;
  Inner inner;
  uint8_t narrow = 0;

  bool operator==(const Older&) const = default;
};

struct Newer {
  static constexpr MessageType kType = Older::kType;
  static constexpr bool kFixed = true;
  static constexpr bool kPackable = true;
  uint64_t wide = 0;
  Inner inner;
  uint32_t narrow = 0;
  Instant added{7s};
};

class Packing : public testing::Test {
 protected:
  std::vector<std::vector<std::byte>>& frames() { return network_.link(link_).frames; }
  Frame only_frame() { return parse_frame(frames().at(0), network_.pool(), SIZE_MAX).frame.value(); }

  FakeNetwork network_;
  LinkId link_ = network_.accept();
};

TEST_F(Packing, EveryMessageAndPayloadComesOutAsItWentIn) {
  std::mt19937_64 random(1);
  std::vector<Sent<Older>> sent;
  for (int count = 0; count < 2000; ++count) {
    const auto draw = [&] { return random() >> (random() % 64); };
    const Older message{
        draw(), {std::vector(random() % 3, draw()), draw() % 2 == 0}, static_cast<uint8_t>(draw())};
    sent.push_back({message, std::vector(count % 50 == 0 ? kPageSize : random() % 20, std::byte(random()))});
    network_.pack(link_, message, sent.back().payload);
  }
  network_.send_packs();

  EXPECT_LT(frames().size(), 30);
  const std::vector<Sent<Older>> got = network_.take<Older>(link_);
  EXPECT_TRUE(std::ranges::equal(got, sent, {}, &Sent<Older>::message, &Sent<Older>::message));
  EXPECT_TRUE(std::ranges::equal(got, sent, {}, &Sent<Older>::payload, &Sent<Older>::payload));
}

TEST_F(Packing, AMessageThatGoesAloneDoesNotOvertakeAPack) {
  network_.pack(link_, Older{1});
  network_.send(link_, Older{2});
  network_.pack(link_, Older{3});
  network_.send_packs();

  std::vector<uint64_t> order;
  for (const auto& [message, payload] : network_.take<Older>(link_)) order.push_back(message.wide);
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST_F(Packing, AMessageMayGrowAtItsEnd) {
  network_.pack(link_, Newer{1, {{5}}, 2, Instant{9s}});
  network_.send_packs();
  EXPECT_EQ(network_.take_one<Older>(link_), (Older{1, {{5}}, 2}));

  network_.pack(link_, Older{1});
  network_.send_packs();
  EXPECT_EQ(network_.take_one<Newer>(link_).added, Instant{7s});
}

TEST_F(Packing, ANumberTooLargeForItsFieldIsRefused) {
  network_.pack(link_, Newer{.narrow = 256});
  network_.send_packs();
  EXPECT_FALSE(dispatch<Older>(only_frame(), [](const Older& /*message*/) { ADD_FAILURE(); }));
}

TEST_F(Packing, AMessageThatIsCutShortIsRefused) {
  network_.pack(link_, Older{UINT64_MAX, {{1, 2}}, 3}, std::vector(5, std::byte{1}));
  network_.send_packs();
  for (Frame frame = only_frame(); frame.fields.size() > 2;) {
    frame.fields = frame.fields.first(frame.fields.size() - 1);
    EXPECT_FALSE(dispatch<Older>(frame, [](const Older& /*message*/) { ADD_FAILURE(); }));
  }
}

}  // namespace
}  // namespace pagepool
