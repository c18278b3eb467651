#include "server/copying/scrubber.h"

#include "base/slices.h"

#include <cmath>

namespace pagepool {
namespace {

constexpr double kLeastPagesPerSecond = 640;
/// An access that arrives meanwhile waits for these, which take a few microseconds.
constexpr uint64_t kSlicePages = 8;
/// How long it keeps out of the way after a message has come.
constexpr Duration kDeference = 250us;
/// Each damaged page sends a request, so a shard with many of them does not hurry to find more.
constexpr size_t kMostMending = 256;

}  // namespace

void Scrubber::on_heartbeat() {
  next_ = context_.retained_copies.take_scrubbers_place().value_or(next_);
  const double beat = seconds(context_.settings.heartbeat);
  const auto held = static_cast<double>(context_.frames.used());
  const double least = std::ceil(kLeastPagesPerSecond * beat);
  check(static_cast<uint64_t>(least));
  context_.frames.patrol();
  owed_pages_ = std::clamp(owed_pages_ + held * (beat / seconds(period_)) - least, 0.0, held);
}

// A turn cannot see what is waiting. So it asks for another at once, and works if nothing came in between.
void Scrubber::on_turn() {
  const std::optional<uint64_t> before = std::exchange(heard_, std::nullopt);
  if (owed_pages_ < kSlicePages || mender_.under_way() >= capped(Pass::kCopy, kMostMending) ||
      !context_.reached(busy_until_))
    return;
  const uint64_t heard = context_.counters.foreground_bytes_in + context_.counters.pages_received;
  if (before && *before != heard) {
    busy_until_ = context_.now + kDeference;
    return context_.turn_by(busy_until_);
  }
  if (before) {
    check(kSlicePages);
    owed_pages_ -= kSlicePages;
  }
  heard_ = heard;
  context_.turn_by(context_.now);
}

void Scrubber::check(uint64_t pages) {
  for (; pages > 0; --pages) {
    const auto page = context_.copies.pages.first_in({next_, kEverything.end});
    next_ = page ? page->key + 1 : 0;
    if (!page) return;
    ++context_.counters.pages_scrubbed;
    if (mender_.probe(page->key) == Health::kBeyondRepair) context_.network.note("page_beyond_repair");
  }
}

}  // namespace pagepool
