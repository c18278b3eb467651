#include "protocol/view_part.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class ViewParts : public ShardStage {
 protected:
  static constexpr Range kOther{page_key(2, 0), page_key(2, 100)};
  static constexpr Range kLow{0, kOther.first};
  static constexpr Range kHigh{kOther.first, kEverything.end};

  void SetUp() override {
    start(own_);
    change(kOther, own_);
    rejoin();
  }

  void rejoin() {
    shard_.on_close(directory(), CloseReason::kBroken, now_);
    pass(kStageSettings.heartbeat);
  }

  void finish(std::vector<pagepool::Run> runs = {}) {
    View view{.complete = true, .self = kSelf, .position = {1, 2}, .horizon = Epoch{9}, .newest = kThird};
    for (const ShardId shard : {kSelf, kSecond, kThird}) view.members.push_back({shard, address_of(shard)});
    view.runs = std::move(runs);
    tell(directory(), view);
  }

  Placement known(Range range) {
    const Placement* placement = shard_.context()->table.placement_of(range.first);
    return placement != nullptr ? *placement : Placement{};
  }

  const Placement own_ = pair(kSelf, kSecond, 1);
  const Placement newer_ = pair(kSelf, kThird, 2);
};

TEST_F(ViewParts, CountOnlyWithTheirView) {
  tell(directory(), ViewPart{kLow, {{kRun, newer_}}, kSelf});
  tell(directory(), ViewPart{kHigh});
  EXPECT_EQ(known(kRun), own_);
  EXPECT_EQ(known(kOther), own_);
  finish();
  EXPECT_EQ(known(kRun), newer_);
  EXPECT_FALSE(known(kOther).exists());
}

TEST_F(ViewParts, ALaterOneReplacesAnEarlierAndWhatIsUnchangedStays) {
  tell(directory(), ViewPart{kLow});
  tell(directory(), ViewPart{kHigh, {{kOther, own_}}, kSelf});
  tell(directory(), ViewPart{kRun, {{kRun, newer_}}, kSelf});
  finish();
  EXPECT_EQ(known(kRun), newer_);
  EXPECT_EQ(known(kOther), own_);
}

TEST_F(ViewParts, ALaterOneTakesBackWhatAnEarlierDroppedOrChanged) {
  tell(directory(), ViewPart{kLow});
  tell(directory(), ViewPart{kHigh, {{kOther, newer_}}, kSelf});
  tell(directory(), ViewPart{kEverything, {{kRun, own_}, {kOther, own_}}, kSelf});
  finish();
  EXPECT_EQ(known(kRun), own_);
  EXPECT_EQ(known(kOther), own_);
}

TEST_F(ViewParts, LeaveToTheLastTurnOnlyWhatHasChangedForTheShard) {
  const Range own{page_key(3, 0), page_key(3, 100)};
  const Range foreign{page_key(4, 0), page_key(4, 100)};
  const Placement away = pair(kSecond, kThird, 2);
  MissedRuns missed;
  missed.take(ViewPart{kEverything, {{kRun, own_}, {kOther, away}, {own, newer_}, {foreign, away}}, kSelf},
              shard_.context()->table.runs);
  EXPECT_TRUE(missed.gone().empty());
  const std::vector<Range> rest{{0, kOther.first}, {kOther.end, own.first}, {own.end, kEverything.end}};
  EXPECT_EQ(missed.changed().gaps(kEverything), rest);
}

TEST_F(ViewParts, GoWithTheirLink) {
  tell(directory(), ViewPart{kEverything});
  rejoin();
  tell(directory(), ViewPart{});
  finish({{kRun, own_}, {kOther, newer_}});
  EXPECT_EQ(known(kRun), own_);
  EXPECT_EQ(known(kOther), newer_);
}

TEST_F(ViewParts, KeepTheLinkOpenAndAreAnswered) {
  const LinkId link = directory();
  for (int part = 0; part < 3; ++part) {
    tell(link, ViewPart{});
    pass(kStageSettings.takeover / 2);
    EXPECT_EQ(network_.take<AwaitingView>(link).size(), 1);
  }
  EXPECT_EQ(directory(), link);
  EXPECT_FALSE(shard_.stats().joined);
}

}  // namespace
}  // namespace pagepool
