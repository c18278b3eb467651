#include "overload/story.h"

#include <array>

namespace pagepool::sim::overload {

std::string Story::describe() const {
  constexpr std::array kFaults{"", "crash", "stop"};
  constexpr std::array kLimits{"link", "shard", "port"};
  const char* plot =
      fault != Fault::kNone ? kFaults.at(static_cast<size_t>(fault)) : kLimits.at(static_cast<size_t>(limit));
  return fmt::format("{:5} {:>4} {:>4}x{:<3} {:>4} {:>4} {:>7} {:>5.2f} {:>6} {:>5} {:>6}", plot, servers,
                     machines, guests, read_percent, one_page ? "one" : "all", timeout / 1ms, load,
                     round_trip / 1us, pauses / 1ms, jitter / 1ms);
}

Story draw_story(uint64_t seed, uint32_t servers) {
  const std::array kFixed{
      Story{.limit = Limit::kShard},
      Story{.limit = Limit::kLink, .guests = 4},
      Story{.limit = Limit::kLink, .machines = 48, .read_percent = 0, .timeout = 60s},
      Story{.limit = Limit::kLink, .machines = 12, .guests = 64, .read_percent = 100, .one_page = true},
      Story{.limit = Limit::kShard, .machines = 4, .guests = 4, .load = 0.46, .pauses = 128ms},
      // The shard needs two timeouts to answer each machine once.
      Story{.limit = Limit::kShard, .machines = 600, .read_percent = 100, .one_page = true},
      Story{.limit = Limit::kShard, .guests = 4, .timeout = 25ms, .load = 2},
      Story{.limit = Limit::kLink, .round_trip = 20ms},
      Story{.limit = Limit::kShard, .machines = 192, .timeout = 5s, .load = 2, .jitter = 16ms},
      Story{.limit = Limit::kShard, .machines = 400, .load = 0.4, .fault = Fault::kCrash},
      Story{.limit = Limit::kShard, .machines = 400, .load = 0.45, .fault = Fault::kStop},
      Story{.limit = Limit::kLink,
            .machines = 12,
            .guests = 64,
            .read_percent = 100,
            .one_page = true,
            .neighbours = 1024},
      // The survivors can carry this, but not beside a repair's third.
      Story{.limit = Limit::kShard,
            .machines = 24,
            .guests = 2,
            .load = 0.66,
            .fault = Fault::kCrash,
            .repairs_long = true},
      // One attempt on each link overflows a port, and so would the heartbeats if lateness brought more.
      Story{.limit = Limit::kPackets, .servers = 12, .machines = 32, .guests = 2, .timeout = 3s, .load = 3},
      // Calls time out at the slow ports, and are made again.
      Story{
          .limit = Limit::kPackets, .servers = 16, .machines = 64, .guests = 2, .load = 0.8, .slow_ports = 2},
  };
  Story story;
  if (seed <= kFixed.size()) {
    story = kFixed.at(seed - 1);
  } else {
    Random random(seed);
    story = {.limit = random.one_of({Limit::kLink, Limit::kShard}),
             .machines = random.one_of({4U, 16U, 48U}),
             .guests = random.one_of({0U, 4U}),
             .read_percent = random.one_of({0U, 50U, 80U, 100U}),
             .timeout = random.one_of<Duration>({25ms, 50ms, 100ms, 100ms, 1s, 60s}),
             .load = random.one_of({1.2, 2.0, 4.0, 10.0}),
             .round_trip = random.one_of<Duration>({200us, 200us, 2ms})};
  }
  // One page is on two servers, however many there are.
  if (story.limit != Limit::kPackets) story.servers = story.one_page ? 3 : servers;
  // Half of all accesses then meet the one that fails.
  if (story.fault != Fault::kNone) story.servers = 4;
  return story;
}

}  // namespace pagepool::sim::overload
