// What the directory lets a tenant see and change, and what it charges.
#include <gmock/gmock.h>

#include "protocol/agent_messages.h"
#include "protocol/cache_messages.h"
#include "protocol/layout_messages.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TwoTenants : public MixedStage {
 protected:
  static constexpr TenantKeyId kPlants{TenantId{7}, 1};
  static constexpr TenantKeyId kHuman{TenantId{8}, 1};

  void begin() {
    start(3);
    ASSERT_EQ(add("plants", kPlants)["ok"], true);
    ASSERT_EQ(add("human", kHuman)["ok"], true);
  }
  Json add(const std::string& name, TenantKeyId key) {
    return admin({{"command", "add_tenant"},
                  {"name", name},
                  {"id", raw(key.tenant)},
                  {"serial", key.serial},
                  {"quota_pages", 100}});
  }
  Json change(TenantKeyId key, const char* field, uint64_t value) {
    return admin({{"command", "change_tenant"}, {"id", raw(key.tenant)}, {field, value}});
  }
  void await_revoked() {
    run_until([&] { return admin({{"command", "tenants"}, {"await_revoked", true}})["done"] == true; });
  }

  LinkId dial(TenantKeyId key) {
    const LinkId link = leader().network.accept(key);
    leader().directory.on_accept(link, Role::kClient, now);
    return link;
  }
  LinkId enrol(TenantKeyId key) {
    const LinkId link = dial(key);
    last_ = ask<Enrolled>(link, Enrol{"task", ++nonces_}).client;
    return link;
  }
  /// By a new client, whose lease cannot have lapsed.
  RegionReply call(TenantKeyId key, RegionCall request) {
    request.tag = 1;
    return ask<RegionReply>(enrol(key), request);
  }
  RegionReply make(TenantKeyId key, const std::string& name, uint64_t pages = 10) {
    return call(key, {.verb = RegionVerb::kCreate, .name = name, .pages = pages});
  }
  RegionReply open(TenantKeyId key, const std::string& name) {
    return call(key, {.verb = RegionVerb::kOpen, .name = name});
  }
  RegionReply act(TenantKeyId key, RegionVerb verb, const Region& region, uint64_t pages = 20,
                  const std::string& reader = "human") {
    return call(key, {.verb = verb,
                      .name = region.name,
                      .pages = pages,
                      .key = page_key(region.id, 0),
                      .expiry_s = 1,
                      .reader = reader});
  }
  std::vector<std::string> names(TenantKeyId key) {
    std::vector<std::string> all;
    for (const Region& region : call(key, {.verb = RegionVerb::kDescribe}).regions)
      all.push_back(region.name);
    return all;
  }
  TenantSpace space(TenantKeyId key) { return call(key, {.verb = RegionVerb::kMeasure}).space; }

  static constexpr std::array kChanges{RegionVerb::kDrop,         RegionVerb::kSeal,  RegionVerb::kGrow,
                                       RegionVerb::kSetExpiry,    RegionVerb::kShare, RegionVerb::kUnshare,
                                       RegionVerb::kFinishRestore};
  uint64_t nonces_ = 0;
  ClientId last_{};
};

TEST_F(TwoTenants, EachHasItsOwnNames) {
  begin();
  std::set<uint32_t> ids;
  for (const TenantKeyId key : {kPlants, kHuman, TenantKeyId{}}) {
    const Region region = make(key, "data").regions.at(0);
    EXPECT_EQ(region.name, "data");
    EXPECT_EQ(open(key, "data").regions.at(0).id, region.id);
    EXPECT_THAT(names(key), ElementsAre("data"));
    ids.insert(region.id);
  }
  EXPECT_EQ(ids.size(), 3);
}

TEST_F(TwoTenants, AnothersRegionIsAsOneThatDoesNotExist) {
  begin();
  const Region region = make(kPlants, "data").regions.at(0);
  const std::string before = codec::encode(table().regions().at(region.id).ownership);
  for (const TenantKeyId other : {kHuman, TenantKeyId{}}) {
    for (const char* name : {"data", "plants::data", "default::plants::data"}) {
      EXPECT_EQ(open(other, name).status, Status::no_region) << name;
      for (const RegionVerb verb : kChanges)
        EXPECT_EQ(act(other, verb, {region.id, region.pages, name}).status, Status::no_region) << name;
    }
    EXPECT_EQ(act(other, RegionVerb::kLocate, region).status, Status::no_region);
    EXPECT_EQ(make(other, "plants::data").status, Status::denied);
    EXPECT_EQ(make(other, "plants::none").status, Status::denied);
    EXPECT_THAT(names(other), IsEmpty());
  }
  const RegionRecord& record = table().regions().at(region.id);
  EXPECT_EQ(codec::encode(record.ownership), before);
  EXPECT_TRUE(record.region.pages == 10 && !record.sealed && record.expires_s == 0);
}

TEST_F(TwoTenants, AnIdOfAnothersUnderAnOwnNameReachesNeither) {
  begin();
  const Region theirs = make(kPlants, "data").regions.at(0);
  ASSERT_EQ(make(kHuman, "data").status, Status::ok);
  for (const RegionVerb verb : kChanges) EXPECT_EQ(act(kHuman, verb, theirs).status, Status::no_region);
  EXPECT_EQ(table().regions().size(), 2);
}

TEST_F(TwoTenants, AnothersRegionGetsNeitherAPermitNorNewsOfItsLayout) {
  begin();
  const Region region = make(kPlants, "data").regions.at(0);
  ASSERT_EQ(act(kPlants, RegionVerb::kSeal, region).status, Status::ok);
  for (const TenantKeyId key : {kPlants, kHuman}) {
    const LinkId link = enrol(key);
    EXPECT_EQ(ask<Permit>(link, AskPermit{{region.id}}).regions.empty(), key == kHuman);
    EXPECT_EQ(ask<LayoutNews>(link, FollowLayouts{1, {{region.id, 0}}}).runs.empty(), key == kHuman);
  }
}

TEST_F(TwoTenants, AReaderOpensASharedRegionAndChangesNothing) {
  begin();
  const Region region = make(kPlants, "data").regions.at(0);
  ASSERT_EQ(act(kPlants, RegionVerb::kShare, region).status, Status::ok);
  kill_leader();
  const Region shared = open(kHuman, "plants::data").regions.at(0);
  EXPECT_EQ(shared.name, "plants::data");
  for (const RegionVerb verb : kChanges) EXPECT_EQ(act(kHuman, verb, shared).status, Status::denied);
  EXPECT_THAT(names(kHuman), ElementsAre("plants::data"));
  EXPECT_THAT(names({}), IsEmpty());
  EXPECT_EQ(space(kHuman).used_pages, 0);
  EXPECT_THAT(space(kPlants).shared.at(0).readers, ElementsAre("human"));

  ASSERT_EQ(act(kPlants, RegionVerb::kUnshare, region).status, Status::ok);
  EXPECT_EQ(open(kHuman, "plants::data").status, Status::no_region);
  EXPECT_EQ(act(kPlants, RegionVerb::kShare, region, 0, "nobody").status, Status::invalid);
}

TEST_F(TwoTenants, TheDefaultTenantSharesUnderItsOwnName) {
  begin();
  const Region region = make({}, "data").regions.at(0);
  EXPECT_EQ(open(kHuman, "default::data").status, Status::no_region);
  ASSERT_EQ(act({}, RegionVerb::kShare, region).status, Status::ok);
  EXPECT_EQ(open(kHuman, "default::data").regions.at(0).name, "default::data");
}

TEST_F(TwoTenants, OneThatIsAddedUnderAnOldNameInheritsNoShare) {
  begin();
  ASSERT_EQ(act(kPlants, RegionVerb::kShare, make(kPlants, "data").regions.at(0)).status, Status::ok);
  ASSERT_EQ(admin({{"command", "remove_tenant"}, {"id", raw(kHuman.tenant)}})["ok"], true);
  const TenantKeyId next{TenantId{9}, 1};
  ASSERT_EQ(add("human", next)["ok"], true);
  EXPECT_EQ(open(next, "plants::data").status, Status::no_region);
}

TEST_F(TwoTenants, AQuotaStopsNewRegionsGrowthAndRestores) {
  begin();
  const Region region = make(kPlants, "data", 60).regions.at(0);
  const RegionReply refusal = make(kPlants, "more", 41);
  EXPECT_EQ(refusal.status, Status::no_space);
  EXPECT_THAT(refusal.message, HasSubstr("over its quota of 100 pages"));
  EXPECT_EQ(act(kPlants, RegionVerb::kGrow, region, 101).status, Status::no_space);
  EXPECT_EQ(call(kPlants, {.verb = RegionVerb::kRestore, .name = "old", .pages = 41, .checkpoint = 5}).status,
            Status::no_space);
  EXPECT_EQ(space(kPlants).available_pages, 40);
  EXPECT_EQ(make(kHuman, "data", 100).status, Status::ok);
  EXPECT_EQ(act(kPlants, RegionVerb::kGrow, region, 100).status, Status::ok);

  ASSERT_EQ(change(kPlants, "quota_pages", 50)["ok"], true);
  EXPECT_EQ(space(kPlants).available_pages, 0);
  EXPECT_EQ(open(kPlants, "data").status, Status::ok);
  ASSERT_EQ(act(kPlants, RegionVerb::kDrop, region).status, Status::ok);
  EXPECT_EQ(make(kPlants, "more", 50).status, Status::ok);
}

TEST_F(TwoTenants, CallsThatComeTogetherCannotPassAQuota) {
  begin();
  const std::array links{enrol(kPlants), enrol(kPlants)};
  deliver(leader().directory, links[0], RegionCall{1, RegionVerb::kCreate, "one", 60}, now);
  EXPECT_EQ(ask<RegionReply>(links[1], RegionCall{1, RegionVerb::kCreate, "two", 60}).status,
            Status::no_space);
  EXPECT_EQ(table().pages(), 60);
}

TEST_F(TwoTenants, WhatIsAvailableIsTheLargestRegionThatFits) {
  begin();
  const uint64_t pages = space({}).available_pages;
  EXPECT_EQ(make({}, "data", pages + 1).status, Status::no_space);
  EXPECT_EQ(make({}, "data", pages).status, Status::ok);
  EXPECT_EQ(space(kPlants).available_pages, 0);
}

TEST_F(TwoTenants, ATakeoverFencesOnlyItsOwnTenantsNamesakes) {
  begin();
  enrol(kHuman);
  const ClientId theirs = last_;
  enrol(kPlants);
  const ClientId ours = last_;
  ASSERT_EQ(call(kPlants, {.verb = RegionVerb::kTakeOver}).status, Status::ok);
  EXPECT_TRUE(table().clients().contains(theirs));
  EXPECT_FALSE(table().clients().contains(ours));
}

TEST_F(TwoTenants, AnothersNonceDoesNotGiveItsClient) {
  begin();
  const LinkId theirs = enrol(kPlants);
  const LinkId link = dial(kHuman);
  deliver(leader().directory, link, Enrol{"task", nonces_, last_}, now);
  run_until([&] { return !leader().network.is_open(link); });
  EXPECT_THAT(leader().network.take<Enrolled>(link), IsEmpty());
  EXPECT_TRUE(leader().network.is_open(theirs));
}

TEST_F(TwoTenants, AGuestHasItsAgentsKey) {
  begin();
  const LinkId agent = enrol(kPlants);
  deliver(leader().directory, agent, Carried{1, kLevels}, now, framed(PoolId{1}, Enrol{"guest", 99}));
  run_until([&] { return table().totals().newest_client > last_; });
  EXPECT_EQ(table().clients().at(table().totals().newest_client).tenant_key, kPlants);
}

TEST_F(TwoTenants, ANewKeyFencesTheClientsOfTheOldAndNoOthers) {
  begin();
  enrol(kHuman);
  const ClientId theirs = last_;
  enrol(kPlants);
  ASSERT_EQ(change(kPlants, "serial", 2)["ok"], true);
  await_revoked();
  EXPECT_FALSE(table().clients().contains(last_));
  EXPECT_TRUE(table().clients().contains(theirs));
  EXPECT_THAT(ask<Refused>(dial(kPlants), Enrol{"task", 99}).reason, HasSubstr("has been replaced"));
  EXPECT_EQ(make({kPlants.tenant, 2}, "data").status, Status::ok);
}

TEST_F(TwoTenants, OneIsRemovedOnlyOnceItHasNoRegions) {
  begin();
  const Region region = make(kPlants, "data").regions.at(0);
  const Json removal{{"command", "remove_tenant"}, {"id", raw(kPlants.tenant)}};
  EXPECT_EQ(admin(removal)["code"], "refused");
  ASSERT_EQ(act(kPlants, RegionVerb::kDrop, region).status, Status::ok);
  EXPECT_EQ(admin(removal)["ok"], true);
  await_revoked();
  EXPECT_THAT(table().clients(), IsEmpty());
  EXPECT_THAT(ask<Refused>(dial(kPlants), Enrol{"task", 99}).reason, HasSubstr("has been removed"));
}

TEST_F(TwoTenants, ANewOneTakesNeitherANameThatIsUsedNorTheDefaultTenantsRegions) {
  begin();
  const TenantKeyId key{TenantId{9}, 1};
  ASSERT_EQ(make({}, "fungi::data").status, Status::ok);
  for (const char* name : {"plants", "default", "fungi"})
    EXPECT_EQ(add(name, key)["code"], "refused") << name;
  EXPECT_EQ(add("plants", kPlants)["ok"], true);
  EXPECT_EQ(open({}, "fungi::data").status, Status::ok);
}

TEST_F(TwoTenants, AShardHearsOfAnOwnerWithTheFirstRunsAndWhenItJoinsAgain) {
  begin();
  const uint32_t early = make(kPlants, "early").regions.at(0).id;
  const LinkId client = enrol(kHuman);
  shard("s0").reaches_directory = false;
  const LinkId link = leader().connect(Role::kServer, now);
  const View complete = ask<View>(link, shard("s0").join);
  ASSERT_EQ(complete.owners.size(), 1);
  EXPECT_EQ(complete.owners[0].region, early);
  EXPECT_EQ(complete.owners[0].ownership.owner, kPlants.tenant);

  deliver(leader().directory, client, RegionCall{1, RegionVerb::kCreate, "late", 90}, now);
  std::set<TenantId> owners;
  bool has_runs = false;
  run_until([&] {
    for (const auto& [view, none] : leader().network.take<View>(link)) {
      if (has_runs) break;
      for (const OwnedRegion& region : view.owners) owners.insert(region.ownership.owner);
      has_runs = !view.runs.empty() && region_of(view.runs.back().range.first) > early;
    }
    return has_runs;
  });
  EXPECT_THAT(owners, ElementsAre(kHuman.tenant));
}

TEST_F(TwoTenants, AreInASnapshot) {
  begin();
  Table copy;
  table().describe_records([&](const Change& change) { copy.restore(change); });
  EXPECT_TRUE(copy.tenants().accepts(kPlants) && copy.tenants().accepts(kHuman));
}

TEST_F(TwoTenants, NeedLevel6) {
  start_at(kLevel6 - 1, 3);
  EXPECT_THAT(add("plants", kPlants)["error"].get<std::string>(), HasSubstr("pagepool upgrade"));
  EXPECT_EQ(change({}, "quota_pages", 5)["code"], "refused");
  EXPECT_THAT(table().tenants().records(), IsEmpty());
}

}  // namespace
}  // namespace pagepool
