#include "tests/directory/stage.h"

#include "protocol/view_part.h"

namespace pagepool {

void FakeProcess::step(MemoryStore& store, Instant now) {
  if (!running) return;
  if (request_ && etcd != Etcd::kStalls) {
    const auto request = *std::exchange(request_, std::nullopt);
    StoreAnswer answer{request.first};
    if (etcd != Etcd::kRefuses) {
      answer = std::visit([&](const auto& body) { return store.run(request.first, body); }, request.second);
    }
    if (etcd == Etcd::kLosesAnswer) {
      answer = {request.first};
      etcd = Etcd::kWorks;
    }
    directory.on_store(answer, now);
  }
  directory.on_turn(now);
}

LinkId FakeProcess::connect(Role role, Instant now) {
  const LinkId link = network.accept();
  directory.on_accept(link, role, now);
  return link;
}

FakeProcess& Stage::add_directory() {
  return processes.emplace_back(settings, "d" + std::to_string(processes.size()), ++seeds_);
}

void Stage::add_server(const std::string& name, const ServerOptions& options) {
  const uint64_t process = ++seeds_;
  for (uint32_t index = 0; index < options.shards; ++index) {
    const Address address{options.hostname.empty() ? name : options.hostname,
                          static_cast<uint16_t>(7000 + index)};
    shards.emplace_back().join = {
        {name, options.zone, index, options.shards, address, options.capacity_pages, options.overcommit},
        process};
  }
}

void Stage::start(size_t servers, const ServerOptions& options) {
  add_directory();
  add_directory();
  for (size_t index = 0; index < servers; ++index) add_server("s" + std::to_string(index), options);
  run_for(1s);
}

void Stage::set_state(const std::string& server, FakeShard::State state) {
  for (FakeShard& one : shards) {
    if (one.join.profile.server != server || one.state == FakeShard::State::kKilled) continue;
    one.state = state;
    one.stopped_at = now;
    if (state == FakeShard::State::kKilled && one.process != nullptr &&
        one.process->network.is_open(one.link)) {
      one.process->network.close(one.link);
      one.process->directory.on_close(one.link, CloseReason::kBroken, now);
    }
  }
}

FakeShard& Stage::shard(const std::string& server) {
  return *std::find_if(shards.rbegin(), shards.rend(), [&](const FakeShard& one) {
    return one.join.profile.server == server && one.join.profile.shard_index == 0;
  });
}

void Stage::step() {
  now += kStep;
  for (FakeShard& one : shards) step(one);
  for (FakeProcess& process : processes) process.step(etcd, now);
}

void Stage::run_for(Duration span) {
  for (const Instant end = now + span; now < end;) step();
}

Duration Stage::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant began = now;
  while (!done()) {
    if (now - began > limit) throw std::runtime_error("the awaited state did not come about");
    step();
  }
  return now - began;
}

void Stage::run_until_whole() {
  run_until([&] { return status()["pages_short_of_copies"] == 0; });
}

void Stage::kill_leader() {
  leader().running = false;
  add_directory();
  run_until([&] { return find_leader() != nullptr; });
}

FakeProcess* Stage::find_leader() {
  const auto found = std::ranges::find_if(
      processes, [](const FakeProcess& one) { return one.running && one.directory.leads(); });
  return found != processes.end() ? &*found : nullptr;
}

FakeProcess& Stage::leader() {
  FakeProcess* found = find_leader();
  if (found == nullptr) throw std::runtime_error("nobody leads");
  return *found;
}

Json Stage::admin(const Json& call) {
  return Json::parse(ask<AdminReply>(leader().connect(Role::kOperator, now), AdminCall{call.dump()}).json);
}

Json Stage::status_of(const std::string& server) {
  const Json servers = status()["servers"];
  return *std::ranges::find_if(servers, [&](const Json& entry) { return entry["name"] == server; });
}

RegionReply Stage::create(const std::string& name, uint64_t pages) {
  return ask<RegionReply>(leader().connect(Role::kOperator, now),
                          RegionCall{1, RegionVerb::kCreate, name, pages});
}

RegionCall Stage::drop_of(const std::string& name, uint64_t tag) {
  return {
      .tag = tag, .verb = RegionVerb::kDrop, .name = name, .key = keys_of(*table().region_named(name)).first};
}

void Stage::expect_views_agree() {
  run_for(100ms);
  for (const FakeShard& one : shards) {
    if (one.state != FakeShard::State::kRunning) continue;
    uint64_t known = 0;
    one.runs.for_each(kEverything, [&](Range range, const Placement& run) {
      known += range.size();
      table().runs().for_each(range, [&](Range /*part*/, const Placement& truth) { EXPECT_EQ(run, truth); });
    });
    EXPECT_EQ(known, table().shard(one.join.shard).usage.copies) << one.join.profile.server;
  }
}

void Stage::step(FakeShard& shard) {
  if (shard.state != FakeShard::State::kRunning || !shard.reaches_directory || !shard.refusal.empty()) return;
  if (shard.process != nullptr) listen(shard);
  if (shard.state != FakeShard::State::kRunning) return;
  if (shard.process == nullptr || !shard.process->running || !shard.process->network.is_open(shard.link)) {
    shard.process = shard.refusal.empty() ? find_leader() : nullptr;
    if (shard.process == nullptr) return;
    shard.link = shard.process->connect(Role::kServer, now);
    deliver(shard.process->directory, shard.link, shard.join, now);
    shard.next_report = kNever;
    shard.runs_in_parts = {};
  }
  if (shard.next_report == kNever) return;
  report(shard);
  if (copying && std::exchange(shard.has_work, false)) work(shard);
}

void Stage::listen(FakeShard& shard) {
  FakeNetwork& network = shard.process->network;
  for (const auto& [part, payload] : network.take<ViewPart>(shard.link)) {
    shard.most_runs_at_once = std::max(shard.most_runs_at_once, part.runs.size());
    deliver(shard.process->directory, shard.link, AwaitingView{}, now);
    shard.runs_in_parts.erase(part.keys);
    for (const pagepool::Run& run : part.runs) {
      if (run.placement.has_copy_on(part.self)) shard.runs_in_parts.assign(run.range, run.placement);
    }
  }
  for (const auto& [view, payload] : network.take<View>(shard.link)) {
    if (view.complete) {
      shard.most_runs_at_once = std::max(shard.most_runs_at_once, view.runs.size());
      shard.has_work = shard.has_work || !shard.runs_in_parts.empty();
      shard.runs = std::exchange(shard.runs_in_parts, {});
      shard.next_report = now;
      owners_[view.self] = &shard;
    }
    shard.must_vouch = shard.must_vouch || view.asks_to_vouch;
    shard.join.shard = view.self;
    shard.join.position = view.position;
    shard.join.life = view.life;
    shard.format_level = view.format_level;
    shard.pages_per_second = view.pages_per_second;
    shard.paces = view.paces;
    shard.rated = view.rated;
    shard.likely_pages = view.likely_pages;
    shard.has_work = shard.has_work || !view.runs.empty();
    for (const pagepool::Run& run : view.runs) {
      shard.runs.erase(run.range);
      if (run.placement.has_copy_on(view.self)) shard.runs.assign(run.range, run.placement);
    }
  }
  for (const auto& [probe, payload] : network.take<ProbeRequest>(shard.link)) {
    for (const ShardId probed : probe.shards) {
      // A shard takes no link until it has had its first View.
      if (owners_.contains(probed) && !misses(shard, probed, settings.silence))
        deliver(shard.process->directory, shard.link, Echoed{probed}, now);
    }
  }
  for (const auto& [refused, payload] : network.take<Refused>(shard.link)) shard.refusal = refused.reason;
  if (const auto evicted = network.take<Evicted>(shard.link); !evicted.empty()) {
    shard.told = evicted[0].message;
    if (shard.told.errand != Errand::kNone) shard.state = FakeShard::State::kKilled;
    shard.join.predecessor = std::exchange(shard.join.shard, kNoShard);
    shard.join.retained_copies.push_back(shard.join.predecessor);
  }
}

bool Stage::misses(const FakeShard& shard, ShardId other, Duration span) const {
  const auto found = owners_.find(other);
  if (found == owners_.end()) return false;
  const FakeShard& partner = *found->second;
  return partner.state == FakeShard::State::kKilled ||
         shard.cannot_hear.contains(partner.join.profile.server) ||
         (partner.state == FakeShard::State::kPaused && now - partner.stopped_at > span);
}

void Stage::report(FakeShard& shard) {
  const auto has_just_died = [&](const FakeShard& one) { return one.stopped_at + kStep == now; };
  const bool is_due = now >= shard.next_report || std::ranges::any_of(shards, has_just_died);
  if (!std::exchange(shard.must_vouch, false) && !is_due) return;
  if (is_due) shard.next_report = now + settings.heartbeat;
  Report& report = shard.report;
  const uint64_t followed = std::min(shard.join.position.index, shard.follows_to);
  report = {.settled = std::min(followed, shard.settles_to),
            .accesses = report.accesses,
            .pages_sent = shard.pages_sent,
            .carried = report.carried};
  if (followed > report.settled) report.followed = followed;
  report.retired_writers = shard.retired_writers;
  report.unanchored = shard.unanchored;
  report.position = shard.join.position;
  report.queued = shard.busy;
  report.cpu = shard.cpu;
  report.drops_writes = shard.drops_writes;
  report.stopping = shard.stopping;
  report.keeping = keeping;
  report.withheld = shard.withheld;
  report.sending = shard.sending;
  report.receiving = shard.receiving;
  std::set<ShardId> partners;
  shard.runs.for_each(kEverything, [&](Range range, const Placement& run) {
    partners.insert({run.primary, run.backup, run.incoming, run.target});
    if (run.primary == shard.join.shard && run.lineage.was_alone()) {
      partners.insert(run.lineage.witness);
      partners.insert(run.lineage.partial_backups.begin(), run.lineage.partial_backups.end());
    }
    report.pages_held += written_in(range);
  });
  std::ranges::copy_if(partners, std::back_inserter(report.suspects),
                       [&](ShardId other) { return misses(shard, other, settings.silence); });
  std::ranges::copy_if(partners, std::back_inserter(report.missed),
                       [&](ShardId other) { return misses(shard, other, settings.brief_silence()); });
  if (now >= shard.next_sample) sample(shard);
  deliver(shard.process->directory, shard.link, report, now);
}

void Stage::sample(FakeShard& shard) {
  shard.next_sample = now + 1s;
  Report& report = shard.report;
  report.sampled = 1s;
  report.busy = shard.work_in_a_second;
  shard.runs.for_each(kEverything, [&](Range range, const Placement& run) {
    if (run.primary != shard.join.shard) return;
    auto accesses = static_cast<uint64_t>(accesses_per_page * static_cast<double>(range.size()));
    for (const auto& [key, rate] : hot_pages) {
      if (!range.contains(key)) continue;
      report.hot_pages.push_back({key, rate});
      accesses += rate;
    }
    if (accesses > 0) report.extents.push_back({run.extent, accesses});
    report.accesses += accesses;
  });
}

// As a real shard does, it pays for pages before it sends them.
bool Stage::can_afford(FakeShard& shard, uint64_t pages) {
  if (shard.pages_per_second == 0) return true;
  shard.paid_to = std::min(shard.paid_to, now);
  shard.paid_pages +=
      (now - std::exchange(shard.paid_to, now)) / 1.0s * static_cast<double>(shard.pages_per_second);
  if (shard.paid_pages < static_cast<double>(pages)) {
    shard.has_work = true;
    return false;
  }
  shard.paid_to = kNever;
  shard.paid_pages -= static_cast<double>(pages);
  return true;
}

void Stage::work(FakeShard& shard) {
  Directory& directory = shard.process->directory;
  for (const auto& [range, run] : shard.runs.entries(kEverything)) {
    if (run.primary != shard.join.shard || (run.condition == Condition::kMerging && run.sources.empty()))
      continue;
    if (run.target != kNoShard) {
      const Range slice = range.clipped_to({range.first, range.first + run.slice});
      const uint64_t pages = run.swaps() ? 0 : written_in(slice);
      if (pages > 0 && !can_afford(shard, pages)) return;
      shard.pages_sent += pages;
      copies_moved += slice.size();
      deliver(directory, shard.link, Publish{slice, run.since}, now);
    } else if (run.incoming != kNoShard && owners_.at(run.incoming)->state == FakeShard::State::kRunning) {
      if (run.backup != kNoShard && !can_afford(shard, written_in(range))) return;
      shard.pages_sent += written_in(range);
      copies_moved += range.size();
      deliver(directory, shard.link, Filled{range, run.epoch, owners_.at(run.incoming)->full}, now);
      shard.has_work = shard.has_work || owners_.at(run.incoming)->full;
    } else {
      shard.has_work = shard.has_work || run.incoming != kNoShard;
    }
  }
}

}  // namespace pagepool
