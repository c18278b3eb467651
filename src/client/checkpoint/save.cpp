// The calls that take snapshots and save regions.
#include <fmt/core.h>

#include "client/checkpoint/saver.h"
#include "protocol/levels.h"
#include "runtime/require.h"

namespace pagepool {
namespace {

using namespace checkpoints;

std::vector<std::string> in_order(std::vector<std::string> names) {
  require(!names.empty() && names.size() <= kMostRegionsInSnapshot,
          fmt::format("give 1 to {} regions, not {}", kMostRegionsInSnapshot, names.size()));
  std::ranges::sort(names);
  if (const auto twice = std::ranges::adjacent_find(names); twice != names.end())
    throw Error(Status::invalid, fmt::format("region {} is given twice", *twice));
  return names;
}

/// Each part has a file of each region, and readers accept a manifest of 1 MiB.
void check_parts(size_t regions, const CheckpointOptions& options) {
  require(regions * options.parts <= kMostParts,
          fmt::format("{} regions can be saved in {} parts at most", regions, kMostParts / regions));
}

}  // namespace

Client::Impl::Opened Client::Impl::open_to_save(const Region& meant) {
  {
    const Context::Impl::Lock held = driver_.lock();
    const auto last = last_opened_.find(meant.name);
    if (last != last_opened_.end() && last->second.region.id == meant.id && last->second.checkpoint)
      return last->second;
  }
  return open_again(meant);
}

Client::Impl::Opened Client::Impl::open_again(const Region& meant) {
  const CallResult opened = ask({.verb = RegionVerb::kOpen, .name = meant.name});
  if (opened.regions.front().id == meant.id) return {opened.regions.front(), opened.checkpoint};
  const Context::Impl::Lock held = driver_.lock();
  last_opened_[meant.name] = {meant};  // The program has not opened the later one.
  fail_as_dropped(meant.name);
}

std::vector<Region> Client::Impl::open_to_save(const std::vector<std::string>& names) {
  std::vector<Region> regions;
  for (const std::string& name : in_order(names))
    regions.push_back(open_to_save(region_meant_by(name)).region);
  return regions;
}

Saver Client::Impl::saver_of(Client& client, const std::vector<Region>& regions,
                             const CheckpointOptions& options) {
  check_parts(regions.size(), options);
  std::vector<Saver::Source> sources;
  for (const Region& region : regions) {
    const uint64_t restored_from = open_to_save(region).checkpoint.value_or(0);
    const Context::Impl::Lock held = driver_.lock();
    sources.push_back({region, core_->issuer_of(region.id), restored_from});
  }
  return {client, *this, std::move(sources), options};
}

CallResult Client::Impl::ask_of_snapshot(RegionVerb verb, SnapshotCall call) {
  driver_.check_may_wait();
  {
    const Context::Impl::Lock held = driver_.lock();
    require(core_->format_level() >= kLevel6,
            "snapshots need format level 6, which 'pagepool upgrade' gives");
  }
  const PageKey key = call.regions.empty() ? 0 : keys_of(call.regions.front()).first;
  return ask({.verb = verb, .key = key, .snapshot = std::move(call)});
}

// Regions that nobody writes need no snapshot, and must be saved even from a pool that cannot take one.
CheckpointResult Client::Impl::save(Client& client, const std::vector<std::string>& names,
                                    const std::string& folder, const CheckpointOptions& options,
                                    bool replaces) {
  const Uncancelled whole = begin_waiting_call();
  const NoFileSizeSignal quiet;
  check_arguments(folder, options);
  std::vector<Region> regions = open_to_save(names);
  std::string advice = "Pause every writer, or save a snapshot, and run every part again";
  std::optional<SnapshotHold> snapshot;
  try {
    if (options.parts == 1) {
      CallResult taken = ask_of_snapshot(RegionVerb::kTakeSnapshot, {.regions = regions});
      snapshot.emplace(*this, taken.snapshot, true);
      regions = std::move(taken.regions);
    }
  } catch (const Error& error) {
    if (error.status() == Status::interrupted) throw;
    advice = fmt::format("Pause every writer, or run it again later: {}", error.what());
  }
  Saver saver = saver_of(client, regions, options);
  if (!snapshot || !saver.plan_at_cut(*snapshot)) {
    saver.plan_at_rest(snapshot ? fmt::format("Run it again: {}", snapshot->why_it_failed()) : advice);
    snapshot.reset();
  }
  return saver.save(folder, replaces);
}

CheckpointResult Client::Impl::save(Client& client, uint64_t id, const std::string& folder,
                                    const CheckpointOptions& options, bool replaces) {
  const Uncancelled whole = begin_waiting_call();
  const NoFileSizeSignal quiet;
  check_arguments(folder, options);
  Saver saver = saver_of(client, ask_of_snapshot(RegionVerb::kUseSnapshot, {.id = id}).regions, options);
  SnapshotHold snapshot(*this, id, false);
  if (!saver.plan_at_cut(snapshot))
    throw Error(Status::conflict, fmt::format("{}. Take another snapshot", snapshot.why_it_failed()));
  const CheckpointResult result = saver.save(folder, replaces);
  if (result.complete) snapshot.end_with_this();
  return result;
}

CheckpointResult Client::checkpoint(std::string_view name, const std::string& folder,
                                    const CheckpointOptions& options) {
  return checkpoint_all({std::string(name)}, folder, options);
}

CheckpointResult Client::replace_checkpoint(std::string_view name, const std::string& folder,
                                            const CheckpointOptions& options) {
  return checkpoint_all({std::string(name)}, folder, options, Replace::yes);
}

CheckpointResult Client::checkpoint_all(const std::vector<std::string>& names, const std::string& folder,
                                        const CheckpointOptions& options, Replace replace) {
  return impl_->save(*this, names, folder, options, replace == Replace::yes);
}

uint64_t Client::take_snapshot(const std::vector<std::string>& names) {
  const Uncancelled whole = begin_waiting_call();
  return impl_->ask_of_snapshot(RegionVerb::kTakeSnapshot, {.regions = impl_->open_to_save(names)}).snapshot;
}

CheckpointResult Client::save_snapshot(uint64_t snapshot, const std::string& folder,
                                       const CheckpointOptions& options, Replace replace) {
  return impl_->save(*this, snapshot, folder, options, replace == Replace::yes);
}

void Client::drop_snapshot(uint64_t snapshot) {
  impl_->ask_of_snapshot(RegionVerb::kEndSnapshot, {.id = snapshot});
}

}  // namespace pagepool
