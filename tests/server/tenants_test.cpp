// What a shard lets a tenant do, whatever ids and keys of pages it names.
#include "protocol/agent_messages.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class ShardOfTenants : public ShardStage {
 protected:
  static constexpr TenantKeyId kPlants{TenantId{7}, 1};
  static constexpr TenantKeyId kHuman{TenantId{8}, 1};
  static constexpr TicketKey kTickets{5, 6};
  static constexpr Range kIds{raw(kNewestClient) + 1, raw(kNewestClient) + 100};

  void SetUp() override { start(pair(kSelf, kSecond, 1)); }

  void tell_owners(std::vector<OwnedRegion> owners, bool complete = false) {
    View view{.complete = complete, .self = kSelf, .position = {1, 2}, .horizon = Epoch{1}, .newest = kThird};
    for (const ShardId shard : {kSelf, kSecond, kThird}) view.members.push_back({shard, address_of(shard)});
    view.runs.push_back({kRun, pair(kSelf, kSecond, 1)});
    view.newest_client = ClientId{kIds.end - 1};
    view.ranges = {.keys = {{kIds, kTickets}}, .enrolled = pack_ids(std::array{kIds})};
    view.owners = std::move(owners);
    tell(directory(), view);
  }
  void give_region_to(TenantKeyId owner, std::vector<TenantId> readers = {}) {
    tell_owners({{region_of(kPage), {owner.tenant, std::move(readers)}}});
  }

  /// A new client that enrolled with `enrolled`, on a link that has proved `key`.
  LinkId join(TenantKeyId key, TenantKeyId enrolled) {
    const LinkId link = network_.accept(key);
    shard_.on_accept(link, Role::kClient, now_);
    last_ = ClientId{raw(last_) + 1};
    tell(link, ClientHello{.client = last_,
                           .shard = kSelf,
                           .generation = 1,
                           .ticket = ticket_of(last_, kTickets, enrolled)});
    return link;
  }
  LinkId join(TenantKeyId key) { return join(key, key); }

  Verdict outcome(LinkId client) {
    grant_leases(kSecond);
    confirm_writes(kSecond);
    return answer(client).verdict;
  }
  Verdict read_as(TenantKeyId key) {
    const LinkId client = join(key);
    read(client, 1);
    return outcome(client);
  }
  Verdict write_as(TenantKeyId key) {
    const LinkId client = join(key);
    write(client, 1, 1, 9);
    return outcome(client);
  }

  ClientId last_ = kNewestClient;
};

TEST_F(ShardOfTenants, OnlyTheOwnerReadsAndWrites) {
  give_region_to(kPlants);
  EXPECT_EQ(write_as(kPlants), Verdict::kDone);
  EXPECT_EQ(read_as(kPlants), Verdict::kDone);
  for (const TenantKeyId other : {kHuman, TenantKeyId{}}) {
    EXPECT_EQ(read_as(other), Verdict::kNotHere);
    EXPECT_EQ(write_as(other), Verdict::kNotHere);
  }
  EXPECT_EQ(shard_.stats().counters.reads + shard_.stats().counters.writes, 2);
}

TEST_F(ShardOfTenants, AnotherTenantLearnsNeitherWhatIsWrittenNorWhere) {
  give_region_to(kPlants);
  const LinkId client = join(kHuman);
  for (const Operation operation : {Operation::read, Operation::read_range, Operation::scan}) {
    Access message = access(operation, 1);
    message.operand = operation == Operation::read ? 0 : 8;
    tell(client, message);
    EXPECT_EQ(outcome(client), Verdict::kNotHere);
  }
  EXPECT_TRUE(network_.take<Mapping>(client).empty());
}

TEST_F(ShardOfTenants, ARegionThatIsNotListedIsNoTenantsButTheDefaultOnes) {
  tell_owners({});
  EXPECT_EQ(read_as(kPlants), Verdict::kNotHere);
  EXPECT_EQ(read_as({}), Verdict::kDone);
}

TEST_F(ShardOfTenants, AReaderCannotWriteAndLosesItsShare) {
  give_region_to(kPlants, {kHuman.tenant});
  EXPECT_EQ(read_as(kHuman), Verdict::kDone);
  EXPECT_EQ(write_as(kHuman), Verdict::kDenied);
  EXPECT_EQ(read_as({}), Verdict::kNotHere);
  give_region_to(kPlants);
  EXPECT_EQ(read_as(kHuman), Verdict::kNotHere);
}

TEST_F(ShardOfTenants, ACompleteViewEndsAShareThatItLeavesOut) {
  give_region_to({}, {kHuman.tenant});
  ASSERT_EQ(read_as(kHuman), Verdict::kDone);
  tell_owners({}, true);
  EXPECT_EQ(read_as(kHuman), Verdict::kNotHere);
}

TEST_F(ShardOfTenants, ATicketIsGoodOnlyWithTheKeyThatEnrolledItsClient) {
  give_region_to(kPlants);
  const TenantKeyId next{kPlants.tenant, 2};
  EXPECT_TRUE(network_.is_open(join(next)));
  EXPECT_FALSE(network_.is_open(join(kPlants, next)));
  EXPECT_FALSE(network_.is_open(join(kPlants, kHuman)));
  EXPECT_FALSE(network_.is_open(join(kPlants, {})));

  const LinkId by_nonce = network_.accept(kPlants);
  shard_.on_accept(by_nonce, Role::kClient, now_);
  tell(by_nonce, ClientHello{ClientId{1}, kSelf, 1});
  EXPECT_FALSE(network_.is_open(by_nonce));
}

TEST_F(ShardOfTenants, AnAgentServesOnlyGuestsOfItsOwnTenant) {
  give_region_to(kPlants);
  const LinkId agent = join(kPlants);
  const ClientId guest{kIds.end - 1};
  for (const TenantKeyId key : {kPlants, kHuman}) {
    const Verdict expected = key == kPlants ? Verdict::kDone : Verdict::kBusy;
    const std::array sharers{Sharer{guest, ticket_of(guest, kTickets, key)}};
    Access message = access(Operation::read, 1);
    tell(agent, message, std::as_bytes(std::span(sharers)));
    EXPECT_EQ(outcome(agent), expected);
    message.guest = guest;
    message.guest_nonce = sharers[0].nonce;
    tell(agent, message);
    EXPECT_EQ(outcome(agent), expected);
  }
}

TEST_F(ShardOfTenants, AReadThroughTheBackupGoesByItsClient) {
  give_region_to({});
  for (const TenantKeyId key : {TenantKeyId{}, kHuman}) {
    const LinkId client = join(key);
    Access message = access(Operation::read, 1);
    message.primary = kSelf;
    message.generation = 1;
    message.reader = last_;
    tell(connect_peer(kSecond), message);
    EXPECT_EQ(outcome(client), key == kHuman ? Verdict::kNotHere : Verdict::kDone);
  }
}

}  // namespace
}  // namespace pagepool
