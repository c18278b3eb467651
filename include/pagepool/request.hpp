// The values that pagepool's calls take and return.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

namespace pagepool {

inline constexpr std::size_t kPageSize = 4096;

/// How a call ended, and what the program must do about it.
enum class Status : std::uint8_t {
  ok,             ///< Done. A write is on two servers.
  conflict,       ///< A conditional write or a swap found something else and changed nothing.
  retry,          ///< It had no effect and never will. Try again.
  unavailable,    ///< As `retry`, but the servers needed are away, so it may take long.
  in_doubt,       ///< A write was sent and not answered. Run the same Request again to get its true outcome.
  lease_expired,  ///< Refused until Client::renew(). Request::in_doubt tells whether a write may have landed.
  lost,           ///< Both copies of the page are gone.
  corrupt,        ///< No copy of the page matches its checksum.
  no_region,      ///< The region does not exist, was dropped, or has not been opened by this client.
  exists,         ///< A region has that name already.
  out_of_range,   ///< The page is past the end of the region.
  no_space,       ///< The pool or a server is full. Request::in_doubt tells whether a write may have landed.
  invalid,        ///< A bad argument or setting, or use of a client after fork().
  denied,         ///< The pool did not accept this client's key, or its tenant may only read the region.
  fenced,         ///< The pool has retired this client for good. Only a new Client can go on.
  sealed,         ///< The region is read-only for good. The write had no effect and never will.
  /// The call could be a rerun or new work, so nothing was sent. A write may have landed in an earlier run.
  /// Ask for a rerun with Client::run_unfinished(), or for new work with Client::run_anew().
  ambiguous,
  /// An InterruptCheck ended the call, which may yet be carried out. Only an Error has this status.
  interrupted,
  in_flight,  ///< The library still has the request. No call returns one with this status.
};

/// The enumerator's name, such as "in_doubt".
[[nodiscard]] constexpr const char* to_string(Status status) {
  switch (status) {
    case Status::ok:
      return "ok";
    case Status::conflict:
      return "conflict";
    case Status::retry:
      return "retry";
    case Status::unavailable:
      return "unavailable";
    case Status::in_doubt:
      return "in_doubt";
    case Status::lease_expired:
      return "lease_expired";
    case Status::lost:
      return "lost";
    case Status::corrupt:
      return "corrupt";
    case Status::no_region:
      return "no_region";
    case Status::exists:
      return "exists";
    case Status::out_of_range:
      return "out_of_range";
    case Status::no_space:
      return "no_space";
    case Status::invalid:
      return "invalid";
    case Status::denied:
      return "denied";
    case Status::fenced:
      return "fenced";
    case Status::sealed:
      return "sealed";
    case Status::ambiguous:
      return "ambiguous";
    case Status::interrupted:
      return "interrupted";
    case Status::in_flight:
      return "in_flight";
  }
  return "unknown";
}

/// A named array of pages. Ids recur only if the pool is made again or restored, so a drop is final.
struct Region {
  std::uint32_t id = 0;
  std::uint64_t pages = 0;
  std::string name;
};

/// `scan` and `restore` are the library's own, for checkpoints.
enum class Operation : std::uint8_t {
  read,
  write,
  write_if,
  fetch_add,
  scan,
  restore,
  read_range,
  write_range,
  compare_swap,
  fetch_or,
  fetch_min,
  fetch_max,
  tally,
};

/// The buffer of a compare_swap. `Value` is any plain type of 8 or 16 bytes with no padding, which is
/// compared byte by byte.
template <typename Value>
struct Swap {
  static_assert(std::has_unique_object_representations_v<Value> &&
                (sizeof(Value) == 8 || sizeof(Value) == 16));

  Value expected{};
  Value desired{};
  Value found{};  ///< With `ok` and `conflict`: what the page held.
};

/// A slot of a table of counts, and what a tally adds to one. A slot of all zeros is empty.
struct Tally {
  std::uint64_t key = 0;
  std::uint64_t count = 0;
};

/// One access to one page, and then its result. Make it with one of the static functions.
/// The Request and its buffer belong to the library from submission until completion.
///
/// Those with an offset work on part of the page, and send only that part. If it does not lie within the page
/// they give `invalid`. A word is a little-endian, unsigned 64-bit number whose offset is a multiple of 8.
struct [[nodiscard]] Request {
  using Page = std::span<std::byte, kPageSize>;
  using ConstPage = std::span<const std::byte, kPageSize>;

  /// Fills `into` with the page's latest acknowledged write, or zeros if it was never written.
  /// `into` holds nothing of use unless the status is `ok`.
  static Request read(const Region& region, std::uint64_t page, Page into) {
    return {.operation = Operation::read, .region = region.id, .page = page, .into = into.data()};
  }

  /// Replaces the page.
  static Request write(const Region& region, std::uint64_t page, ConstPage from) {
    return {.operation = Operation::write, .region = region.id, .page = page, .from = from.data()};
  }

  /// Replaces the page if its version is `expected`, and otherwise gives `conflict`.
  static Request write_if(const Region& region, std::uint64_t page, ConstPage from, std::uint64_t expected) {
    return {.operation = Operation::write_if,
            .region = region.id,
            .page = page,
            .from = from.data(),
            .operand = expected};
  }

  /// As read(), for the one or more bytes from `offset` that fill `into`.
  static Request read_range(const Region& region, std::uint64_t page, std::uint32_t offset,
                            std::span<std::byte> into) {
    return {.operation = Operation::read_range,
            .region = region.id,
            .page = page,
            .into = into.data(),
            .offset = offset,
            .length = length_of(into.size())};
  }

  /// Replaces one or more bytes from `offset`, and leaves the rest of the page as it is.
  static Request write_range(const Region& region, std::uint64_t page, std::uint32_t offset,
                             std::span<const std::byte> from) {
    return {.operation = Operation::write_range,
            .region = region.id,
            .page = page,
            .from = from.data(),
            .offset = offset,
            .length = length_of(from.size())};
  }

  /// A batch that fills `into` from byte `offset` of the region on, with a request for each page. Like any
  /// batch it is not atomic: each page is read at a moment of its own.
  static std::vector<Request> read_bytes(const Region& region, std::uint64_t offset,
                                         std::span<std::byte> into) {
    return for_each_page(region, offset, into, read, read_range);
  }
  /// The same to write `from`. Others may see some of its pages before the rest, and a failure leaves some
  /// written.
  static std::vector<Request> write_bytes(const Region& region, std::uint64_t offset,
                                          std::span<const std::byte> from) {
    return for_each_page(region, offset, from, write, write_range);
  }

  /// Stores `swap.desired` at `offset`, a multiple of 8, if `swap.expected` is there. Otherwise it gives
  /// `conflict`.
  template <typename Value>
  static Request compare_swap(const Region& region, std::uint64_t page, std::uint32_t offset,
                              Swap<Value>& swap) {
    return {.operation = Operation::compare_swap,
            .region = region.id,
            .page = page,
            .into = reinterpret_cast<std::byte*>(&swap.found),
            .from = reinterpret_cast<const std::byte*>(&swap),
            .offset = offset,
            .length = sizeof(Value)};
  }

  /// Searches the `slots` slots from `offset`, a multiple of 8, for the first that has `added.key` or is
  /// empty. Gives it that key, adds `added.count` modulo 2^64, and sets `previous` to the count that it had.
  /// If other keys fill them all, it gives `conflict`.
  static Request tally(const Region& region, std::uint64_t page, std::uint32_t offset, std::uint32_t slots,
                       const Tally& added) {
    return {.operation = Operation::tally,
            .region = region.id,
            .page = page,
            .from = reinterpret_cast<const std::byte*>(&added),
            .offset = offset,
            .length = length_of(slots * sizeof(Tally))};
  }
  /// `added` is the request's buffer, and a temporary would not last.
  static Request tally(const Region&, std::uint64_t, std::uint32_t, std::uint32_t, const Tally&&) = delete;

  /// Adds `addend` to the word at `offset`, modulo 2^64. Like the three below, it sets `previous`, and is a
  /// write even if the word stays as it was.
  static Request fetch_add(const Region& region, std::uint64_t page, std::uint32_t offset,
                           std::uint64_t addend) {
    return on_word(Operation::fetch_add, region, page, offset, addend);
  }
  /// Sets `bits` in the word at `offset`.
  static Request fetch_or(const Region& region, std::uint64_t page, std::uint32_t offset,
                          std::uint64_t bits) {
    return on_word(Operation::fetch_or, region, page, offset, bits);
  }
  /// Lowers the word at `offset` to `value`, if it is higher.
  static Request fetch_min(const Region& region, std::uint64_t page, std::uint32_t offset,
                           std::uint64_t value) {
    return on_word(Operation::fetch_min, region, page, offset, value);
  }
  /// Raises the word at `offset` to `value`, if it is lower.
  static Request fetch_max(const Region& region, std::uint64_t page, std::uint32_t offset,
                           std::uint64_t value) {
    return on_word(Operation::fetch_max, region, page, offset, value);
  }
  /// Whichever of the four above `operation` names.
  static Request on_word(Operation operation, const Region& region, std::uint64_t page, std::uint32_t offset,
                         std::uint64_t operand) {
    return {.operation = operation, .region = region.id, .page = page, .operand = operand, .offset = offset};
  }

  [[nodiscard]] bool ok() const { return status == Status::ok; }
  /// Whether it has an outcome: `ok` or `conflict`.
  [[nodiscard]] bool finished() const { return ok() || status == Status::conflict; }
  /// Whether running this write in doubt again, at once, may give its outcome. Loop on this and not on the
  /// status: once this client has sent a later write to the page, each run gives `in_doubt` and does nothing.
  /// With any other status it is false: remove the cause, such as an expired lease, and then run it again.
  [[nodiscard]] bool resolvable() const { return in_doubt && (ticket & kResolvable) != 0; }

  static constexpr std::uint64_t kResolvable = std::uint64_t{1} << 63U;  ///< A bit of `ticket`.

  Operation operation = Operation::read;
  std::uint32_t region = 0;
  std::uint64_t page = 0;
  std::byte* into = nullptr;
  const std::byte* from = nullptr;
  std::uint64_t operand = 0;  ///< The expected version, or what is applied to a word.
  std::uint32_t offset = 0;
  std::uint32_t length = 0;  ///< Of a range, of a tally's slots, or of each value in a Swap.
  /// The call ends within this time, and the library retries inside it. Zero means Options::timeout.
  std::chrono::microseconds timeout{0};
  void* user = nullptr;  ///< The program's own; the library does not touch it.

  Status status = Status::retry;
  /// The write may have landed, or may yet. Set with `in_doubt`, and with any status that hides the outcome.
  bool in_doubt = false;
  /// With `ok` and `conflict`: how many writes the page has taken, this one included. 0 if never written.
  std::uint64_t version = 0;
  /// With `ok` and `conflict`: what the word held before. For a swap, the first word of `found`.
  std::uint64_t previous = 0;
  /// The library's own. It records a failed run, so that a rerun neither repeats a write nor drops one.
  std::uint64_t ticket = 0;

 private:
  template <typename Byte, typename Whole, typename Part>
  static std::vector<Request> for_each_page(const Region& region, std::uint64_t offset, std::span<Byte> bytes,
                                            Whole whole, Part part) {
    std::vector<Request> batch;
    batch.reserve(bytes.size() / kPageSize + 2);
    auto start = static_cast<std::uint32_t>(offset % kPageSize);
    for (std::uint64_t page = offset / kPageSize; !bytes.empty(); ++page, start = 0) {
      const std::size_t size = std::min(bytes.size(), kPageSize - start);
      batch.push_back(size == kPageSize ? whole(region, page, bytes.template first<kPageSize>())
                                        : part(region, page, start, bytes.first(size)));
      bytes = bytes.subspan(size);
    }
    return batch;
  }

  /// A size that is too large must stay so, and not wrap round to one that fits.
  static constexpr std::uint32_t length_of(std::size_t size) {
    return static_cast<std::uint32_t>(size <= kPageSize ? size : kPageSize + 1);
  }
};

}  // namespace pagepool
