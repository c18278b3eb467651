#include "client/checkpoint/attempt.h"
#include "client/session.h"

namespace pagepool {
namespace {

using namespace checkpoints;

/// The region is summed in this many slices for each part, and parts get whole slices.
constexpr uint64_t kSlicesPerPart = 64;
/// Each note of progress waits for the disk, so they come at growing intervals between these two.
constexpr uint64_t kFewestPagesPerNote = 4096;
constexpr uint64_t kMostPagesPerNote = uint64_t{1} << 18U;

struct Share {
  Range pages;
  uint64_t written = 0;
};

/// The slices that begin within this part's even share of the written pages. Every part that sees the same
/// sums draws the same borders.
Share choose_share(Range all, std::span<const PageSums> slices, Range even) {
  Share share;
  uint64_t before = 0;
  for (size_t index = 0; index < slices.size(); before += slices[index++].written) {
    if (!even.contains(before)) continue;
    const Range slice = share_of(all, index, slices.size());
    share.pages = {share.pages.empty() ? slice.first : share.pages.first, slice.end};
    share.written += slices[index].written;
  }
  return share;
}

}  // namespace

CheckpointResult Client::checkpoint(std::string_view name, const std::string& folder,
                                    const CheckpointOptions& options) {
  check_arguments(folder, options);
  const Bulk bulk{*this, open_region(name), options.timeout, impl_->places(), impl_->context()};
  const std::vector<PageSums> slices = sum_shares(bulk, bulk.all(), kSlicesPerPart * options.parts);
  Manifest wanted{.id = random_value<uint64_t>() | 1U,
                  .region = bulk.region.name,
                  .pages = bulk.region.pages,
                  .parts = std::vector<Part>(options.parts)};
  for (const PageSums& sums : slices) wanted.sums += sums;
  CheckpointResult result{.pages = wanted.pages, .written = wanted.sums.written};
  const Share share =
      choose_share(bulk.all(), slices, share_of({0, result.written}, options.part - 1, options.parts));

  Attempt attempt(folder, std::move(wanted), options.part);
  const Part& part = attempt.file().part();
  attempt.file().reserve(share.written);
  uint64_t noted = 0;
  read_written(bulk, share.pages.clipped_to({part.end, UINT64_MAX}), [&](BlockPointer& block) {
    result.copied += block->count;
    attempt.file().append(block);
    if (result.copied - noted >= std::clamp(3 * noted, kFewestPagesPerNote, kMostPagesPerNote)) {
      attempt.note_progress();
      noted = result.copied;
    }
    if (options.progress) options.progress(part.written, std::max(share.written, part.written));
  });
  result.complete = attempt.finish([&] { return sum_pages(bulk, bulk.all()); });
  return result;
}

}  // namespace pagepool
