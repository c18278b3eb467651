// Real directories on an in-memory etcd, among servers that only pretend to hold pages.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "directory/directory.h"
#include "directory/table/table.h"
#include "tests/support/fake_network.h"
#include "tests/support/memory_store.h"

namespace pagepool {

using Json = nlohmann::json;

/// One directory process, and its way to etcd.
class FakeProcess final : public Store {
 public:
  enum class Etcd : uint8_t { kWorks, kStalls, kRefuses, kLosesAnswer };

  FakeProcess(const Settings& settings, const std::string& name, uint64_t seed)
      : directory(network, *this, settings, name, seed) {}

  void commit(StoreRequestId id, StoreTransaction transaction) override {
    request_ = {id, std::move(transaction)};
  }
  void read(StoreRequestId id, StoreRead read) override { request_ = {id, std::move(read)}; }
  /// Answers the waiting request, and gives the directory a turn.
  void step(MemoryStore& store, Instant now);
  [[nodiscard]] LinkId connect(Role role, Instant now);

  FakeNetwork network;
  Directory directory;
  bool running = true;
  Etcd etcd = Etcd::kWorks;

 private:
  std::optional<std::pair<StoreRequestId, std::variant<StoreTransaction, StoreRead>>> request_;
};

struct FakeShard {
  enum class State : uint8_t { kRunning, kPaused, kKilled };

  Join join;
  State state = State::kRunning;
  Instant stopped_at{};
  bool reaches_directory = true;
  std::set<std::string> cannot_hear;
  bool full = false;
  bool busy = false;
  CpuShares cpu;
  bool drops_writes = false;
  Duration work_in_a_second{};
  Stopping stopping{};
  uint64_t follows_to = UINT64_MAX;       ///< It reports no later index.
  uint64_t settles_to = UINT64_MAX;       ///< From this index on, a retired client's write is unfinished.
  std::vector<ClientId> retired_writers;  ///< Whose, if it says.
  uint64_t unanchored = 0;
  Bottleneck sending{};
  Bottleneck receiving{};

  FakeProcess* process = nullptr;
  LinkId link{};
  RangeMap<Placement> runs;
  RangeMap<Placement> runs_in_parts;  ///< Of the complete View that it waits for.
  size_t most_runs_at_once = 0;       ///< In a complete View, or a part of one.
  std::vector<WithheldPages> withheld;
  Report report;
  Instant next_report{};
  Instant next_sample{};
  bool must_vouch = false;
  bool has_work = false;
  uint32_t format_level = 0;
  uint64_t pages_per_second = 0;
  std::vector<Pace> paces;
  std::vector<ShardId> rated;
  uint64_t pages_sent = 0;
  uint64_t likely_pages = 0;
  Instant paid_to = kNever;
  double paid_pages = 0;
  std::string refusal;
  Evicted told;  ///< With an errand, its process has ended.
};

struct ServerOptions {
  uint64_t capacity_pages = 1U << 20U;  ///< Of each shard.
  uint32_t shards = 1;
  std::string zone = "zone";
  bool overcommit = false;
  std::string hostname;  ///< The server's name unless given.
};

class Stage : public testing::Test {
 protected:
  static constexpr Duration kStep = 5ms;

  FakeProcess& add_directory();
  void add_server(const std::string& name, const ServerOptions& options = {});
  /// Starts two directories and servers s0, s1 and so on, and lets them settle.
  void start(size_t servers, const ServerOptions& options = {});
  void set_state(const std::string& server, FakeShard::State state);
  void kill(const std::string& server) { set_state(server, FakeShard::State::kKilled); }
  /// The first shard of the latest process with that name.
  FakeShard& shard(const std::string& server);

  void step();
  void step(FakeShard& shard);
  void run_for(Duration span);
  /// Returns how long it took. The test fails if that is over `limit`.
  Duration run_until(const std::function<bool()>& done, Duration limit = 30s);
  void run_until_whole();
  /// Makes the leader exit without a word, and waits for the next.
  void kill_leader();

  [[nodiscard]] FakeProcess* find_leader();
  FakeProcess& leader();
  const Table& table() { return leader().directory.table(); }
  const ServerEntry& server(const std::string& name) { return *table().server_named(name); }
  [[nodiscard]] std::vector<RangeMap<Placement>::Entry> all_runs() {
    return table().runs().entries(kEverything);
  }
  const std::string& name_of(ShardId shard) { return table().shard(shard).server->name(); }
  uint64_t evictions() { return table().totals().evictions; }

  /// Sends `message` and steps until the answer comes.
  template <typename Answer, typename Message>
  Answer ask(LinkId link, const Message& message) {
    FakeProcess& asked = leader();
    deliver(asked.directory, link, message, now);
    std::vector<Sent<Answer>> answers;
    run_until([&] { return !(answers = asked.network.take<Answer>(link)).empty(); });
    return answers.at(0).message;
  }
  Json admin(const Json& call);
  Json status() { return admin({{"command", "status"}}); }
  Json status_of(const std::string& server);
  RegionReply create(const std::string& name, uint64_t pages);
  /// The call that drops the region which has `name` now.
  RegionCall drop_of(const std::string& name, uint64_t tag = 1);
  /// Fails the test unless every running shard knows exactly the runs that have a copy on it.
  void expect_views_agree();

  Settings settings;
  MemoryStore etcd;
  Instant now{1h};
  std::deque<FakeProcess> processes;
  std::deque<FakeShard> shards;
  bool copying = true;  ///< Whether shards finish their moves and fills.
  Keeping keeping;      ///< What every shard reports.
  uint64_t copies_moved = 0;
  Range written = kEverything;  ///< Other pages take no memory, and move for free.
  double accesses_per_page = 0;
  std::map<PageKey, uint64_t> hot_pages;  ///< Accesses a second, beyond that.

 private:
  void listen(FakeShard& shard);
  void report(FakeShard& shard);
  void sample(FakeShard& shard);
  [[nodiscard]] uint64_t written_in(Range range) const {
    return range.overlaps(written) ? range.clipped_to(written).size() : 0;
  }
  [[nodiscard]] bool can_afford(FakeShard& shard, uint64_t pages);
  void work(FakeShard& shard);
  [[nodiscard]] bool misses(const FakeShard& shard, ShardId other, Duration span) const;

  std::map<ShardId, const FakeShard*> owners_;
  uint64_t seeds_ = 0;
};

}  // namespace pagepool
