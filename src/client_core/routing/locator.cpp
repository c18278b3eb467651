#include "client_core/routing/locator.h"

#include "base/slices.h"

namespace pagepool {
namespace {

// Together they stay well below what an agent lets a guest leave unanswered.
constexpr size_t kMostInquiries = 64;
constexpr size_t kMostSizeChecks = 32;

}  // namespace

void Locator::ask(PageKey key, Instant now) {
  const LinkId link = directory_.enrolled_link();
  std::erase_if(inquiries_, [&](const Inquiry& old) { return old.link != link || now >= old.until; });
  if (link == kNoLink || inquiries_.size() == capped(Pass::kInquiries, kMostInquiries) ||
      std::ranges::any_of(inquiries_, [&](const Inquiry& other) { return other.range.contains(key); })) {
    return;
  }
  network_.note("host_asked_directory");
  RegionCall call{.verb = RegionVerb::kLocate, .key = key};
  directory_.send(call);
  const MappingCache::Entry* known = mappings_.find(key);
  inquiries_.push_back(
      {call.tag, known != nullptr ? known->range : only(key), link, now + settings_.link_timeout});
}

bool Locator::confirms_size(uint32_t region, Instant since, Instant now) {
  const auto confirmed = confirmed_.find(region);
  if (confirmed != confirmed_.end() && confirmed->second >= since) return true;
  const LinkId link = directory_.enrolled_link();
  std::erase_if(size_checks_, [&](const SizeCheck& old) { return old.link != link; });
  if (link == kNoLink || size_checks_.size() == capped(Pass::kInquiries, kMostSizeChecks) ||
      std::ranges::count(size_checks_, region, &SizeCheck::region) > 0)
    return false;
  network_.note("host_asked_for_size");
  const uint64_t pages = mappings_.pages_of(region);
  RegionCall call{.verb = RegionVerb::kLocate, .pages = pages, .key = page_key(region, pages)};
  directory_.send(call);
  size_checks_.push_back({call.tag, region, link, now});
  return false;
}

bool Locator::on_size(const RegionReply& reply) {
  const auto found = std::ranges::find(size_checks_, reply.tag, &SizeCheck::tag);
  if (found == size_checks_.end()) return false;
  const SizeCheck check = *found;
  size_checks_.erase(found);
  const uint32_t region = check.region;
  const bool has_grown = reply.status == Status::ok && reply.regions.size() == 1 &&
                         reply.regions[0].id == region && mappings_.check(region, 0) == Status::ok;
  if (has_grown) mappings_.open(reply);
  if (reply.status == Status::no_region) mappings_.forget(region);
  // Only a refusal proves that the directory still leads.
  if (reply.status == Status::out_of_range) confirmed_[region] = check.asked;
  absl::erase_if(confirmed_,
                 [&](const auto& old) { return mappings_.check(old.first, 0) == Status::no_region; });
  return true;
}

bool Locator::on_reply(const RegionReply& reply, Instant now) {
  const auto inquiry = std::ranges::find(inquiries_, reply.tag, &Inquiry::tag);
  if (inquiry == inquiries_.end()) return on_size(reply);
  bool changed = reply.status == Status::no_region;
  if (changed) mappings_.forget(region_of(inquiry->range.first));
  for (const LocatedRun& run : reply.layout) changed = mappings_.learn(run.range, run.location) || changed;
  if (changed) {
    inquiries_.erase(inquiry);
    return true;
  }
  inquiry->tag = 0;
  inquiry->until = now + settings_.heartbeat;
  if (!reply.layout.empty())
    inquiry->range = {reply.layout.front().range.first, reply.layout.back().range.end};
  return false;
}

}  // namespace pagepool
