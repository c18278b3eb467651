// What the leader spends on clients: a real Directory, whose agents and few servers are only played.
// It counts the directory's own work, with no system calls. Usage: leader-crowd [AGENTS]
#include <fmt/core.h>

#include <ctime>

#include "protocol/agent_messages.h"
#include "protocol/cache_messages.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

constexpr uint64_t kGuestsOfAgent = 64;
constexpr size_t kAgentsOfJob = 400;
constexpr uint64_t kRegionPages = 40'000'000'000'000 / kPageSize;

double cpu_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

class Crowd final : public Stage {
 public:
  explicit Crowd(size_t agents) : agents_(agents) {}

  void TestBody() override {
    settings.host_retirement = 30s;
    add_directory();
    for (int server = 0; server < 8; ++server) add_server(fmt::format("s{}", server), {.overcommit = true});
    run_for(1s);
    create("r", kRegionPages);
    run_for(5s);
    fmt::print("{} agents of {} guests, and {} runs\n{:<34}{:>10}{:>14}{:>10}\n", agents_.size(),
               kGuestsOfAgent, table().runs().size(), "", "CPU ms", "longest turn", "MB sent");
    measure("1 s with no clients", [&] { pass(1s, 0); });
    measure("all join", [&] { join(); });
    pass(3s, agents_.size());
    measure("1 s idle", [&] { pass(1s, agents_.size()); });
    measure("a job opens 40 TB", [&] { open(); });
    pass(1s, agents_.size());
    measure("all ask for a cache permit", [&] { cache(); });
    measure("status", [&] { command({{"command", "status"}}); });
    measure("hosts", [&] { list(); });
    measure("fence of one", [&] { command({{"command", "fence"}, {"host", "2"}}); });
    measure("fence of a job", [&] { fence("0"); });
    measure("the rest time out, in 40 s", [&] { pass(40s, 0); });
  }

 private:
  template <typename Work>
  void timed(Work work) {
    const double before = cpu_ms();
    work();
    total_ += cpu_ms() - before;
    longest_ = std::max(longest_, cpu_ms() - before);
  }

  template <typename Work>
  void measure(std::string_view what, Work work) {
    total_ = longest_ = bytes_ = 0;
    work();
    fmt::print("{:<34}{:>10.1f}{:>14.2f}{:>10.1f}\n", what, total_, longest_, bytes_ / 1e6);
  }

  void turn() {
    now += kStep;
    for (FakeShard& one : shards) step(one);
    timed([&] { leader().step(etcd, now); });
    for (const LinkId link : agents_) {
      if (link == kNoLink) break;
      for (const auto& frame : std::exchange(leader().network.link(link).frames, {}))
        bytes_ += static_cast<double>(frame.size());
    }
  }

  /// `message_of(channel)` goes from each guest of that agent.
  template <typename MessageOf>
  void carry(size_t agent, MessageOf message_of) {
    std::vector<std::vector<std::byte>> frames;
    for (uint64_t channel = 1; channel <= kGuestsOfAgent; ++channel)
      frames.push_back(framed(leader().network.pool(), message_of(channel)));
    Directory& directory = leader().directory;
    timed([&] {
      for (uint64_t channel = 1; channel <= kGuestsOfAgent; ++channel)
        deliver(directory, agents_[agent], Carried{channel, kLevels}, now, frames[channel - 1]);
    });
  }

  void join() {
    for (size_t agent = 0; agent < agents_.size(); ++agent) {
      agents_[agent] = leader().connect(Role::kClient, now);
      const uint64_t nonce = (agent + 1) * 1000;
      deliver(leader().directory, agents_[agent], Enrol{fmt::format("n{}:agent:1", agent), nonce}, now);
      carry(agent, [&](uint64_t channel) {
        return Enrol{.name = fmt::format("assembler-{}", agent * kGuestsOfAgent + channel),
                     .nonce = nonce + channel,
                     .user = "alice@login1",
                     .program = "assembler",
                     .job = std::to_string(agent / kAgentsOfJob)};
      });
      if (agent % 8 == 7) turn();
    }
    turn();
  }

  /// The first `heard` agents each report once a second.
  void pass(Duration span, size_t heard) {
    constexpr size_t kTurns = 1s / kStep;
    for (int64_t count = 0; count < span / kStep; ++count) {
      for (size_t agent = count % kTurns; agent < heard; agent += kTurns) {
        timed([&] { deliver(leader().directory, agents_[agent], Presence{.stamp = now}, now); });
        GuestsPresent present;
        for (uint64_t channel = 1; channel <= kGuestsOfAgent; ++channel)
          present.guests.push_back({channel, now});
        const std::string fields = codec::encode(present);
        const Frame frame{GuestsPresent::kType, std::as_bytes(std::span(fields))};
        timed([&] { leader().directory.on_frame(agents_[agent], frame, now); });
      }
      turn();
    }
  }

  void open() {
    for (size_t agent = 0; agent < std::min(agents_.size(), kAgentsOfJob); ++agent) {
      carry(agent, [](uint64_t /*channel*/) { return RegionCall{1, RegionVerb::kOpen, "r"}; });
      turn();
    }
    for (int rest = 0; rest < 100; ++rest) turn();
  }

  void cache() {
    const Region region = *table().region_named("r");
    const LinkId link = leader().connect(Role::kOperator, now);
    ask<RegionReply>(
        link, RegionCall{.tag = 1, .verb = RegionVerb::kSeal, .name = "r", .key = keys_of(region).first});
    for (size_t agent = 0; agent < agents_.size(); ++agent)
      carry(agent, [&](uint64_t /*channel*/) { return AskPermit{{region.id}}; });
    pass(1s, agents_.size());
  }

  Json command(const Json& call) {
    const LinkId link = leader().connect(Role::kOperator, now);
    timed([&] { deliver(leader().directory, link, AdminCall{call.dump()}, now); });
    while (leader().network.link(link).frames.empty()) turn();
    return Json::parse(leader().network.take_one<AdminReply>(link).json);
  }

  void list() {
    for (Json page = command({{"command", "hosts"}}); page.contains("next");)
      page = command({{"command", "hosts"}, {"from", page["next"]}});
  }

  void fence(const std::string& job) {
    const Json found = command({{"command", "fence"}, {"job", job}, {"dry_run", true}});
    while (command({{"command", "fence"}, {"job", job}, {"newest", found["newest"]}})["done"] == false)
      turn();
  }

  std::vector<LinkId> agents_;
  double total_ = 0;
  double longest_ = 0;
  double bytes_ = 0;
};

}  // namespace
}  // namespace pagepool

int main(int count, char** arguments) {
  pagepool::Crowd(count > 1 ? std::stoul(arguments[1]) : 2000).TestBody();
}
