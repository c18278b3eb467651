// The client library: reads and writes 4 KiB pages held on a pool of memory servers.
//
// Every page is a linearizable register. Accesses report through Request::status and never throw.
// Connecting and the calls on regions throw Error.
//
// pthread_cancel() takes effect as a call that waits begins, and never inside a call. The thread first waits
// there for the requests that it has submitted, and their completions can then submit no more.
//
// A Client or Context does not survive fork(). In the child its accesses give `invalid`, its other calls
// throw it, and destroying it is harmless. The child may make new ones.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "pagepool/checkpoint.hpp"
#include "pagepool/request.hpp"

namespace pagepool {

/// A failed call. what() names the cause.
class Error : public std::runtime_error {
 public:
  Error(Status status, const std::string& message) : std::runtime_error(message), status_(status) {}
  [[nodiscard]] Status status() const { return status_; }

 private:
  Status status_;
};

/// What a process needs to work on behalf of another's client, as Python's pickled handles do.
struct Ancestry {
  std::uint64_t origin = 0;  ///< That client's id.
  std::string job;
  std::uint64_t attempt = 0;
};

/// One event loop and one background thread, shared by any number of clients.
///
/// A thread that waits in a call does the I/O itself. The background thread takes over whenever none does,
/// so leases are renewed and requests complete while the program computes.
class Context {
 public:
  Context();
  /// Its clients have that job and attempt, whatever their options and environment say. Once the origin or
  /// its job is fenced, so are they, and no more can join.
  explicit Context(const Ancestry& ancestry);
  ~Context();
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  /// Does I/O and runs completions on this thread, until some have run or `timeout` has passed.
  /// Returns how many ran. Optional: it spares an asynchronous program a thread switch for each request.
  /// Within 2 ms of a poll(), submit() leaves the sending to the next one, so that requests share packets.
  /// Without one, a tight loop of eight calls or more leaves it to the background thread, for about 0.1 ms.
  std::size_t poll(std::chrono::nanoseconds timeout);

  class Impl;

 private:
  friend class Client;
  std::unique_ptr<Impl> impl_;
};

/// Lets a thread stop waiting, as on Ctrl-C. While it lives, the calls of the thread that made it ask `stop`
/// ten times a second as they wait. `stop` runs on that thread with no lock held, and must not throw.
///
/// Once it has returned true, those calls end at once, and so do the requests that the thread has submitted
/// to the same Context. An access ends as at its timeout, so a write in doubt can be run again. Any other
/// call throws `interrupted`, and may yet be carried out.
class InterruptCheck {
 public:
  explicit InterruptCheck(std::function<bool()> stop);
  ~InterruptCheck();
  InterruptCheck(const InterruptCheck&) = delete;
  InterruptCheck& operator=(const InterruptCheck&) = delete;

 private:
  friend class Context::Impl;
  std::function<bool()> stop_;
  InterruptCheck* outer_;
  std::chrono::nanoseconds next_check_;
  bool stopped_ = false;
};

struct Options {
  std::string config;  ///< Path of the pool's TOML file. Empty means $PAGEPOOL_CONFIG.
  std::string name;    ///< Shown by `pagepool hosts`. Empty means "[job/]hostname:pid".
  std::chrono::microseconds timeout{100'000};           ///< For an access that sets none.
  std::chrono::milliseconds directory_timeout{10'000};  ///< For connecting, renew() and the calls on regions.
  std::size_t max_in_flight = 1024;                     ///< Requests submitted and not complete.
  std::shared_ptr<Context> context;  ///< Empty means one of the client's own, with its own thread.
  std::string
      job;  ///< What `name` belongs to, and `pagepool fence --job` goes by. Empty means $PAGEPOOL_JOB.
};

/// What the pool knows of a region. One that was made before format level 3 has no maker or time of making.
struct RegionInfo {
  Region region;
  bool sealed = false;
  bool restoring = false;  ///< Its restore is unfinished, so it cannot be opened.
  std::string maker;
  std::optional<std::chrono::system_clock::time_point> made;
  /// When it was last opened, or seen in the samples that the pool takes of accesses.
  std::optional<std::chrono::system_clock::time_point> used;
  std::optional<std::chrono::seconds> expires_in;
};

/// Runs when a request is complete: in poll(), flush() or ~Client(), or else on the background thread. A
/// Context runs one at a time, so a slow one delays the rest, and one that outlasts the lease may cost it. It
/// may submit(). It must not throw or destroy a Client. A call that waits gives `invalid` there.
using Completion = std::function<void(Request&)>;

/// One client of the pool, with its own connections and lease. Any thread may call it.
///
/// One client's writes to one page take effect in the order of submission. Nothing else that overlaps in time
/// has an order. A new write to a page abandons this client's write in doubt there: that one landed before
/// the new one or never will, and its outcome can no longer be had.
///
/// Once its lease has lapsed, every call that would change the pool throws `lease_expired` until renew().
class Client {
 public:
  /// Joins the pool. Throws `invalid` (bad file), `denied` (wrong key) or `unavailable` (no directory).
  explicit Client(const Options& options = {});
  /// Waits for requests in flight, then leaves the pool. Meanwhile submit() starts nothing.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  /// Fences every client that joined earlier under this one's name, and returns once none of their writes can
  /// land. If this one has a job, it spares clients of other jobs. A restarted task calls it before its first
  /// access. Throws `unavailable`, and may then be called again, or `fenced` if a later client has taken the
  /// name over.
  void take_over_name();

  /// Reserves room for two copies of `pages` pages, all zeros, and opens the region.
  /// Throws `exists`, `no_space`, `invalid` or `unavailable`.
  Region create_region(std::string_view name, std::uint64_t pages);
  /// Fetches the region's layout, which this client needs before any access. Throws `no_region` or
  /// `unavailable`.
  Region open_region(std::string_view name);
  /// Adds pages of zeros until the region has `pages`, unless it has so many already, and returns it as it is
  /// then. Accesses go on meanwhile, and every client that has it open can use the new pages at once.
  /// Throws `no_space`, which changes nothing, `sealed`, `no_region`, `invalid` or `unavailable`.
  Region grow(const Region& region, std::uint64_t pages);
  /// Makes the region read-only for good, and returns once no write to it can land. Writes then give
  /// `sealed`, and every client keeps the pages that it reads in a cache. Sealing it again does nothing.
  /// Throws `no_region`, or `unavailable`, as it does while servers that could still take writes are out of
  /// touch.
  void seal(const Region& region);
  /// Those of list_regions() that are sealed. Throws `unavailable`.
  std::vector<Region> list_sealed_regions();
  /// Sets the most memory that this client's own cache takes, which is 256 MiB otherwise. Zero turns it off.
  /// Throws `invalid` once the client has read a sealed region.
  void limit_cache(std::size_t bytes);
  /// Discards the region for every client, and returns once no server or cache can serve it. Throws
  /// `no_region`, also if a later region has its name, or `unavailable`, as it does while servers that could
  /// still serve the region are out of touch. A client whose clock stood still may read its cache for a
  /// lease.
  void drop(const Region& region);
  /// Drops the region that this client last opened or made under `name`. If there is none, its first drop
  /// means the region that has the name now. A repeat gives `no_region` until the client opens the name
  /// again.
  void drop_region(std::string_view name);
  /// Like drop(), but it throws `conflict` and drops nothing if the region's restore has finished.
  void drop_unfinished_restore(const Region& region);
  /// All regions that can be opened, in name order. Throws `unavailable`.
  std::vector<Region> list_regions();
  /// Every region, with who made it and when. Throws `unavailable`.
  std::vector<RegionInfo> describe_regions();
  /// Has the pool drop the region once `from_now` has passed, whether or not it is in use. Each call replaces
  /// the last, and zero means never. Throws `no_region`, `invalid` or `unavailable`.
  void set_expiry(const Region& region, std::chrono::seconds from_now);
  /// How many of an open region's pages have ever been written. It asks the servers, and reads no page.
  /// Throws the status of any page that cannot be had.
  std::uint64_t count_written(const Region& region);

  /// Saves a region's written pages and their versions in `folder`, in place of the region's last checkpoint
  /// there. A failure leaves that one whole, and the same call then goes on from where this one stopped.
  /// Throws `conflict` if any client writes the region between the start of the first part and the end of the
  /// last, or if the last waits in vain for another, `exists` if the region does not descend from the
  /// folder's checkpoint, `no_space` if the disk is full, `invalid` for any other fault of the disk, or the
  /// status of a page that cannot be had, such as `lease_expired`. `name` means what it does to
  /// drop_region(), so a later region of that name gives `no_region` until this client opens it.
  CheckpointResult checkpoint(std::string_view name, const std::string& folder,
                              const CheckpointOptions& options = {});
  /// The same, but it discards the folder's checkpoint whatever region that is of.
  CheckpointResult replace_checkpoint(std::string_view name, const std::string& folder,
                                      const CheckpointOptions& options = {});
  /// Makes a region from the checkpoint in `folder`. Nobody can open it until every part is in and checked.
  /// After a failure, make the same call again or drop the region. Throws as create_region() and
  /// verify_checkpoint() do, or the status of a page that cannot be written.
  CheckpointResult restore(const std::string& folder, std::string_view name,
                           const CheckpointOptions& options = {});
  /// The regions that restore() has made and not finished. They hold their names and their room.
  std::vector<Region> list_unfinished_restores();

  /// Each runs the Request of the same name and returns it, complete.
  Request read(const Region& region, std::uint64_t page, Request::Page into);
  Request write(const Region& region, std::uint64_t page, Request::ConstPage from);
  Request write_if(const Region& region, std::uint64_t page, Request::ConstPage from, std::uint64_t expected);
  Request read_range(const Region& region, std::uint64_t page, std::uint32_t offset,
                     std::span<std::byte> into);
  Request write_range(const Region& region, std::uint64_t page, std::uint32_t offset,
                      std::span<const std::byte> from);
  template <typename Value>
  Request compare_swap(const Region& region, std::uint64_t page, std::uint32_t offset, Swap<Value>& swap) {
    Request request = Request::compare_swap(region, page, offset, swap);
    run(request);
    return request;
  }
  Request tally(const Region& region, std::uint64_t page, std::uint32_t offset, std::uint32_t slots,
                const Tally& added);
  Request fetch_add(const Region& region, std::uint64_t page, std::uint32_t offset, std::uint64_t addend);
  Request fetch_or(const Region& region, std::uint64_t page, std::uint32_t offset, std::uint64_t bits);
  Request fetch_min(const Region& region, std::uint64_t page, std::uint32_t offset, std::uint64_t value);
  Request fetch_max(const Region& region, std::uint64_t page, std::uint32_t offset, std::uint64_t value);

  /// Runs one request and returns its status. If it is in doubt and unchanged, this finds out its outcome.
  /// It is a batch of one, so the rule below for a write that landed applies too.
  Status run(Request& request);
  /// Runs any number of requests together, and returns whether all are `ok`. Each has its own status, and
  /// its timeout counts from when it gets one of the `max_in_flight` places. A batch is not atomic.
  ///
  /// Running a batch that failed again, whole and unchanged, is a rerun: a write that landed keeps its
  /// result, one in doubt is settled, and the rest are sent again. So are reads and conflicts, unless a later
  /// request to their page has failed or landed: then they keep their results. Its failures may also be run
  /// by themselves. Once run() has succeeded on the whole batch, it is new work the next time.
  ///
  /// Any other use of a write that landed in a batch that failed, or that was submitted, could mean either,
  /// and so could a write in doubt beside new or changed requests. Then nothing is sent, and every request
  /// gives `ambiguous`. The two calls below say which is meant.
  ///
  /// A call's requests to one page take effect oldest first: failures by their age, and then new work as it
  /// lies. So put failures first: behind a new write that it clashes with, a read is new work, and a write
  /// gives `ambiguous`. When one fails, the later ones give `retry`. Reads with no write between them have no
  /// order, and may fail by themselves. If submit() still has any of the requests, these calls first flush().
  /// They also wait for a Completion of one that is running.
  bool run(std::span<Request> batch);
  /// A rerun, of any mix of requests. It leaves alone each that is `finished`, changed or not, so assign a
  /// new Request to try a conflict again. It also completes what submit() began, and calling it once more
  /// after it has succeeded does nothing. A failed write gives `ambiguous`, in every rerun, once this client
  /// has sent a newer write to the same bytes. So bound the loop, and run failures before new work on their
  /// bytes.
  bool run_unfinished(std::span<Request> batch);
  /// New work: runs every request as if it had just been made. A write that was in doubt is abandoned.
  bool run_anew(std::span<Request> batch);
  /// A complete request's page and status, with the cause if more is known, for a person to read.
  /// That includes whatever on this machine keeps the client from connecting, such as a lack of descriptors.
  [[nodiscard]] std::string explain(const Request& request) const;

  /// Starts as many of the first requests as `max_in_flight` allows and returns that number, without waiting
  /// for a server. `done`, which may be empty, runs exactly once for each of them, and never inside this
  /// call. It stops before a request whose Completion has yet to begin, and once it has writes to 4,096
  /// pages. If one's Completion is running on another thread, it waits about a second at most, and then stops
  /// there too.
  ///
  /// All of `requests` are one batch. A call that begins where this one stopped carries it on, and adds to it
  /// whatever more it is given. Each page keeps its order across the cut. Those that are left no longer say
  /// `ok`. Failures start first, as in run(). One that comes before its turn
  /// gives `retry`, and one that a newer write has overtaken gives `ambiguous`, as in run_unfinished().
  ///
  /// A batch that is all `ok` runs anew, so after a failure submit only those that failed. An unchanged write
  /// that landed gives `ambiguous` instead if it is beside any request that is not `ok`, even a new one, or
  /// if a blocking call has failed on its batch and has yet to finish it.
  [[nodiscard]] std::size_t submit(std::span<Request> requests, const Completion& done);
  /// Waits until every request submitted before this call is complete and its Completion has returned.
  /// Throws `interrupted` if an InterruptCheck stops it while other threads' requests are left.
  void flush();

  /// Takes a new lease after `lease_expired`. Other clients may have given this one up for dead meanwhile, so
  /// check that its work is still its own. Running a write in doubt again then gives its outcome, and lands
  /// it if it had not landed, unless the client was away for `host_retirement`: the write then stays in
  /// doubt. Throws `fenced` or `unavailable`.
  void renew();

  /// This incarnation's number, as `pagepool hosts` and `pagepool fence` know it.
  [[nodiscard]] std::uint64_t id() const;
  /// It is its own origin, unless its Context names one.
  [[nodiscard]] Ancestry ancestry() const;

  class Impl;

 private:
  std::unique_ptr<Impl> impl_;
};

}  // namespace pagepool
