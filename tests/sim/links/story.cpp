#include "links/story.h"

#include <algorithm>
#include <array>

#include "protocol/ids.h"

namespace pagepool::sim {
namespace {

constexpr uint64_t kMegabit = 1'000'000;
constexpr size_t kDeepQueue = size_t{4} << 20U;

/// Its network is not drawn, since it decides whether the links or the shards are the limit.
Story short_of_cpu(Chore chore, Demand demand, uint64_t megabits, double stolen) {
  return {.chore = chore,
          .demand = demand,
          .servers = 5,
          .shards = 1,
          .copies = 40'000,
          .everywhere = true,
          .port = {megabits * kMegabit, kDeepQueue},
          .round_trip = 100us,
          .stolen = stolen,
          .takes_time = true,
          .measured_at = 1};
}

/// As between virtual machines, whose packets go through tunnels.
Story far_apart(double ceiling) {
  return {.chore = Chore::kReplace,
          .servers = 8,
          .shards = 1,
          .copies = 20'000,
          .everywhere = true,
          .port = {1000 * kMegabit, kDeepQueue},
          .round_trip = 1ms,
          .ceiling = ceiling,
          .jitters = true,
          .takes_time = true,
          .measured_at = 1};
}

Story mostly_writes(Chore chore, double ceiling) {
  Story story = short_of_cpu(chore, Demand::kThird, 200, 0);
  story.reads_percent = 20;
  story.servers = chore == Chore::kDrain ? 8 : 5;
  story.copies = 12'000;
  story.ceiling = ceiling;
  return story;
}

/// The rate needs about a quarter of shards that have no lulls.
Story rate_on_saturated_shards() {
  Story story = short_of_cpu(Chore::kReplace, Demand::kSaturated, 10'000, 0);
  story.copies = 160'000;
  story.ceiling = 0.22;
  return story;
}

Story onto_eleven_others() {
  Story story = short_of_cpu(Chore::kDrain, Demand::kThird, 100, 0);
  story.servers = 12;
  story.copies = 16'000;
  return story;
}

}  // namespace

double Story::link() const { return static_cast<double>(port.bits_per_second) / 8 / kPageSize; }

std::string Story::describe() const {
  constexpr std::array kChores{"replace", "drain", "repair", "repair in drain", "rebalance"};
  constexpr std::array kDemands{"idle", "third", "bursts", "saturated"};
  const std::string what =
      fmt::format("{}{}{}{}{}{}", kChores.at(raw(chore)), leaving > 1 ? fmt::format(" {}", leaving) : "",
                  ceiling > 0 ? ", rate" : "", pauses_a_sender ? ", pause" : "", jitters ? ", far" : "",
                  stolen > 0 ? fmt::format(", -{:.0f}%", 100 * stolen) : "");
  return fmt::format("{:16} {:9} {:>3}x{} {:>6} {:>5} {:>5}", what, kDemands.at(raw(demand)), servers, shards,
                     port.bits_per_second / kMegabit, port.queue_bytes >> 10U, round_trip / 1us);
}

std::vector<Story> tarnby_stories(uint32_t slowdown) {
  const uint64_t copies = 1'000'000 / slowdown;
  const auto story = [&](Chore chore, uint32_t leaving, uint64_t each) {
    return Story{.chore = chore,
                 .leaving = leaving,
                 .servers = 64,
                 .shards = 8,
                 .copies = each,
                 .port = {25'000 * kMegabit / slowdown, kDeepQueue},
                 .round_trip = 100us};
  };
  // Any extent may be rebalanced, so every server needs data. There is room for less, behind slower links.
  Story rebalance = story(Chore::kRebalance, 1, copies / 20);
  rebalance.everywhere = true;
  rebalance.port.bits_per_second /= 20;
  return {story(Chore::kReplace, 1, copies),    story(Chore::kReplace, 12, copies / 12),
          story(Chore::kDrain, 1, copies),      story(Chore::kDrain, 2, copies / 2),
          story(Chore::kRepair, 1, copies / 2), rebalance};
}

Story draw_story(uint64_t seed) {
  // Consecutive seeds take these in turn, so that a few seeds try every promise.
  const std::array kPlots{
      Story{.chore = Chore::kReplace},
      Story{.chore = Chore::kReplace, .demand = Demand::kIdle},
      Story{.chore = Chore::kRepair, .demand = Demand::kSaturated},
      Story{.chore = Chore::kReplace, .ceiling = 0.2},
      Story{.chore = Chore::kDrain},
      Story{.chore = Chore::kReplace, .demand = Demand::kSaturated},
      Story{.chore = Chore::kRepairInDrain},
      Story{.chore = Chore::kReplace, .demand = Demand::kIdle, .pauses_a_sender = true},
      Story{.chore = Chore::kReplace, .demand = Demand::kBursts},
      Story{.chore = Chore::kDrain, .demand = Demand::kIdle},
      Story{.chore = Chore::kDrain, .leaving = 2},
      Story{.chore = Chore::kRebalance},
      short_of_cpu(Chore::kReplace, Demand::kThird, 1250, 0.25),
      short_of_cpu(Chore::kReplace, Demand::kSaturated, 10'000, 0),
      short_of_cpu(Chore::kReplace, Demand::kThird, 1250, 0.05),
      short_of_cpu(Chore::kDrain, Demand::kThird, 1250, 0.25),
      far_apart(0),
      far_apart(0.25),
      mostly_writes(Chore::kReplace, 0.4),
      mostly_writes(Chore::kDrain, 0.6),
      mostly_writes(Chore::kReplace, 0.29),
      onto_eleven_others(),
      rate_on_saturated_shards(),
  };
  Random random(seed);
  Story story = kPlots.at((seed - 1) % kPlots.size());
  if (story.takes_time) return story;
  story.servers = random.between(5, 6);
  story.shards = random.one_of({1U, 2U, 8U});
  story.everywhere = true;
  story.port.bits_per_second = random.one_of<uint64_t>({200, 500, 1000, 2500}) * kMegabit;
  story.round_trip = random.one_of({100us, 100us, 400us, 1000us, 3000us});
  // A shallow queue holds two round trips of traffic, or a few dozen pages.
  const auto shallow = static_cast<size_t>(std::max(2 * story.link() * seconds(story.round_trip), 64.0));
  story.port.queue_bytes = random.one_of({shallow * kPageSize, kDeepQueue});
  // Drops, or the clients' windows on a long route, would leave room on a link that is meant to have none.
  if (story.demand == Demand::kSaturated) {
    story.port.queue_bytes = kDeepQueue;
    story.round_trip = 100us;
  }
  story.copies = static_cast<uint64_t>(std::clamp(story.link(), 10'000.0, 40'000.0));
  return story;
}

}  // namespace pagepool::sim
