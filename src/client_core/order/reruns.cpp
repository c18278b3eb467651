#include "client_core/order/reruns.h"

#include <algorithm>
#include <bit>
#include <set>

#include "client_core/writes/doubts.h"
#include "protocol/operations.h"

namespace pagepool {
namespace {

// A receipt is 35 bits of the request's fingerprint, and its batch's digest: 25 bits of the sum of its
// fingerprints, and its Origin. What was submitted has a digest of zero, which matches no batch.
constexpr uint32_t kDigestBits = (uint32_t{1} << 28U) - 1;
constexpr uint32_t kOriginBits = 7;
/// A failure's mark lies in `previous`, above the place of a digest.
constexpr uint32_t kMarkShift = std::bit_width(kDigestBits);
constexpr uint64_t kOwnBits = ~(Request::kResolvable | kDigestBits);
/// A refusal has hidden a conflict, or a read's `ok`. Only a write in doubt has another use for this bit.
constexpr uint64_t kHidesOutcome = Request::kResolvable;
// A cut has its RerunSigns in the low bits of `version`. The second, alone, marks a conflict that is
// repeated.
constexpr uint64_t kHasOpen = 1;
constexpr uint64_t kHasUnfinished = 2;
/// In place of the digest of a request that is finished, and whose ticket must stay as it is.
constexpr uint32_t kUntouched = UINT32_MAX;

/// What earlier runs have left in a request.
enum class Past : uint8_t {
  kNone,       ///< It is new, or has been changed.
  kLanded,     ///< A write that landed in a batch that is open.
  kInDoubt,    ///< A write that may have landed.
  kNoEffect,   ///< A failure, or a read of a batch that is open.
  kSucceeded,  ///< It is `ok` with no receipt, so it may or may not have been changed since.
};

/// A hash of the request that reads no buffer.
uint64_t fingerprint_of_fields(Request request) {
  request.operand ^= uint64_t{request.length} << 8U | raw(request.operation);
  // A read that keeps its result must keep the place where that is.
  if (!is_write(request.operation)) request.operand ^= std::bit_cast<uintptr_t>(request.into) << 16U;
  request.operation = Operation::read;
  return Doubts::fingerprint_of(request);
}

/// As Doubts::fingerprint_of() for a valid write. Of any other request it reads no buffer.
uint64_t fingerprint_of(Request request) {
  request.timeout = {};
  return is_write(request.operation) && has_valid_fields(request) ? Doubts::fingerprint_of(request)
                                                                  : fingerprint_of_fields(request);
}

uint32_t digest_in(const Request& request) {
  return (request.in_doubt ? request.previous : request.ticket) & kDigestBits;
}

Origin origin_in(uint32_t digest) { return Origin{static_cast<uint8_t>(digest & kOriginBits)}; }

void set_digest(Request& request, uint32_t digest) {
  if (request.in_doubt) {
    request.previous = mark_in(request) << kMarkShift | digest;
  } else {
    request.ticket = (request.ticket & kOwnBits) | digest;
  }
}

/// A digest with no Origin, the same in any order. It reads only tickets: a finished one's buffer may be
/// gone.
uint32_t sum_of(std::span<const Request> batch) {
  uint32_t sum = 0;
  for (const Request& request : batch) sum += (request.ticket & Doubts::kFingerprintBits) >> 32U | 1U;
  return sum * (kOriginBits + 1) & kDigestBits;
}

/// A refusal keeps `version`, which only an outcome sets.
bool looks_landed(const Request& request) {
  const bool is_hidden =
      request.status == Status::ambiguous && request.version != 0 && (request.ticket & kHidesOutcome) == 0;
  return is_write(request.operation) && !request.in_doubt && (request.ok() || is_hidden);
}

Past past_of(const Request& request) {
  if (request.ticket == 0) return request.ok() ? Past::kSucceeded : Past::kNone;
  if (request.in_doubt)
    return ((request.ticket ^ fingerprint_of(request)) & Doubts::kFingerprintBits) == 0 ? Past::kInDoubt
                                                                                        : Past::kNone;
  if (((request.ticket ^ fingerprint_of(request)) & kOwnBits) != 0) return Past::kNone;
  return looks_landed(request) ? Past::kLanded : Past::kNoEffect;
}

/// Whether it is unchanged, and in a batch on which a blocking call has failed and not yet succeeded.
bool is_open_in_a_run(const Request& request) {
  return origin_in(digest_in(request)) != Origin::kSubmit && past_of(request) != Past::kNone;
}

void refuse(Request& request) {
  if (request.in_doubt) {
    Doubts::give_up(request);
  } else if (looks_landed(request)) {
    if (request.ticket == 0) request.ticket = fingerprint_of(request) & kOwnBits;
  } else if (request.finished() && request.ticket != 0) {
    request.ticket |= kHidesOutcome;
  } else if (request.status != Status::ambiguous) {
    if (request.finished()) request.previous = 0;
    request.version = 0;
  }
  request.status = Status::ambiguous;
}

/// Undoes a refusal. Only a read or a conflict that has been changed stays unfinished.
/// A request that is still `in_flight` here is a copy of one.
void recover(Request& request) {
  if (request.status == Status::in_flight) return lose_track_of(request);
  if (request.status != Status::ambiguous) return;
  if (looks_landed(request)) request.status = Status::ok;
  if (request.in_doubt || (request.ticket & kHidesOutcome) == 0 || past_of(request) == Past::kNone) return;
  request.ticket &= ~kHidesOutcome;
  request.status = is_write(request.operation) ? Status::conflict : Status::ok;
}

/// Whether it is finished, or was before a refusal.
bool has_outcome(const Request& request) {
  const bool is_hidden = looks_landed(request) || (request.ticket & kHidesOutcome) != 0;
  return !request.in_doubt && (request.finished() || (request.status == Status::ambiguous && is_hidden));
}

/// Whether it is a write that has landed and been refused, which only a blocking call can take further.
bool stays_refused(const Request& request) {
  return looks_landed(request) && past_of(request) == Past::kLanded;
}

/// Makes the request unfinished. It keeps its receipt, a cut, and its mark unless it has been changed.
void make_unfinished(Request& request) {
  const bool may_have_landed = request.in_doubt || looks_landed(request);
  if (has_outcome(request)) {
    request.previous = 0;  // What a word held must not pass for a mark.
    request.ticket &= ~kHidesOutcome;
  }
  if (cut_in(request).at == 0) request.version = 0;
  // A failure has no ticket if its last call threw, and is then taken to be unchanged.
  if (request.ticket != 0 && mark_in(request) != 0) {
    if (past_of(request) == Past::kNone) set_mark(request, 0);
  } else if (request.ticket != 0 && is_write(request.operation) && !may_have_landed &&
             past_of(request) != Past::kNone) {
    request.version |= kHasUnfinished;
  }
  request.status = request.in_doubt ? Status::in_doubt : Status::retry;
}

/// The same, with no receipt. A write in doubt keeps what it needs to be sent as the same write.
void reset(Request& request) {
  make_unfinished(request);
  if (!request.in_doubt) request.ticket = 0;
}

enum class Meaning : uint8_t { kNewWork, kRerun, kEither };

Meaning meaning_of(std::span<const Request> batch, std::span<const Past> pasts) {
  const auto has = [&](Past past) { return std::ranges::find(pasts, past) != pasts.end(); };
  const uint32_t sum = sum_of(batch);
  bool is_whole = false;
  bool was_submitted = false;
  bool has_failure = false;
  bool has_succeeded_write = false;
  for (size_t index = 0; index < batch.size(); ++index) {
    const Request& request = batch[index];
    if (pasts[index] == Past::kSucceeded && is_write(request.operation)) has_succeeded_write = true;
    if (pasts[index] == Past::kSucceeded || pasts[index] == Past::kNone) continue;
    has_failure = has_failure || !request.ok();
    was_submitted = was_submitted || digest_in(request) == 0;
    is_whole = is_whole || (digest_in(request) & ~kOriginBits) == sum;
  }
  if (has_succeeded_write && (has_failure || has(Past::kLanded))) return Meaning::kEither;
  if (has(Past::kNone))
    return has(Past::kInDoubt) || has(Past::kLanded) ? Meaning::kEither : Meaning::kNewWork;
  if (has(Past::kLanded) && (!is_whole || was_submitted || !has_failure)) return Meaning::kEither;
  return has_failure ? Meaning::kRerun : Meaning::kNewWork;
}

}  // namespace

bool BatchRun::reopen() {
  std::ranges::for_each(batch_, recover);
  if (std::ranges::all_of(batch_, [](const Request& each) { return each.ticket == 0 && !each.in_doubt; })) {
    reset_all();
    return true;
  }
  std::vector<Past> pasts(batch_.size());
  std::ranges::transform(batch_, pasts.begin(), past_of);
  const Meaning meaning = meaning_of(batch_, pasts);
  if (meaning == Meaning::kEither) std::ranges::for_each(batch_, refuse);
  if (meaning == Meaning::kNewWork) reset_all();
  if (meaning != Meaning::kRerun) return meaning == Meaning::kNewWork;

  // A read or a conflict runs again unless that would put it after a later request to its page.
  std::vector<bool> stays(batch_.size());
  std::set<std::pair<uint32_t, uint64_t>> written_later;
  for (size_t index = batch_.size(); index-- > 0;) {
    const Request& request = batch_[index];
    const std::pair page{request.region, request.page};
    if (pasts[index] == Past::kLanded || !request.finished()) written_later.insert(page);
    stays[index] = request.finished() && pasts[index] != Past::kSucceeded && written_later.contains(page);
  }
  take_digests();
  for (size_t index = 0; index < batch_.size(); ++index) {
    if (stays[index]) continue;
    if (digests_[index] == kUntouched) digests_[index] = 0;
    reset(batch_[index]);
  }
  return true;
}

void BatchRun::resume() {
  std::ranges::for_each(batch_, recover);
  if (std::ranges::any_of(batch_, [](const Request& each) { return each.ticket != 0 || each.finished(); }))
    take_digests();
  for (Request& request : batch_) {
    if (!request.finished()) reset(request);
  }
}

void BatchRun::forget() {
  is_anew_ = true;
  for (Request& request : batch_) request.previous = request.version = 0;
  reset_all();
}

void BatchRun::reset_all() {
  for (Request& request : batch_) {
    request.in_doubt = false;
    reset(request);
  }
}

void BatchRun::take_digests() {
  digests_.reserve(batch_.size());
  for (const Request& request : batch_) {
    digests_.push_back(request.finished() && digest_in(request) == 0 ? kUntouched : digest_in(request));
    continues_ = continues_ || request.ticket != 0;
  }
}

bool BatchRun::conclude() {
  const bool succeeded = std::ranges::all_of(batch_, &Request::ok);
  if (succeeded && !continues_) return true;
  const auto digest_before = [&](const Request& request) {
    return digests_.empty() ? 0 : digests_[&request - batch_.data()];
  };
  for (Request& request : batch_) {
    if (request.ticket == 0 && digest_before(request) != kUntouched)
      request.ticket = fingerprint_of(request) & kOwnBits;
  }
  const uint32_t sum = sum_of(batch_);
  const bool is_own = !continues_ || std::ranges::find(digests_, sum | raw(origin_)) != digests_.end();
  if (succeeded && is_own) {
    for (Request& request : batch_) request.ticket = 0;
    return true;
  }
  const bool is_after_submit = std::ranges::all_of(digests_, [](uint32_t digest) {
    return digest == kUntouched || origin_in(digest) == Origin::kSubmit ||
           origin_in(digest) == Origin::kAfterSubmit;
  });
  const Origin origin = is_own ? origin_ : is_after_submit ? Origin::kAfterSubmit : Origin::kPart;
  // A write that landed vouches for a rerun of this call. The others go on naming the batch that they began
  // in.
  for (Request& request : batch_) {
    uint32_t digest = digest_before(request);
    if (digest == kUntouched) continue;
    if (digest == 0 || (!succeeded && looks_landed(request))) digest = sum | raw(origin);
    // What submit() began is handed back to it.
    if (succeeded && digest == (sum | raw(Origin::kAfterSubmit))) digest = sum | raw(Origin::kSubmit);
    set_digest(request, digest);
  }
  return succeeded;
}

RerunSigns judge_submitted(std::span<Request> batch, RerunSigns signs) {
  const auto is_open = [](const Request& each) {
    return each.ok() ? is_open_in_a_run(each) : each.ticket != 0;
  };
  signs.has_open = signs.has_open || std::ranges::any_of(batch, is_open);
  signs.has_unfinished = signs.has_unfinished || !std::ranges::all_of(batch, &Request::ok);
  const bool may_be_rerun = signs.has_open || signs.has_unfinished;
  for (Request& request : batch) {
    if (!request.ok()) continue;
    const Past past = may_be_rerun && looks_landed(request) ? past_of(request) : Past::kNone;
    if (past == Past::kLanded || (past == Past::kSucceeded && signs.has_open)) {
      refuse(request);
    } else {
      reset(request);
    }
  }
  return signs;
}

uint32_t reopen_submitted(Request& request) {
  if (request.status == Status::in_flight) lose_track_of(request);
  if (stays_refused(request)) return 0;
  const uint32_t digest = is_open_in_a_run(request) ? digest_in(request) : 0;
  reset(request);
  return digest;
}

void conclude_submitted(Request& request, uint32_t digest) {
  if (request.ticket == 0) request.ticket = fingerprint_of(request) & kOwnBits;
  if (digest != 0) set_digest(request, digest);
}

Cut cut_in(const Request& request) {
  if (request.status == Status::ambiguous) return {.signs = {.has_open = true}};
  const uint64_t bits = request.finished() ? 0 : request.version;
  return {bits >> 2U, {(bits & kHasOpen) != 0, (bits & kHasUnfinished) != 0}};
}

bool is_judged(const Request& request) {
  return request.status == Status::ambiguous ? stays_refused(request) : cut_in(request).at != 0;
}

bool was_given_before(const Request& request) { return request.version != 0; }

uint64_t first_cut_in(std::span<const Request> requests) {
  uint64_t first = 0;
  for (const Request& request : requests) {
    if (const uint64_t at = cut_in(request).at; at != 0 && (first == 0 || at < first)) first = at;
  }
  return first;
}

void reopen_cut(std::span<Request> requests) {
  for (Request& request : requests) {
    if (request.status == Status::in_flight) lose_track_of(request);
    if (!stays_refused(request)) make_unfinished(request);
  }
}

void set_cut(std::span<Request> requests, uint64_t at, RerunSigns signs) {
  for (Request& request : requests) {
    if (is_judged(request)) continue;
    request.version =
        at << 2U | (signs.has_open ? kHasOpen : 0) | (signs.has_unfinished ? kHasUnfinished : 0);
  }
}

void set_mark(Request& request, uint64_t mark) {
  static_assert(kLargestMark == UINT64_MAX >> kMarkShift);
  request.previous = mark << kMarkShift | (request.previous & kDigestBits);
}

uint64_t mark_in(const Request& request) { return request.previous >> kMarkShift; }

void lose_track_of(Request& request) {
  request.in_doubt = is_write(request.operation) && has_valid_fields(request);
  request.status = request.in_doubt ? Status::in_doubt : Status::retry;
  request.ticket = request.in_doubt ? Doubts::unresolvable_ticket(request) : 0;
}

}  // namespace pagepool
