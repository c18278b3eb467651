#include "client/checkpoint/plan.h"

#include <fmt/core.h>

#include <bit>

#include "base/check.h"
#include "base/sha256.h"
#include "client/bulk/scans.h"

namespace pagepool::checkpoints {
namespace {

constexpr uint64_t kSharesPerPart = 64;
/// An interruption costs the file that was being written, and each file costs a wait for the disk.
constexpr uint64_t kSmallFilePages = 4096;
constexpr uint64_t kLargeFilePages = uint64_t{1} << 18U;
/// With one more for each part, the manifest stays within the 1 MiB that readers accept.
constexpr uint64_t kMostFullFiles = 8192;

/// An id's high bits name its family: a region, and all that are restored from the family's checkpoints.
constexpr unsigned kFamilyShift = 40;

uint64_t family_of(uint64_t id) { return id >> kFamilyShift; }

/// Release 0.2.0 drew odd ids at random, which say nothing of the region that was saved.
bool names_a_family(uint64_t id) { return id % 2 == 0; }

uint64_t id_in_family(uint64_t family, std::span<const uint64_t> facts) {
  const Sha256 digest = sha256({std::as_bytes(facts)});
  const uint64_t state = std::bit_cast<std::array<uint64_t, 4>>(digest).front() >> (65 - kFamilyShift);
  return (family << kFamilyShift) | (std::max<uint64_t>(state, 1) << 1U);
}

std::string_view why_not_descended(const SavedRegion& next, const SavedRegion& last) {
  if (next.pages < last.pages) return "is smaller";
  if (names_a_family(last.id) && family_of(next.id) != family_of(last.id))
    return "was made anew, and not restored from this job's checkpoints";
  if (next.sums.written < last.sums.written || next.sums.versions < last.sums.versions)
    return "has taken fewer writes";
  return {};
}

/// Sums tell apart only the states of one region, and a region's id means nothing without its issuer.
uint64_t make_id(uint64_t issuer, const Region& region, uint64_t restored_from,
                 std::span<const PageSums> shares, uint32_t parts) {
  std::vector<uint64_t> facts{issuer, region.id, region.pages, parts};
  for (const PageSums& sums : shares)
    facts.insert(facts.end(), {sums.written, sums.versions, sums.checksums});
  return id_in_family(restored_from != 0 ? family_of(restored_from) : region.id, facts);
}

}  // namespace

uint64_t shares_to_sum(const Region& region, uint32_t parts, size_t regions) {
  return std::max(kSharesPerPart * parts, std::min(region.pages / kLargeFilePages, kMostFullFiles / regions));
}

Plan make_plan(uint64_t issuer, const Region& region, uint64_t restored_from,
               std::span<const PageSums> shares, uint32_t parts, size_t regions) {
  Plan plan{.manifest = {make_id(issuer, region, restored_from, shares, parts), region.name, region.pages},
            .parts = parts};
  for (const PageSums& sums : shares) plan.manifest.sums += sums;
  const uint64_t written = plan.manifest.sums.written;
  const uint64_t full = std::max(std::clamp(written / 2, kSmallFilePages, kLargeFilePages),
                                 written / (kMostFullFiles / regions) + 1);

  std::vector<FileFacts>& files = plan.manifest.files;
  const auto begin_file = [&](uint32_t part) {
    const uint64_t first = plan.jobs.empty() ? 0 : plan.jobs.back().pages.end;
    plan.jobs.push_back({part, {first, first}});
    files.emplace_back();
  };
  size_t next = 0;
  uint64_t planned = 0;
  for (uint32_t part = 1; part <= parts; ++part) {
    begin_file(part);
    for (const uint64_t end = share_of({0, written}, part - 1, parts).end; planned < end; ++next) {
      if (files.back().written >= full) begin_file(part);
      plan.jobs.back().pages.end = share_of({0, region.pages}, next, shares.size()).end;
      files.back().written += shares[next].written;
      files.back().versions += shares[next].versions;
      planned += shares[next].written;
    }
  }
  POOL_CHECK(planned == written && files.size() <= kMostFullFiles + parts, "{} files hold {} pages of {}",
             files.size(), planned, written);
  return plan;
}

Plan join_plans(std::span<const Plan> plans) {
  if (plans.size() == 1) return plans.front();
  Plan joined{.parts = plans.front().parts};
  Manifest& all = joined.manifest;
  std::vector<uint64_t> ids;
  for (const Plan& plan : plans) {
    const Manifest& own = plan.manifest;
    for (const Plan::Job& job : plan.jobs) joined.jobs.push_back({job.part, job.pages, ids.size()});
    all.several.push_back(
        {own.id, own.region, own.pages, own.sums, 0, {all.files.size(), joined.jobs.size()}});
    all.files.insert(all.files.end(), own.files.begin(), own.files.end());
    all.region += ids.empty() ? own.region : ", " + own.region;
    all.pages += own.pages;
    all.sums += own.sums;
    ids.push_back(own.id);
  }
  all.id = id_in_family(family_of(ids.front()), ids);
  return joined;
}

std::string why_not_descended(const Manifest& next, const Manifest& last) {
  const std::vector<SavedRegion> later = next.regions();
  const std::vector<SavedRegion> earlier = last.regions();
  if (!std::ranges::equal(later, earlier, {}, &SavedRegion::name, &SavedRegion::name))
    return "it has another name";
  for (size_t index = 0; index < later.size(); ++index) {
    const std::string_view reason = why_not_descended(later[index], earlier[index]);
    if (!reason.empty()) return fmt::format("{} {}", later.size() > 1 ? later[index].name : "it", reason);
  }
  return {};
}

}  // namespace pagepool::checkpoints
