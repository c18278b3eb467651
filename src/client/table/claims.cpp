#include "client/table/claims.h"

#include "client/driver.h"
#include "client/table/bucket.h"

namespace pagepool::hashing {
namespace {

using std::chrono::microseconds;

/// So many takeovers are no longer counted: anyone may have the share.
constexpr uint64_t kMostTakeovers = 255;

/// A claim is this, plus the number of times that the share has been taken over.
uint64_t first_claim(const Header& header) {
  return (header.batches << 6U | header.depth()) * (kMostTakeovers + 1);
}

/// About how many a merge of the whole table reads or writes.
uint64_t pages_to_merge(const Header& header, uint64_t merged) {
  const uint64_t unmerged =
      header.stored_pages * (header.batches - merged) / (header.batches - header.earlier_batches);
  const uint64_t records =
      header.edits.last_filter > merged ? UINT64_MAX : unmerged * kPageSize / header.key_size;
  return unmerged + std::min(records, header.buckets.size()) + 1;
}

}  // namespace

std::optional<Partitions> Claims::take(const Header& header, std::span<const uint64_t> behind,
                                       uint64_t merged) {
  constexpr uint64_t kPagesInShare = 512;  // So that each round trip carries enough.
  const uint64_t pages = pages_to_merge(header, merged);
  const uint64_t width =
      std::clamp<uint64_t>(std::bit_floor(header.partitions * kPagesInShare / pages), 1, header.partitions);
  std::vector<Partitions> shares;
  for (const uint64_t partition : behind) {
    if (shares.empty() || shares.back().first / width != partition / width) shares.push_back({partition});
    shares.back().end = partition + 1;
  }

  if (pause_ == microseconds{}) {
    ticket_ = storage_.run(Request::fetch_add({}, Header::kTicketPage, 0, 1)).previous;
    const auto own = std::ranges::find(shares, ticket_ % (header.partitions / width),
                                       [&](Partitions share) { return share.first / width; });
    // If the ticket's own share is done, the next that is not would draw every task.
    const Partitions share = own != shares.end() ? *own : shares[scale(mix_bits(ticket_), shares.size())];
    if (header.edits.claims_page == 0 || try_to_claim(header, share, first_claim(header))) return share;
  }
  return take_any(header, shares, pages * width / header.partitions + 1);
}

// A holder may be slow, so the wait doubles with each takeover.
std::optional<Partitions> Claims::take_any(const Header& header, std::span<const Partitions> shares,
                                           uint64_t pages_in_share) {
  constexpr microseconds kForPage{64};
  constexpr microseconds kLongestPause{250'000};
  const microseconds patience = kForPage * static_cast<int64_t>(pages_in_share);
  const auto claims = storage_.read<uint64_t>(header.claim_at(0), header.partitions);
  uint64_t digest = 0;
  for (const Partitions share : shares) digest = mix_bits(digest + claims[share.first]);
  stood_still_ = std::exchange(digest_of_claims_, digest) == digest ? stood_still_ + pause_ : microseconds{};

  std::vector<Partitions> free;
  for (const Partitions share : shares) {
    const uint64_t takeovers = claims[share.first] % (kMostTakeovers + 1);
    if (claims[share.first] < first_claim(header) || takeovers == kMostTakeovers ||
        stood_still_ >= patience * (1 << std::min<uint64_t>(takeovers, 6)))
      free.push_back(share);
  }
  if (!free.empty()) {
    const Partitions share = free[scale(mix_bits(++ticket_), free.size())];
    const uint64_t claim = std::max(claims[share.first] + 1, first_claim(header));
    const bool is_uncounted = claim > first_claim(header) && claim % (kMostTakeovers + 1) == 0;
    if (is_uncounted || try_to_claim(header, share, claim)) {
      pause_ = stood_still_ = {};
      return share;
    }
  }
  pause_ = std::min(std::max(pause_ + pause_ / 2, patience / 8), kLongestPause);
  Context::Impl::sleep_for(pause_);
  return std::nullopt;
}

void Claims::give_up(const Header& header, Partitions share) const {
  if (header.edits.claims_page != 0)
    std::ignore =
        storage_.run(raise_word(header.claim_at(share.first), first_claim(header) + kMostTakeovers));
}

bool Claims::try_to_claim(const Header& header, Partitions share, uint64_t claim) {
  return storage_.run(raise_word(header.claim_at(share.first), claim)).previous < claim;
}

}  // namespace pagepool::hashing
