#include "links/promises.h"

#include "protocol/ids.h"
#include "protocol/settings.h"

namespace pagepool::sim {

std::string broken_promises(const Story& story, const Findings& found) {
  std::string broken;
  const auto require = [&](bool kept, std::string_view what, double figure) {
    if (!kept) broken += fmt::format("{}{} ({:.2f})", broken.empty() ? "" : "; ", what, figure);
  };
  const bool repairs = story.repairs();

  // Credit bounds what comes in, and the number of senders is no part of the bound. What goes out is only
  // paced, so a search for the capacity may overshoot for a few milliseconds.
  const Duration before = std::max(found.queues_before.in, found.queues_before.out);
  Duration queue = 2 * before + 4 * story.round_trip + story.port.time_for(64 * kPageSize) + 500us;
  // Credit covers the stalls at both ends, and a queue that is shorter than they are goes unnoticed.
  if (story.stolen > 0 || story.jitters) queue += 2 * kLongestStall;
  // A sender that wakes from a pause uses all of its old credit at once.
  require(found.queues.in <= queue || story.pauses_a_sender, "a receiver's queue outgrows its bound",
          seconds(found.queues.in) / seconds(queue));
  require(found.queues.out <= queue + 5ms, "a sender's queue outgrows its bound",
          seconds(found.queues.out) / seconds(queue + 5ms));
  require(found.frozen <= 2 * Settings{}.move_slice_pages, "too many pages are frozen",
          static_cast<double>(found.frozen));

  // Only a replacement's link is sure to be the narrowest place.
  if (story.demand == Demand::kIdle)
    require(found.rate >= (story.chore == Chore::kReplace ? 0.9 : 0.6), "an idle link is not filled",
            found.rate);
  if (story.demand == Demand::kSaturated)
    require(found.rate >= (repairs ? 0.2 : 0.05), "copies do not get their floor", found.rate);
  if ((story.demand == Demand::kThird || story.demand == Demand::kBursts)) {
    const double ratio =
        seconds(found.p99.usual - story.port.time_for(8 * kPageSize)) / seconds(found.p99_before.overall);
    require(ratio <= 1.5, "p99 of accesses grows", ratio);
  }
  // Stalls may cost copies the time that they take, and no more. Jitter holds up one end of a transfer or the
  // other for up to a quarter of the time.
  if (story.demand == Demand::kThird && (story.chore == Chore::kReplace || story.stolen > 0) &&
      story.ceiling == 0)
    require(found.rate >=
                (story.chore == Chore::kReplace ? 0.5 : 0.4) * (1 - (story.jitters ? 0.25 : story.stolen)),
            "copies leave the link unused", found.rate);
  if (story.ceiling > 0) {
    const double used = found.total_rate / story.ceiling;
    require(used >= (story.jitters ? 0.75 : 0.95) && used <= 1.02, "the ceiling is not what sets the rate",
            used);
    // Each chunk costs four packets, whatever its size.
    if (story.jitters) require(found.chunk_pages >= 4, "a ceiling makes chunks tiny", found.chunk_pages);
    // Copies that were held up catch up at twice the rate.
    const bool is_held_up = story.jitters || story.demand == Demand::kSaturated;
    require(found.peak_rate <= (is_held_up ? 2.1 : 1.5) * story.ceiling, "the rate is not smooth",
            found.peak_rate / story.ceiling);
  }
  require(found.drain_in_repair <= 0.1, "a drain does not give way to a repair", found.drain_in_repair);
  return broken;
}

}  // namespace pagepool::sim
