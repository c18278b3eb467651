#include "server/copying/mender.h"

#include "base/slices.h"

namespace pagepool {
namespace {

/// The scrubber finds any others again.
constexpr size_t kMostGivenUp = 65536;
constexpr size_t kMostReported = 64;

}  // namespace

Health Mender::probe(PageKey key) {
  const auto page = pages_.find(key);
  if (!page || pages_.check(key)) return Health::kIntact;
  // Small writes to its other sectors must wait too, or it may never stay at one version for long enough.
  pages_.forget_sectors(key);
  const LocalTable& table = context_.table;
  const Placement* placement = table.placement_of(key);
  if (placement == nullptr) return Health::kBeyondRepair;

  Attempt& attempt = attempts_[key];
  if (!is_current(key, attempt)) {
    const bool rewritten = attempt.epoch == placement->epoch || page->stamp.version.epoch == placement->epoch;
    attempt = {context_.now, page->stamp.version, placement->epoch, other_copies(*placement), rewritten};
    context_.network.note("damaged_page_found");
    ask(key, attempt);
  }
  std::erase_if(attempt.awaited, [&](ShardId origin) { return table.is_dead(origin); });
  if (attempt.awaited.empty()) return conclude(key);
  return is_out_of_reach(attempt) ? Health::kOutOfReach : Health::kMending;
}

bool Mender::is_out_of_reach(const Attempt& attempt) const {
  const auto is_away = [&](ShardId origin) { return context_.table.holder_of(origin) == kNoShard; };
  return !attempt.awaited.empty() && (attempt.repeats > 0 || std::ranges::all_of(attempt.awaited, is_away));
}

void Mender::report_to(std::vector<WithheldPages>& withheld) const {
  absl::btree_map<std::pair<uint32_t, std::vector<ShardId>>, uint64_t> counts;
  for (const auto& [key, attempt] : attempts_) {
    if (!is_out_of_reach(attempt) || !is_current(key, attempt)) continue;
    const Placement& run = *context_.table.placement_of(key);
    if (run.primary == context_.self && run.condition == Condition::kServed)
      ++counts[{region_of(key), attempt.awaited}];
  }
  for (const auto& [kind, pages] : counts) withheld.push_back({kind.first, pages, kind.second});
}

Health Mender::conclude(PageKey key) {
  replicator_.release(key);
  // Until a write that replaces the page has finished, a copy that is about to be freed may be its only one.
  if (replicator_.latest(key).value_or(StoredPage::unwritten(key)).intact()) return Health::kMending;
  give_up(key);
  return Health::kBeyondRepair;
}

std::vector<ShardId> Mender::other_copies(const Placement& placement) const {
  const Lineage& lineage = placement.lineage;
  std::vector<ShardId> copies{placement.primary};
  if (placement.primary == context_.self) {
    copies = lineage.partial_backups;
    copies.insert(copies.end(), {lineage.former, lineage.survivor, placement.backup, placement.incoming});
  }
  std::erase_if(copies, [&](ShardId shard) { return shard == kNoShard || shard == context_.self; });
  std::ranges::sort(copies);
  copies.erase(std::ranges::unique(copies).begin(), copies.end());
  return copies;
}

// A small write that was under way moves the version on, and leaves the damage.
bool Mender::is_current(PageKey key, const Attempt& attempt) const {
  const auto page = pages_.find(key);
  const Placement* placement = context_.table.placement_of(key);
  return page && page->stamp.version == attempt.version && placement != nullptr &&
         placement->epoch == attempt.epoch;
}

bool Mender::awaits_predecessor(const Attempt& attempt, ShardId origin) const {
  return std::ranges::any_of(attempt.awaited, [&](ShardId other) {
    return other != origin && context_.table.holder_of(other) == origin;
  });
}

void Mender::ask(PageKey key, const Attempt& attempt, ShardId only_holder) {
  const LocalTable& table = context_.table;
  const Placement& run = *table.placement_of(key);
  for (const ShardId origin : attempt.awaited) {
    const ShardId holder = table.holder_of(origin);
    if (holder == kNoShard || (only_holder != kNoShard && holder != only_holder)) continue;
    if (awaits_predecessor(attempt, origin)) continue;
    Pull pull{.purpose = Purpose::kMend, .epoch = attempt.epoch, .origin = origin, .range = only(key)};
    if (holder != origin) pull.version = attempt.version;
    // A merge may take a later version, for which not every retained copy can vouch.
    if (run.condition == Condition::kMerging && !run.lineage.was_whole(origin))
      pull.former = run.lineage.former;
    pull.through = detour(holder, attempt.repeats);
    partners_.send(holder, pull);
  }
}

// A path may pass requests and lose pages, and no other copy will do. So every second repeat tries another
// way.
ShardId Mender::detour(ShardId holder, uint32_t repeats) const {
  const LocalTable& table = context_.table;
  if (repeats == 0 || repeats % 2 != 0) return kNoShard;
  const auto is_beside = [&](const Member& member, ShardId end) {
    const auto other = table.members.find(end);
    return other != table.members.end() && other->second.process == member.process;
  };
  std::vector<ShardId> others;
  for (const auto& [id, member] : table.members) {
    if (!member.evicted && !is_beside(member, holder) && !is_beside(member, context_.self))
      others.push_back(id);
  }
  return others.empty() ? kNoShard : others[(repeats / 2 - 1) % others.size()];
}

void Mender::pass_on(Pages answer, Bytes data) {
  const LinkId link = partners_.bulk_link(std::exchange(answer.destination, kNoShard));
  if (link == kNoLink) return;
  context_.network.note("mend_passed_on");
  answer.transfer = 0;  // Its receipt must not be taken for that of one of this shard's transfers.
  context_.network.send(link, answer, data);
}

bool Mender::crossed_a_write(ShardId origin, Version theirs, PageKey key, const Attempt& attempt) const {
  // It is asked again, by when the write has finished, or is held and needs that version.
  if (theirs > attempt.version && replicator_.first_to(key) != nullptr)
    return !replicator_.held().contains(key);
  const Placement& placement = *context_.table.placement_of(key);
  if (placement.primary != context_.self || origin == placement.backup) return true;
  return origin == placement.incoming && (attempt.rewritten || theirs > attempt.version);
}

void Mender::on_answer(const Pages& answer, Bytes data) {
  const ShardId origin = answer.origin;
  const PageKey key = answer.range.first;
  const PageHeader* header = answer.pages.empty() ? nullptr : answer.pages.data();
  const auto found = attempts_.find(key);
  if (found == attempts_.end() || !is_current(key, found->second)) return;
  Attempt& attempt = found->second;
  const bool matches = header != nullptr && header->version == attempt.version;
  if (matches && !header->damaged) {
    if (!pages_.put(key, {header->version, header->checksum}, data)) return;
    context_.network.note("damaged_page_mended");
    attempts_.erase(found);
    replicator_.resume(key);
    return context_.wake_parked();
  }
  const Version theirs = header != nullptr ? header->version : Version{};
  if (!matches && crossed_a_write(origin, theirs, key, attempt)) return;
  if (awaits_predecessor(attempt, origin) || std::ranges::count(attempt.awaited, origin) == 0) return;
  if (theirs > attempt.version && !header->damaged) {
    if (!replicator_.complete(*header, data)) return;
    on_later_version(answer, data, attempt);
  }
  std::erase(attempt.awaited, origin);
  if (attempt.awaited.empty()) std::ignore = conclude(key);
  if (const ShardId holder = context_.table.holder_of(origin); holder != origin) ask(key, attempt, holder);
  context_.wake_parked();
}

void Mender::on_later_version(const Pages& answer, Bytes data, Attempt& attempt) {
  const PageHeader& header = answer.pages.front();
  if (context_.table.placement_of(header.key)->condition != Condition::kMerging ||
      (attempt.later && attempt.later->stamp.version >= header.version))
    return;
  attempt.later = std::make_unique<LaterVersion>(
      LaterVersion{{header.version, header.checksum}, {data.begin(), data.end()}, answer.records});
}

// Nobody has seen the page since its primary was evicted, and nobody will until the fill has been committed.
bool Mender::take_later_version(PageKey key) {
  const auto found = attempts_.find(key);
  if (found == attempts_.end() || !found->second.later) return false;
  const LaterVersion& later = *found->second.later;
  // With no memory for its records, the caller comes again.
  if (!copies_.put(key, later.stamp, later.data, later.records)) return true;
  context_.network.note("later_version_taken_for_damaged");
  attempts_.erase(found);
  return true;
}

void Mender::give_up(PageKey key) {
  if (given_up_.size() < kMostGivenUp) given_up_.insert(key);
}

std::vector<PageKey> Mender::beyond_repair() {
  std::vector<PageKey> keys;
  for (auto key = given_up_.begin();
       key != given_up_.end() && keys.size() < capped(Pass::kLists, kMostReported);) {
    if (const auto page = pages_.find(*key); page && !page->intact()) {
      // A fill also sends a damaged page while a sound copy is only out of reach. It then does not end.
      const Placement* run = context_.table.placement_of(*key);
      if (run != nullptr && run->condition == Condition::kServed &&
          (run->primary == context_.self || run->backup == context_.self))
        keys.push_back(*key);
      ++key;
    } else {
      key = given_up_.erase(key);
    }
  }
  return keys;
}

void Mender::on_heartbeat() {
  for (const PageKey key : absl::btree_set<PageKey>(replicator_.held())) {
    if (probe(key) == Health::kIntact) replicator_.resume(key);
  }
  for (auto it = attempts_.begin(); it != attempts_.end();) {
    auto& [key, attempt] = *it;
    if (context_.now - attempt.asked <= context_.settings.grace()) {
      ++it;
    } else if (attempt.awaited.empty() || !is_current(key, attempt) ||
               pages_.find(key).value_or(StoredPage::unwritten(key)).intact()) {
      it = attempts_.erase(it);
    } else {
      attempt.asked = context_.now;
      ++attempt.repeats;
      ask(key, attempt);
      ++it;
    }
  }
}

}  // namespace pagepool
