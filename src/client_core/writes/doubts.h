#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/ids.h"
#include "protocol/steps.h"

namespace pagepool {

/// A write that was sent and not answered. If it carried earlier writes of its batch, they share its fate.
struct Doubt {
  [[nodiscard]] uint64_t superseded() const { return fingerprints.size() - 1; }
  [[nodiscard]] bool is_open() const { return outcomes.empty(); }

  PageKey key = 0;
  uint64_t sequence = 0;
  uint64_t name = 0;                   ///< In its first write's ticket. The others' follow on.
  std::vector<uint64_t> fingerprints;  ///< Of its writes, in order. Zero once that one has its outcome.
  /// What was sent, if it superseded any: the program may run one of those again without the last.
  std::vector<std::byte> payload;
  std::vector<Outcome> outcomes;  ///< Of its writes, once they are known.
  uint64_t kept = 0;              ///< When it was last left in doubt, as a count of such events.
  size_t told = 0;                ///< How many of its writes have been given theirs.
};

/// Remembers the writes in doubt, and recognises them by their tickets when the program runs them again.
class Doubts {
 public:
  /// Beyond this, the outcome of the write that was run longest ago can no longer be had.
  static constexpr size_t kMost = 4096;
  /// The bits of a ticket that come from the write's fingerprint.
  static constexpr uint64_t kFingerprintBits = uint64_t{INT32_MAX} << 32U;

  explicit Doubts(uint64_t nonce) : nonce_(nonce) {}

  /// A hash of all that a write does, its bytes included.
  [[nodiscard]] static uint64_t fingerprint_of(const Request& request);
  /// Whether `request` ended in doubt and is unchanged since, so that it must not become a second write.
  [[nodiscard]] static bool is_rerun(const Request& request) {
    return request.in_doubt && ((request.ticket ^ fingerprint_of(request)) & kFingerprintBits) == 0;
  }
  /// Makes `request` no longer `resolvable`. If its doubt is remembered, a later rerun still resumes it.
  static void give_up(Request& request) { request.ticket &= ~Request::kResolvable; }
  /// The same for a write that has no ticket yet.
  [[nodiscard]] static uint64_t unresolvable_ticket(const Request& request);

  /// Remembers `writes`, which were sent as one under `sequence`, and gives each its ticket.
  void add(PageKey key, uint64_t sequence, std::span<Request* const> writes);
  /// Hands over the doubt of a rerun, so that it is not forgotten while it is sent again. Null if it has been
  /// forgotten, or if it has landed and needs no sending.
  [[nodiscard]] std::unique_ptr<Doubt> take(const Request& rerun);
  /// Takes one back, with its `outcomes` if those are now known.
  void keep(std::unique_ptr<Doubt> doubt);
  /// The outcome of a rerun, if another write of its doubt has found that out. Each is told once.
  [[nodiscard]] std::optional<Outcome> claim_outcome(const Request& rerun);
  /// A new write to the page is about to be sent, after which no shard will tell an earlier one's outcome.
  void abandon(PageKey key);
  void abandon_all();

  /// Appends the numbers of the writes that may be sent again.
  void list_open(std::vector<uint64_t>& sequences) const;

 private:
  using ByName = absl::btree_map<uint64_t, std::unique_ptr<Doubt>>;

  [[nodiscard]] uint64_t name_in(const Request& request) const;
  [[nodiscard]] ByName::iterator find(const Request& rerun);
  std::unique_ptr<Doubt> remove(ByName::iterator entry);

  uint64_t nonce_;
  uint64_t next_name_ = 1;
  uint64_t kept_ = 0;
  ByName by_name_;
  absl::btree_map<uint64_t, uint64_t> by_age_;   ///< Their names, by `kept`.
  absl::flat_hash_map<PageKey, uint64_t> open_;  ///< The names of those that are open. Never iterated.
};

}  // namespace pagepool
