#include "server/scheduling/copy_budget.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace pagepool {
namespace {

/// Among accesses, a chunk that nobody waits for is this short, unless it would then have so few pages that
/// its packets cost more than they do.
constexpr Duration kGentleChunkTime = 70us;
constexpr uint32_t kFewChunkPages = 8;
/// It has more than those if each shard would otherwise get chunks more often than this.
constexpr Duration kBetweenChunksOfShard = 370us;
/// Each chunk costs both shards several packets, and a repair cannot slow down to spare accesses.
constexpr Duration kRepairChunkTime = 500us;
constexpr Duration kShortestRound = 3ms;
constexpr int kSteadyRounds = 5;
constexpr size_t kProbesPerRound = 8;
/// Pages a second, so that a copy ends whatever else happens.
constexpr double kLeastPace = 256;
/// How long after its last access a server still counts as serving.
constexpr Duration kQuiet = 1s;

/// On a machine too noisy to be measured in this many rounds, the first copies search instead.
constexpr int kRoundsOfTrial = 160;
constexpr Duration kLongestTrial = 2s;

/// The share of a full link, or of a busy shard's time, that each priority is owed.
constexpr std::array<double, kPriorities> kFloors{1.0 / 3, 1.0 / 3, 1.0 / 8, 0};
/// A shard sends and stores about this many pages in the time that a lone access takes, with its replica.
constexpr double kPagesForAccess = 6;

}  // namespace

// It is held for well under a microsecond, and sleeping on it would keep accesses waiting for fifty.
std::unique_lock<std::mutex> CopyBudget::lock() const {
  constexpr int kSpins = 200;
  for (int spin = 0; spin < kSpins; ++spin) {
    if (std::unique_lock held(mutex_, std::try_to_lock); held) return held;
  }
  return std::unique_lock(mutex_);
}

Meter& CopyBudget::add_meter() {
  const auto held = lock();
  return meters_.emplace_back();
}

double CopyBudget::floor_of(Priority priority) const {
  const double foreground = std::max(in_.foreground, out_.foreground);
  const double share = kFloors.at(raw(priority));
  // On a server that has always been saturated, the foreground is the only measure of the capacity.
  return std::max({kLeastPace, share * steering_.capacity(), share / (1 - share) * foreground});
}

/// Among saturated threads a search finds far less than the port carries, so a share of that is too little.
/// Accesses then measure the shards' time. They fall as copies rise, so copies cannot shut them out.
double CopyBudget::floor_on_threads(Priority priority) const {
  if (priority > Priority::kRepair || !gauge_.only_threads_are_full()) return 0;
  const double owed = kFloors.at(raw(priority));
  double idle_pace = kMostChunkPages / seconds(kChunkWork) * static_cast<double>(meters_.size());
  if (steering_.known_capacity() > 0) idle_pace = std::min(idle_pace, steering_.known_capacity());
  return std::min(owed / (1 - owed) * kPagesForAccess * accesses_, owed * idle_pace);
}

bool CopyBudget::is_serving(Instant now) const { return now < last_access_ + kQuiet; }

/// A shard that comes late, because it slept or had a long turn, may make up for this much and no more.
Duration CopyBudget::lateness() const {
  return std::max({kChunkTime / 2, gauge_.lasting_delay(), 2 * gauge_.thread_delay()});
}

double CopyBudget::pace_of(const Lane& lane, Priority priority) const {
  const double allowed = &lane == &in_ ? steering_.allowed_in() : steering_.allowed();
  return std::max({allowed - lane.foreground, floor_of(priority), floor_on_threads(priority)});
}

Duration CopyBudget::chunk_time_of(Priority priority) const {
  return priority == Priority::kRepair && accesses_ >= 1 ? kRepairChunkTime : kChunkTime;
}

/// An access may have to wait behind one chunk, on the link and on the shard, so a chunk is short on both.
/// But each costs several packets, so on a long route it may take as long as a round trip does.
uint32_t CopyBudget::chunk_pages(double pace, Duration length) const {
  const double pages =
      std::max(pace, steering_.allowed()) * seconds(std::max(length, gauge_.calm_round_trip()));
  return static_cast<uint32_t>(std::clamp<double>(pages, 1, kMostChunkPages));
}

uint32_t CopyBudget::gentle_chunk_pages(double pace) const {
  const uint32_t for_shards = chunk_pages(pace, kBetweenChunksOfShard / std::ssize(meters_));
  const uint32_t least =
      for_shards > kFewChunkPages ? for_shards : std::min(chunk_pages(pace), kFewChunkPages);
  return std::max(least, chunk_pages(pace, kGentleChunkTime));
}

/// The delay that counts as a queue. Long routes jitter in proportion, and on a slow link a few pages take
/// long.
Duration CopyBudget::tolerance() const { return std::max(link_tolerance(), gauge_.thread_delay()); }

Duration CopyBudget::link_tolerance() const {
  const double capacity = std::max({steering_.allowed(), in_.foreground, out_.foreground});
  return std::max({kLeastQueue, gauge_.calm_round_trip() / 2, time_for(4, capacity)});
}

// It leaves room for a queue that is just long enough to be noticed. A floor holds however long the queue is.
uint32_t CopyBudget::window_of(const Lane& lane, Priority priority) const {
  const double pace = pace_of(lane, priority);
  // A repair may take most of a shard's time, so credit for its whole pace would lengthen the waits
  // themselves.
  const Duration room = priority <= Priority::kRepair ? link_tolerance() : tolerance();
  const double pages = std::max({pace * seconds(gauge_.calm_round_trip() + 2 * room),
                                 floor_of(priority) * seconds(2 * gauge_.covered_round_trip()),
                                 floor_on_threads(priority) * seconds(gauge_.longest_for_threads())});
  // An echo crosses twice as many ports as a chunk does.
  return (static_cast<uint32_t>(std::min<double>(pages, 1U << 14U)) +
          2 * chunk_pages(pace, chunk_time_of(priority))) *
         (is_in_trial() ? 2 : 1);
}

uint32_t CopyBudget::pages_ahead(Priority priority, uint64_t ceiling) const {
  const auto held = lock();
  const uint32_t window = window_of(out_, priority);
  if (ceiling == 0) return window;
  const double needed = static_cast<double>(ceiling) * seconds(gauge_.round_trip() + 2 * tolerance());
  return static_cast<uint32_t>(std::min<double>(window, std::ceil(needed)));
}

Duration CopyBudget::credit_lifetime() const {
  const auto held = lock();
  return std::max<Duration>(20ms, 8 * gauge_.round_trip());
}

uint32_t CopyBudget::take(Direction direction, Priority priority, uint32_t wanted, const TimeAccount& shard,
                          Booking& booking, Instant now) {
  if (now < booking.at) return 0;
  const auto held = lock();
  measure_foreground(now);
  end_round_if_due(now);
  Lane& lane = lane_of(direction);
  if (booking.pages == 0 && now < booking.paid_to) {
    booking.wait(booking.paid_to, Bottleneck::kAccesses);
  } else if (booking.pages == 0) {
    book(lane, priority, wanted, booking, now);
  }
  if (now < booking.at) return 0;

  const uint32_t pages = std::min(wanted, std::exchange(booking.pages, 0));
  if (direction == Direction::kIn) {
    if (outstanding_ + pages > window_of(lane, priority)) {
      ++slots_lost_;
      booking.wait(now + time_for(pages, pace_of(lane, priority)), Bottleneck::kLink);
      return 0;
    }
    ++slots_used_;
    outstanding_ += pages;
  }
  if (is_serving(now)) {
    double pace = std::max(shard.copy_pace(kFloors.at(raw(priority))), kLeastPace);
    if (priority >= Priority::kRepair) pace = std::min(pace, shard.bearable_pace(now));
    if (priority >= Priority::kDrain) pace = std::min(pace, shard.elective_pace());
    booking.paid_to = std::max(booking.paid_to, now - lateness()) + time_for(pages, pace);
  }
  return pages;
}

void CopyBudget::book(Lane& lane, Priority priority, uint32_t wanted, Booking& booking, Instant now) {
  // A higher priority that could use more books its next slot before its last has ended.
  for (size_t higher = 0; higher < raw(priority); ++higher) {
    if (now >= lane.booked_until.at(higher)) continue;
    return booking.wait(lane.booked_until.at(higher), Bottleneck::kPriority);
  }
  const double pace = pace_of(lane, priority);
  const bool is_gentle = priority >= Priority::kDrain && is_serving(now);
  const uint32_t pages =
      std::min(wanted, is_gentle ? gentle_chunk_pages(pace) : chunk_pages(pace, chunk_time_of(priority)));
  const Duration length = time_for(pages, pace);
  const Instant start = std::max(lane.free_at, now - lateness());
  lane.free_at = lane.booked_until.at(raw(priority)) = start + length;
  lane.booked += length;
  const bool yields =
      steering_.is_backing_off() || pace == std::max(floor_of(priority), floor_on_threads(priority));
  booking.wait(start, yields ? Bottleneck::kAccesses : Bottleneck::kLink);
  booking.pages = pages;
}

void CopyBudget::settle(uint32_t pages) {
  const auto held = lock();
  POOL_CHECK(pages <= outstanding_, "settling credit for {} pages of {}", pages, outstanding_);
  outstanding_ -= pages;
}

bool CopyBudget::continues_trial(Instant now) {
  const auto held = lock();
  if (trial_began_ == kNever) trial_began_ = now;
  const Duration longest = std::min<Duration>(kRoundsOfTrial * shortest_round(), kLongestTrial);
  trial_due_ = trial_due_ && !steering_.trusts_a_capacity() && now < trial_began_ + longest;
  return trial_due_;
}

bool CopyBudget::claim_probe(Instant now) {
  const auto held = lock();
  if (now < next_probe_) return false;
  next_probe_ = now + round_length() / kProbesPerRound;
  return true;
}

void CopyBudget::on_probe(Duration round_trip, Duration shortest, Duration wait) {
  const auto held = lock();
  gauge_.on_probe(round_trip, shortest, wait);
}

/// Long enough to see the effect of the last change, and to count a good number of pages.
Duration CopyBudget::shortest_round() const {
  return std::max({kShortestRound, 4 * gauge_.calm_round_trip(), time_for(32, steering_.allowed())});
}

/// Probes cost partners time too, so there are fewer while nothing changes.
Duration CopyBudget::round_length() const {
  return shortest_round() * (steering_.is_steady() && !is_in_trial() ? kSteadyRounds : 1);
}

void CopyBudget::measure_foreground(Instant now) {
  const Duration length = now - foreground_reading_.time;
  if (length < shortest_round()) return;
  const Traffic<double> rates = rates_since(foreground_reading_, now);
  const double weight = std::min(1.0, seconds(length) / seconds(2 * shortest_round()));
  in_.foreground += (rates.foreground_in - in_.foreground) * weight;
  out_.foreground += (rates.foreground_out - out_.foreground) * weight;
  accesses_ += (rates.accesses - accesses_) * weight;
  if (rates.accesses > 0) last_access_ = now - length;
}

void CopyBudget::end_round_if_due(Instant now) {
  const Duration length = now - round_reading_.time;
  const Duration wanted = round_length();
  // Probes from before a break would pass an old queue off as the usual delay, and stretch the next rounds.
  if (length > std::max(kQuiet, 8 * wanted)) gauge_ = {};
  const bool probed = gauge_.probes() >= kProbesPerRound / 2;
  if (length < wanted || (!probed && length < 4 * wanted)) return;
  const Traffic<double> rates = rates_since(round_reading_, now);
  if (probed) gauge_.end_round(now, steering_.is_backing_off());

  // Credit is also late if one connection carries no more. Holding back would then spare no access here.
  const bool slow_elsewhere =
      is_serving(now) && gauge_.delay() + gauge_.thread_delay() <= gauge_.usual_delay() + link_tolerance();
  // On a long route, a probe that waits behind one chunk shows no queue.
  const Duration chunk_wait = (gauge_.calm_round_trip() + time_for(chunk_pages(0), steering_.allowed())) / 2;
  // With too few probes, copies have paused or the server has, and the round says nothing of a queue.
  const Steering::Round round{
      .end = now,
      .length = length,
      .throughput = std::max(rates.foreground_in + rates.copies_in, rates.foreground_out + rates.copies_out),
      .foreground = std::max(in_.foreground, out_.foreground),
      .paced = std::max(in_.booked, out_.booked) > length * 4 / 5 && slots_lost_ < slots_used_ / 4 + 1,
      .starved = probed && !slow_elsewhere && slots_lost_ > slots_used_ / 2 + 1,
      .queued = probed && gauge_.delay() > gauge_.usual_delay() + std::max(tolerance(), chunk_wait),
      .serving = is_serving(now),
      .trial = is_in_trial()};
  steering_.on_round(round);
  in_.booked = out_.booked = {};
  slots_used_ = slots_lost_ = 0;
}

/// In pages a second. It then makes `reading` the present one.
Traffic<double> CopyBudget::rates_since(Reading& reading, Instant now) const {
  const Reading before = std::exchange(reading, {now});
  for (const Meter& meter : meters_) meter.add_to(reading.totals);
  const auto rate = [&](uint64_t Traffic<uint64_t>::*field) {
    return static_cast<double>(reading.totals.*field - before.totals.*field) / seconds(now - before.time);
  };
  using Totals = Traffic<uint64_t>;
  return {.foreground_in = rate(&Totals::foreground_in) / kPageSize,
          .foreground_out = rate(&Totals::foreground_out) / kPageSize,
          .copies_in = rate(&Totals::copies_in),
          .copies_out = rate(&Totals::copies_out),
          .accesses = rate(&Totals::accesses)};
}

}  // namespace pagepool
