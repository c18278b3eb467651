// Many machines open a region whose layout is long.
#include "protocol/packed_layout.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class LongLayouts : public Stage {
 protected:
  void SetUp() override {
    start(16, {.overcommit = true});
    copying = false;
    ASSERT_FALSE(create("r", 1'000'000'000).packed_layout.empty());
  }

  LinkId enrol() {
    const LinkId link = leader().connect(Role::kClient, now);
    std::ignore = ask<Enrolled>(link, Enrol{"task", ++tag_});
    return link;
  }
  void expect_open_gives_the_table(const std::string& name) {
    const LinkId link = enrol();
    expect_as_in_the_table(ask<RegionReply>(link, RegionCall{++tag_, RegionVerb::kOpen, name}));
  }
  void expect_as_in_the_table(RegionReply reply) {
    ASSERT_TRUE(unpack_layout(reply));
    const auto runs = table().runs().entries(keys_of(reply.regions.at(0)));
    ASSERT_EQ(reply.layout.size(), runs.size());
    for (size_t at = 0; const auto& [range, location] : reply.layout) {
      ASSERT_TRUE(runs[at].range == range && location_of(runs[at].value) == location) << range.first;
      ++at;
    }
  }

  uint64_t tag_ = 0;
};

TEST_F(LongLayouts, AreEncodedOnceForAllWhoAsk) {
  std::array<LinkId, 20> links{};
  for (LinkId& link : links) link = enrol();
  Directory& directory = leader().directory;
  const uint64_t before = items_worked_on;
  for (const LinkId link : links)
    deliver(directory, link, RegionCall{raw(link), RegionVerb::kOpen, "r"}, now);
  for (size_t turn = 0; turn < links.size(); ++turn) std::ignore = directory.on_turn(now);
  EXPECT_LT(items_worked_on - before, 3 * table().runs().size());
  run_for(100ms);
  for (const LinkId link : links) {
    const auto reply = leader().network.take_one<RegionReply>(link);
    EXPECT_EQ(reply.tag, raw(link));
    expect_as_in_the_table(reply);
  }
}

TEST_F(LongLayouts, AreEachRegionsOwnAndFollowAFailover) {
  ASSERT_FALSE(create("other", 1'000'000'000).packed_layout.empty());
  for (const char* name : {"r", "other", "r"}) expect_open_gives_the_table(name);
  kill("s0");
  run_until([&] { return server("s0").members.empty(); });
  run_for(1s);
  for (const char* name : {"r", "other"}) expect_open_gives_the_table(name);
}

}  // namespace
}  // namespace pagepool
