#include <fmt/core.h>

#include "client/checkpoint/attempt.h"
#include "client/session.h"

namespace pagepool {
namespace {

using namespace checkpoints;

[[noreturn]] void fail_as_dropped(std::string_view name) {
  throw Error(
      Status::no_region,
      fmt::format("region {} has been dropped. To save a later one of that name, open it first", name));
}

template <typename Look>
auto unless_dropped(const Bulk& bulk, const Look& look) {
  try {
    return look(bulk);
  } catch (const Error& error) {
    if (error.status() != Status::no_region) throw;
    fail_as_dropped(bulk.region.name);
  }
}

std::vector<PageSums> sum_to_plan(const Bulk& bulk, uint32_t parts) {
  return unless_dropped(
      bulk, [&](const Bulk& all) { return sum_shares(all, all.all(), shares_to_sum(all.region, parts)); });
}

/// Zero if it has no expiry. Also if no directory answers, or it has disowned the client: pages must be saved
/// even then, and a guess could end a restored region too soon.
uint64_t seconds_left(Client& client, const Region& region) {
  try {
    for (const RegionInfo& info : client.describe_regions()) {
      if (info.region.id == region.id && info.expires_in) return info.expires_in->count();
    }
  } catch (const Error& error) {
    if (error.status() == Status::interrupted) throw;
  }
  return 0;
}

}  // namespace

Client::Impl::Opened Client::Impl::open_to_save(std::string_view name) {
  const Region meant = region_meant_by(name);
  {
    const Context::Impl::Lock held = driver_.lock();
    const auto last = last_opened_.find(name);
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

CheckpointResult Client::Impl::save(Client& client, std::string_view name, const std::string& folder,
                                    const CheckpointOptions& options, bool replaces) {
  const Uncancelled whole = begin_waiting_call();
  const NoFileSizeSignal quiet;
  check_arguments(folder, options);
  Opened opened = open_to_save(name);
  opened.region.pages = unless_dropped({client, opened.region, options.timeout}, present_pages);
  const Bulk bulk{client, opened.region, options.timeout, places(), context()};
  const uint64_t issuer = [&] {
    const Context::Impl::Lock held = driver_.lock();
    return core_->issuer_of(opened.region.id);
  }();
  const Plan plan = make_plan(issuer, bulk.region, opened.checkpoint.value_or(0),
                              sum_to_plan(bulk, options.parts), options.parts);
  CheckpointResult result{.pages = plan.manifest.pages, .written = plan.manifest.sums.written};
  uint64_t skipped = 0;
  uint64_t total = 0;
  const auto report = [&] {
    if (options.progress) options.progress(std::min(skipped + result.copied, total), total);
  };
  Attempt attempt(folder, plan, options, replaces, report);
  const auto save_file = [&](uint32_t number) {
    attempt.save_file(number, [&](PagesWriter& file) {
      read_written(bulk, plan.jobs[number - 1].pages, [&](BlockPointer& block) {
        result.copied += block->count;
        file.append(block);
        report();
      });
    });
  };

  std::vector<uint32_t> unsaved;
  for (uint32_t number = 1; number <= plan.jobs.size(); ++number) {
    if (plan.jobs[number - 1].part != options.part) continue;
    const uint64_t pages = plan.manifest.files[number - 1].written;
    total += pages;
    if (attempt.can_skip(number)) {
      skipped += pages;
    } else {
      unsaved.push_back(number);
    }
  }
  std::ranges::for_each(unsaved, save_file);
  if (options.part < options.parts) return result;

  attempt.await_files();
  std::ranges::for_each(attempt.find_damaged(), save_file);
  attempt.commit(seconds_left(client, bulk.region), [&] { return is_unchanged(bulk, plan.manifest.sums); });
  result.complete = true;
  return result;
}

CheckpointResult Client::checkpoint(std::string_view name, const std::string& folder,
                                    const CheckpointOptions& options) {
  return impl_->save(*this, name, folder, options, false);
}

CheckpointResult Client::replace_checkpoint(std::string_view name, const std::string& folder,
                                            const CheckpointOptions& options) {
  return impl_->save(*this, name, folder, options, true);
}

}  // namespace pagepool
