#include "directory/term/term.h"

#include <fmt/core.h>

#include "directory/table/invariants.h"

namespace pagepool::directory {

Term::Term(Network& network, const Table& ledger_table, LedgerWriter& log, const Settings& pool_settings,
           Instant now)
    : settings(pool_settings),
      table(ledger_table),
      outbox(network, log),
      watch(table, settings, now),
      views(table, watch, outbox),
      log_(log) {}

uint64_t Term::confirm() {
  log_.confirm();
  return log_.ticket();
}

void Term::put_run(Range range, Placement placement) {
  check_run_change(table, range, placement);
  if (range != table.extent_of(range.first)) split_extents_.insert(placement.extent);
  Run run{range, std::move(placement)};
  views.on_run(run);
  log_.record(std::move(run));
}

void Term::put_node(const NodeRecord& record) {
  check_node_change(table, record);
  views.on_member(record);
  log_.record(record);
  ++node_changes_;
}

void Term::forget_node(NodeId node) {
  views.on_forgotten(node);
  log_.record(ForgetNode{node});
}

void Term::drop_region(uint32_t region, Caller caller) {
  views.on_dropped(keys_of(table.regions().at(region).region));
  log_.record(DropRegion{region, caller});
}

void Term::seal_region(uint32_t region) {
  RegionRecord record = table.regions().at(region);
  record.sealed = true;
  views.on_sealed(region);
  log_.record(record);
}

void Term::retire_host(HostId host) {
  views.on_retired(host);
  log_.record(RetireHost{host});
}

void Term::evict(const NodeEntry& node, bool stalled) {
  NodeRecord record = node.record;
  record.member.evicted = true;
  record.member.stalled = stalled;
  put_node(record);
  if (const LinkId link = watch.contact(node.id()).link; link != kNoLink) {
    outbox.send(link, Evicted{});
    outbox.close(link);
  }
  watch.on_eviction(node.id());
}

void Term::evict(const ServerEntry& server, std::string_view reason) {
  if (server.members.empty()) return;
  outbox.note("server_evicted");
  outbox.log(fmt::format("evicting {}: {}", server.name(), reason));
  // The links of a process that has ended are closed, and one that is evicted while it answers has not
  // paused.
  const auto is_linked = [&](const NodeEntry* node) { return watch.contact(node->id()).link != kNoLink; };
  const auto is_silent = [&](const NodeEntry* node) {
    return watch.since(watch.contact(node->id()).heard) > settings.silence;
  };
  // One that is draining or sick would get no pages back, so repairs must not wait for it.
  const bool is_wanted = !server.is_draining() && server.record.health.ailment == Ailment::kNone;
  const bool stalled = is_wanted && std::ranges::all_of(server.members, is_linked) &&
                       std::ranges::any_of(server.members, is_silent);
  while (!server.members.empty()) evict(*server.members.front(), stalled);
}

void Term::declare_dead(const NodeEntry& node) {
  if (node.record.dead) return;
  NodeRecord record = node.record;
  record.dead = true;
  record.member.stalled = false;
  record.member.heir = kNoNode;
  put_node(record);
}

bool Term::has_settled(uint64_t index) const {
  // An evicted primary goes on until its backups have stopped listening to it.
  const uint64_t needed = std::max(index, table.totals().last_eviction);
  return table.copies_on_evicted_nodes() == 0 && std::ranges::all_of(table.nodes(), [&](const auto& listed) {
           return listed.second.evicted() || watch.contact(listed.first).settled >= needed;
         });
}

transition::Fates Term::fates() const {
  return [this](NodeId id) {
    using transition::Fate;
    const NodeRecord& record = table.node(id).record;
    if (!record.member.evicted) return Fate::kMember;
    if (record.dead) return Fate::kDead;
    return table.member(record.member.heir) != nullptr ? Fate::kInherited : Fate::kAway;
  };
}

}  // namespace pagepool::directory
