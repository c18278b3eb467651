// Tells a rerun of a batch that failed from new work that reuses its requests, and never guesses.
//
// A batch is *open* from its first failure until the kind of call that began it succeeds on the whole of it.
// Finishing it in parts, or by another kind of call, leaves it open: the loop that began it has not been
// told.
//
// The library keeps nothing between the runs, because a program may copy, reorder or drop its requests.
// Instead each request of an open batch carries a receipt in its `ticket`, which says what the request and
// its batch then were. A write in doubt keeps the ticket that Doubts gave it, and has the rest in `previous`.
#pragma once

#include <span>
#include <vector>

#include "pagepool/request.hpp"

namespace pagepool {

/// The kind of call that began a batch. The last two are for one that took some requests over from another:
/// from a blocking call, or only from submit().
enum class Origin : uint8_t { kSubmit, kRunOfOne, kRun, kRunUnfinished, kPart, kAfterSubmit };

/// One blocking call on a batch: one of the first three, then the unfinished requests run, then conclude().
class BatchRun {
 public:
  BatchRun(std::span<Request> batch, Origin origin) : batch_(batch), origin_(origin) {}

  /// For run(). Makes every request unfinished, but for those whose outcomes a rerun must keep. If the call
  /// could be either a rerun or new work, it gives every request `ambiguous` and returns false.
  [[nodiscard]] bool reopen();
  /// For run_unfinished(). Gives back the outcomes that a refusal hid.
  void resume();
  /// For run_anew(). Leaves no trace of earlier runs.
  void forget();
  [[nodiscard]] bool is_anew() const { return is_anew_; }

  /// The batch was the rest of one that submit() began, so this call's success does not end it.
  void join_submitted() { continues_ = true; }
  /// Returns whether every request is `ok`. It gives out receipts, or takes them back if the batch is over.
  bool conclude();

 private:
  void reset_all();
  void take_digests();

  std::span<Request> batch_;
  Origin origin_;
  bool is_anew_ = false;
  bool continues_ = false;         ///< Some of the requests belong to an open batch.
  std::vector<uint32_t> digests_;  ///< The one that each request had. Empty if none had any.
};

/// What shows that a batch which submit() is given may have run before and failed.
struct RerunSigns {
  bool has_open = false;  ///< A request that has failed, is in flight, or is open in a blocking call.
  bool has_unfinished =
      false;  ///< A new request may stand in for a failure, or be one that was never reached.
};

/// Comes before submit() takes any of `batch`, and leaves none of it `ok`. A write that has landed is new
/// work only if all that submit() was given has succeeded, and no blocking call has it open. Otherwise it
/// gets `ambiguous`. `signs` are those of whatever else it was given, and are returned with those of `batch`.
RerunSigns judge_submitted(std::span<Request> batch, RerunSigns signs);

/// Comes as submit() takes a request. Returns the digest of the blocking call that has it open, or zero.
[[nodiscard]] uint32_t reopen_submitted(Request& request);

/// Comes after a submitted request is complete, with that digest. It stays open, as nothing tells that the
/// whole has succeeded.
void conclude_submitted(Request& request, uint32_t digest);

/// What the requests of a batch carry in `version` if submit() had no room for them all, until they start.
struct Cut {
  uint64_t at = 0;  ///< By the clock of Permits. A failure after that holds its page back.
  RerunSigns signs;
};
/// It reads no buffer, since that of a write which has landed may be gone.
[[nodiscard]] Cut cut_in(const Request& request);
/// Whether an earlier submit() has been given it, and has not taken it further.
[[nodiscard]] bool is_judged(const Request& request);
/// Of one that is about to run, and has no mark: whether it is part of a rest, or repeats a conflict
/// unchanged.
[[nodiscard]] bool was_given_before(const Request& request);
/// The earliest `at`, or zero.
[[nodiscard]] uint64_t first_cut_in(std::span<const Request> requests);
/// Comes after judge_submitted(). A conflict or a refusal has no room for a cut until it is unfinished.
void reopen_cut(std::span<Request> requests);
void set_cut(std::span<Request> requests, uint64_t at, RerunSigns signs);

/// A request that has failed has room for a number up to this, which its copies carry. Permits says what for.
constexpr uint64_t kLargestMark = (uint64_t{1} << 36U) - 1;
void set_mark(Request& request, uint64_t mark);
/// That number, for one that is about to run. Zero if it has none.
[[nodiscard]] uint64_t mark_in(const Request& request);

/// Ends a request of which nobody can tell any more whether it was sent.
void lose_track_of(Request& request);

}  // namespace pagepool
