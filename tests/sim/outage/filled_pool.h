#pragma once

#include "load/program.h"

namespace pagepool::sim {

/// The base of a trial whose pool is as full as it may be, with every page written and two programs at work.
class FilledPool {
 public:
  static constexpr uint64_t kShardPages = 64;

 protected:
  static constexpr Duration kLook = 20ms;

  FilledPool(World& world, const PoolShape& shape, bool watch_shards = true)
      : world_(world), random_(world.random()), pool_(world, shape), referee_(pool_, watch_shards) {}

  [[nodiscard]] const Table& table() const { return referee_.table().table(); }

  void await(const std::function<bool()>& done, std::string_view failure) {
    POOL_CHECK(world_.run_until(done, 20s, kLook), "{}", failure);
  }

  /// One server's worth of room must stay free, so 25 servers are 96% full.
  void start(uint32_t servers) { start(servers, (servers - 1) * kShardPages / 2); }

  void start(uint32_t servers, uint64_t pages) {
    for (uint32_t index = 0; index < servers; ++index) pool_.add_server();
    programs_.emplace_back(pool_, referee_, load_, pool_.add_computer("h0"));
    programs_.emplace_back(pool_, referee_, load_, pool_.add_computer("h1"));
    auditor_ = &pool_.add_client(pool_.add_computer("auditor"));
    await([&] { return std::ranges::all_of(programs_, &Program::ready); }, "a client has not joined");
    world_.run_for(1s);
    std::ignore = pool_.admin().ask({{"command", "rebalance"}, {"enabled", false}});

    auditor_->post([this, pages] {
      auditor_->call(RegionVerb::kCreate, "r0", pages, [this](const CallResult& result) {
        POOL_CHECK(result.status == Status::ok, "the region is not made: {}", result.message);
        region_ = result.regions.at(0);
      });
    });
    await([&] { return region_.pages > 0; }, "the region is not made");
    access_all(Operation::write, world_.now() + 20s);
    for (Program& program : programs_) program.refresh();
    world_.run_for(200ms);
  }

  void renew_auditor() {
    auditor_->post([this] {
      auditor_->renew([this](const CallResult& result) {
        if (result.status != Status::ok) renew_auditor();
      });
    });
  }

  void access_all(Operation operation, Time deadline) {
    std::deque<PageCall> calls(region_.pages);
    unanswered_ = region_.pages;
    for (uint64_t page = 0; PageCall & call : calls) {
      call.request = {.operation = operation, .region = region_.id, .page = page++};
      if (operation == Operation::read) call.request.into = call.buffer.data();
      if (operation == Operation::write) call.request.from = call.buffer.data();
      auditor_->post([this, &call] { submit(call, referee_.begin(*auditor_, call)); });
    }
    const bool done = world_.run_until([&] { return unanswered_ == 0; }, deadline - world_.now(), kLook);
    POOL_CHECK(done, "{} of {} pages are not served in time", unanswered_, region_.pages);
  }

  void submit(PageCall& call, const PageHistory::Call& began) {
    call.request.timeout = 100ms;
    auditor_->submit(call, [this, &call, began] {
      referee_.finish(*auditor_, began, call);
      if (call.request.status == Status::ok) return void(--unanswered_);
      world_.after(kLook, [this, &call, began] {
        auditor_->post([this, &call, began] {
          submit(call, call.request.in_doubt ? began : referee_.begin(*auditor_, call));
        });
      });
    });
  }

  World& world_;
  Random& random_;
  Pool pool_;
  Referee referee_;
  Load load_{.lanes = 2, .longest_pause = 30ms, .hot_percent = 10};
  std::deque<Program> programs_;
  Client* auditor_ = nullptr;
  Region region_;
  uint64_t unanswered_ = 0;
};

}  // namespace pagepool::sim
