#include "crowd/trial.h"

#include "base/check.h"
#include "pool/pool.h"

namespace pagepool::sim {
namespace {

constexpr uint64_t kCrowdSize = kMostWorkInTurn * 3 / 2;
/// Each client's page is in a chunk and a bucket of its own.
constexpr uint64_t kPagesApart = 1024;

class CrowdTrial {
 public:
  explicit CrowdTrial(World& world)
      : world_(world), pool_(world, {.shard_capacity_pages = 2 * kCrowdSize * kPagesApart}) {}

  void run() {
    pool_.add_server();
    pool_.add_server();
    world_.run_for(1s);
    Computer& computer = pool_.add_computer("crowd");
    Client& owner = pool_.add_client(computer);
    const Region region =
        ask(owner, {.verb = RegionVerb::kCreate, .name = "r0", .pages = kPages}).regions.at(0);

    // One after another, so that the crowd is large and no turn has many messages to pay for its work.
    for (uint64_t index = 1; index <= kCrowdSize; ++index) {
      Client& client = pool_.add_client(computer);
      ask(client, {.verb = RegionVerb::kOpen, .name = "r0"});
      write(client, region, index * kPagesApart);
      write(client, region, 0);
      // The record of its last write stays, since it has had no time to confirm that.
      client.post([&client] { client.world().after(0ns, [&client] { client.kill(); }); });
    }
    world_.run_for(1s);
    POOL_CHECK(held().write_records > 2 * kMostWorkInTurn, "the crowd has left only {} records",
               held().write_records);

    ask(owner, {.verb = RegionVerb::kDrop, .name = "r0", .key = keys_of(region).first});
    await([&] { return held().pages_held == 0 && held().write_records == 0; }, "the region is not erased");
    world_.count("sim_crowd_came_and_went");
  }

 private:
  static constexpr uint64_t kPages = (kCrowdSize + 1) * kPagesApart;

  void await(const std::function<bool()>& done, std::string_view failure) {
    POOL_CHECK(world_.run_until(done, 60s, 200us), "{}", failure);
  }

  CallResult ask(Client& client, const RegionCall& call) {
    std::optional<CallResult> result;
    client.post([&] { client.call(call, [&](const CallResult& given) { result = given; }); });
    await([&] { return result.has_value(); }, "a call does not end");
    POOL_CHECK(result->status == Status::ok, "a call fails: {}", result->message);
    return *result;
  }

  void write(Client& client, const Region& region, uint64_t page) {
    PageCall call{.request = {.operation = Operation::write, .region = region.id, .page = page}};
    call.request.from = call.buffer.data();
    call.request.timeout = 10s;
    bool ended = false;
    client.post([&] { client.submit(call, [&] { ended = true; }); });
    await([&] { return ended; }, "a write does not end");
    POOL_CHECK(call.request.ok(), "a write gives {}", to_string(call.request.status));
  }

  [[nodiscard]] ShardStats held() {
    ShardStats total;
    for (const ShardProcess& shard : pool_.shards()) {
      total.pages_held += shard.shard().stats().pages_held;
      total.write_records += shard.shard().stats().write_records;
    }
    return total;
  }

  World& world_;
  Pool pool_;
};

}  // namespace

void run_crowd_trial(World& world) { CrowdTrial(world).run(); }

}  // namespace pagepool::sim
