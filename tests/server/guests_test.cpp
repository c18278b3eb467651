#include "protocol/agent_messages.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class GuestStanding : public ShardStage {
 protected:
  LinkId connect_agent_and_retire(ClientId guest) {
    start(pair(kSelf, kSecond, 1));
    const LinkId agent = connect_client(1);
    View view{.self = kSelf, .position = {1, 2}, .horizon = Epoch{1}, .newest = kThird};
    view.newest_client = kNewestClient;
    view.ranges.retired = {raw(guest), 1};
    tell(directory(), view);
    return agent;
  }
};

TEST_F(GuestStanding, AnAgentIsToldWhichOfTheGuestsThatItNamesAreRetired) {
  const LinkId agent = connect_agent_and_retire(ClientId{3});
  tell(agent, GuestConfirmations{{{ClientId{2}}, {ClientId{3}}, {ClientId{raw(kNewestClient) + 1}}}});
  EXPECT_EQ(network_.take_one<GuestRetired>(agent).client, ClientId{3});
}

TEST_F(GuestStanding, ASharedReadIsRefusedIfAnyOfItsGuestsIsRetired) {
  const LinkId agent = connect_agent_and_retire(ClientId{3});
  const std::array sharers{Sharer{ClientId{2}}, Sharer{ClientId{3}}};
  tell(agent, Access{.tag = 1, .lease_end = now_ + 1s}, std::as_bytes(std::span(sharers)));
  const auto retired = network_.take<GuestRetired>(agent);
  ASSERT_EQ(retired.size(), 1);
  EXPECT_EQ(retired[0].message.client, ClientId{3});
  EXPECT_EQ(network_.take_one<Answer>(agent).verdict, Verdict::kBusy);
}

}  // namespace
}  // namespace pagepool
