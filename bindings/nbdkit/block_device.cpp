#include "block_device.h"

#include <algorithm>
#include <array>
#include <string>

namespace pagepool {
namespace {

/// With this many pages in doubt, a write flushes first. It bounds them for a client that never flushes.
constexpr size_t kMostDoubtful = 4096;
constexpr std::chrono::milliseconds kWaitForDirectory{500};

constexpr const char* kLapsed =
    "this device's lease lapsed while the connection was open, so another machine may have taken the disk "
    "over. If none has, connect again to write";
constexpr const char* kHungUp = "the connection is closed, and another has written or flushed";
constexpr const char* kWayOut =
    ". Over TCP or a tunnel, nbdkit cannot tell a live client from the late requests of one that has closed. "
    "Connect again, and give each writer its own nbdkit, or use a Unix socket with no tunnel and direct=true";

[[noreturn]] void refuse_remote(const std::string& cause) {
  throw Error(Status::unavailable, cause + kWayOut);
}

/// Cuts `bytes` at the boundaries of pages, and returns a request for each piece.
template <typename Byte, typename OfPage, typename OfRange>
std::vector<Request> split(const Region& region, uint64_t offset, std::span<Byte> bytes, OfPage of_page,
                           OfRange of_range) {
  std::vector<Request> requests;
  requests.reserve(bytes.size() / kPageSize + 2);
  while (!bytes.empty()) {
    const uint64_t page = offset / kPageSize;
    const size_t size = std::min(bytes.size(), kPageSize - offset % kPageSize);
    requests.push_back(size == kPageSize ? of_page(region, page, bytes.template first<kPageSize>())
                                         : of_range(region, page, offset % kPageSize, bytes.first(size)));
    offset += size;
    bytes = bytes.subspan(size);
  }
  return requests;
}

/// After this answer to a barrier, no earlier write can change its page.
bool bars_the_page(const Request& barrier) {
  return barrier.finished() || barrier.status == Status::sealed || barrier.status == Status::lost;
}

}  // namespace

/// One deadline for all that this thread waits for, however many pages that is.
class BlockDevice::TimeLimit {
 public:
  explicit TimeLimit(std::chrono::microseconds span) : end_(std::chrono::steady_clock::now() + span) {}

  [[nodiscard]] WriteLine::Deadline end() const { return end_; }
  static void require_in_time(bool is_in_time, const std::string& awaited) {
    if (!is_in_time) throw Error(Status::unavailable, "timed out waiting for " + awaited);
  }

 private:
  WriteLine::Deadline end_;
  InterruptCheck check_{[this] { return std::chrono::steady_clock::now() >= end_; }};
};

BlockDevice::Connection::Connection(BlockDevice& device, std::function<bool()> has_hung_up, Peer peer)
    : device_(device), has_hung_up_(std::move(has_hung_up)), peer_(peer) {
  const auto lease = device_.hold_lease(TimeLimit(device_.timeout_));
  const std::scoped_lock hold(device_.mutex_);
  device_.connections_.push_back(this);
}

BlockDevice::Connection::~Connection() {
  const std::scoped_lock hold(device_.mutex_);
  device_.connections_.remove(this);
}

BlockDevice::BlockDevice(const Options& options, std::string_view region)
    : timeout_(options.timeout), client_(options), region_(client_.open_region(region)) {}

void BlockDevice::take_over_name() {
  const auto lease = hold_lease(TimeLimit(timeout_));
  client_.take_over_name();
}

void BlockDevice::require_unfenced() {
  const auto lease = hold_lease(TimeLimit(timeout_));
  client_.open_region(region_.name);
}

bool BlockDevice::is_sealed() {
  try {
    const TimeLimit limit(kWaitForDirectory);
    if (!sealed_ && std::ranges::count(client_.list_sealed_regions(), region_.id, &Region::id) > 0)
      sealed_ = true;
    return sealed_;
  } catch (const Error&) {
    return sealed_;  // Reads and writes need no directory, and the servers refuse a write anyway.
  }
}

void BlockDevice::read(uint64_t offset, std::span<std::byte> into) {
  run_through_lapses([&] { return split(region_, offset, into, &Request::read, &Request::read_range); },
                     [](const Request& read) { return read.ok(); }, TimeLimit(timeout_));
}

void BlockDevice::write(Connection& connection, uint64_t offset, std::span<const std::byte> from) {
  if (from.empty()) return;
  const TimeLimit limit(timeout_);
  std::unique_lock hold(mutex_);
  admit_write(connection, offset, offset + from.size());
  // Under the same lock, so that whatever is admitted later is behind it in the line.
  const WriteLine::Place place(line_, offset / kPageSize, (offset + from.size() - 1) / kPageSize);
  const bool has_many_doubts = doubtful_.size() >= kMostDoubtful;
  hold.unlock();
  if (has_many_doubts) settle_doubts(limit);
  TimeLimit::require_in_time(place.await_turn(limit.end()), "an earlier write to the same page");
  std::vector<Request> writes = split(region_, offset, from, &Request::write, &Request::write_range);
  const std::shared_lock sending(sending_);
  if (connection.saw_lapse_) throw Error(Status::lease_expired, kLapsed);
  if (client_.run_unfinished(writes)) return;

  hold.lock();
  for (const Request& write : writes) {
    if (write.in_doubt) doubtful_[write.page] = ++doubts_;
  }
  hold.unlock();
  const Request& failed = *std::ranges::find_if_not(writes, &Request::ok);
  throw Error(failed.status, failed.status == Status::lease_expired ? kLapsed : client_.explain(failed));
}

void BlockDevice::flush(Connection& asker) {
  const TimeLimit limit(timeout_);
  std::unique_lock hold(mutex_);
  admit_flush(asker);
  hold.unlock();
  TimeLimit::require_in_time(line_.await_all(limit.end()), "earlier writes");
  settle_doubts(limit);
}

void BlockDevice::admit_write(Connection& writer, uint64_t begin, uint64_t end) {
  if (writer.saw_lapse_) throw Error(Status::lease_expired, kLapsed);
  require_current(writer);
  if (writer.others_wrote_.overlaps(begin, end))
    refuse_remote("another connection has written at this place since this one opened");
  writer.has_written_ = true;
  for (Connection* other : connections_) {
    if (other == &writer) continue;
    other->others_called_ = true;
    if (other->is_remote()) other->others_wrote_.add(begin, end);
  }
}

void BlockDevice::admit_flush(Connection& asker) {
  if (asker.is_remote()) {
    require_current(asker);
    // A late flush from before a client connected again must not shut out its new connection.
    const auto is_writing = [](const Connection* newer) {
      return newer->has_written_ && !newer->others_flushed_ && !newer->saw_lapse_;
    };
    if (std::any_of(std::next(std::ranges::find(connections_, &asker)), connections_.end(), is_writing))
      refuse_remote("a newer connection is writing, and this flush would shut it out");
  }
  for (Connection* other : connections_) {
    if (other == &asker) continue;
    other->others_called_ = true;
    other->others_flushed_ = other->is_remote();
  }
}

void BlockDevice::require_current(Connection& connection) {
  if (connection.others_called_ && connection.has_hung_up_()) throw Error(Status::unavailable, kHungUp);
  connection.others_called_ = false;
  if (connection.others_flushed_) refuse_remote("another connection has flushed since this one opened");
}

// A client's write to a page shuts out its earlier ones. One that must conflict does so and changes nothing.
void BlockDevice::settle_doubts(const TimeLimit& limit) {
  static constexpr std::array<std::byte, kPageSize> kUnused{};
  std::unique_lock hold(mutex_);
  if (doubtful_.empty()) return;
  const std::map<uint64_t, uint64_t> pages = doubtful_;
  const uint64_t latest = doubts_;
  hold.unlock();

  const auto make_barriers = [&] {
    std::vector<Request> barriers;
    barriers.reserve(pages.size());
    for (const auto& [page, doubt] : pages)
      barriers.push_back(Request::write_if(region_, page, kUnused, UINT64_MAX));
    return barriers;
  };
  run_through_lapses(make_barriers, bars_the_page, limit);
  hold.lock();
  std::erase_if(doubtful_, [&](const auto& page) { return page.second <= latest; });
}

void BlockDevice::run_through_lapses(const std::function<std::vector<Request>()>& make,
                                     bool (*settled)(const Request&), const TimeLimit& limit) {
  while (true) {
    std::vector<Request> batch = make();
    client_.run_unfinished(batch);
    const auto failed = std::ranges::find_if_not(batch, settled);
    if (failed == batch.end()) return;
    if (failed->status != Status::lease_expired) throw Error(failed->status, client_.explain(*failed));
    hold_lease(limit);
  }
}

std::unique_lock<std::timed_mutex> BlockDevice::hold_lease(const TimeLimit& limit) {
  std::unique_lock renewing(renewing_, limit.end());
  TimeLimit::require_in_time(renewing.owns_lock(), "a new lease");
  // A read of no region is never sent, and a lapse is the first thing that it is refused for.
  std::array<std::byte, 1> unused{};
  if (client_.read_range({}, 0, 0, unused).status != Status::lease_expired) return renewing;

  std::unique_lock hold(mutex_);
  for (Connection* connection : connections_) connection->saw_lapse_ = true;
  hold.unlock();
  // The writes that were let through before that end at once, as long as the lease is not renewed.
  sending_.lock();
  sending_.unlock();
  try {
    client_.renew();
  } catch (const Error& error) {
    TimeLimit::require_in_time(error.status() != Status::interrupted, "a new lease");
    throw;
  }
  return renewing;
}

}  // namespace pagepool
