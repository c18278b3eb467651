#include "server/copying/reuse.h"

namespace pagepool {

bool may_reuse(const NodeContext& context, const Placement& placement) {
  return placement.condition == Condition::kServed && placement.incoming == context.self &&
         placement.lineage.is_witness(context.self);
}

void reuse_remnants(NodeContext& context, Range range, std::span<const PageVersion> wanted) {
  for (auto& [node, remnant] : context.remnants) {
    Copies& old = remnant->copies;
    context.copies.pages.take_matching(old.pages, wanted);
    // A record stays with its page. A merge may stop half way, and must not then have one without the other.
    std::vector<WriteRecord> records;
    old.records.append_to(records, range);
    old.records.erase(range);
    for (const WriteRecord& record : records)
      (old.pages.find(record.key) ? old : context.copies).records.keep(record);
  }
}

std::vector<uint32_t> lacking_of(const NodeContext& context, Range range,
                                 std::span<const PageVersion> wanted) {
  const std::vector<PageVersion> held = context.copies.pages.versions_in(range);
  std::vector<uint32_t> offsets;
  auto own = held.begin();
  for (const auto& [key, version] : wanted) {
    while (own != held.end() && own->key < key) ++own;
    if (own == held.end() || own->key != key || own->version < version)
      offsets.push_back(static_cast<uint32_t>(key - range.first));
  }
  return offsets;
}

bool replaces_old_page(const NodeContext& context, const PageHeader& page) {
  return std::ranges::any_of(context.remnants, [&](const auto& remnant) {
    const auto old = remnant.second->copies.pages.find(page.key);
    return old && old->stamp.version <= page.version;
  });
}

}  // namespace pagepool
