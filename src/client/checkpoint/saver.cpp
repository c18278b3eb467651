#include "client/checkpoint/saver.h"

#include <fmt/core.h>

#include "client/checkpoint/attempt.h"

namespace pagepool::checkpoints {
namespace {

template <typename Look>
auto unless_dropped(const Bulk& bulk, const Look& look) {
  try {
    return look(bulk);
  } catch (const Error& error) {
    if (error.status() != Status::no_region) throw;
    fail_as_dropped(bulk.region.name);
  }
}

}  // namespace

void fail_as_dropped(std::string_view name) {
  throw Error(
      Status::no_region,
      fmt::format("region {} has been dropped. To save a later one of that name, open it first", name));
}

Bulk Saver::bulk_of(const Source& source) {
  Bulk bulk{client_, source.region, options_.timeout, impl_.places(), impl_.context()};
  if (snapshot_ == nullptr) return bulk;
  bulk.snapshot = snapshot_->id();
  bulk.on_scanned = [this](bool show_the_cut) {
    has_seen_only_the_cut_ = has_seen_only_the_cut_ && show_the_cut;
    snapshot_->keep();
  };
  return bulk;
}

Plan Saver::sum_and_plan() {
  std::vector<Plan> plans;
  for (const Source& source : sources_) {
    const std::vector<PageSums> shares = unless_dropped(bulk_of(source), [&](const Bulk& bulk) {
      return sum_shares(bulk, bulk.all(), shares_to_sum(bulk.region, options_.parts, sources_.size()));
    });
    plans.push_back(make_plan(source.issuer, source.region, source.restored_from, shares, options_.parts,
                              sources_.size()));
  }
  return join_plans(plans);
}

bool Saver::plan_at_cut(SnapshotHold& snapshot) {
  snapshot_ = &snapshot;
  plan_ = sum_and_plan();
  if (!has_seen_only_the_cut_) snapshot_ = nullptr;
  return has_seen_only_the_cut_;
}

void Saver::plan_at_rest(std::string advice) {
  advice_ = std::move(advice);
  for (Source& source : sources_) source.region.pages = unless_dropped(bulk_of(source), present_pages);
  plan_ = sum_and_plan();
}

// Zero if a region has no expiry. Also if no directory answers, or it has disowned the client: pages must be
// saved even then, and a guess could end a restored region too soon.
std::vector<uint64_t> Saver::seconds_left() {
  std::vector<uint64_t> seconds(sources_.size());
  try {
    for (const RegionInfo& info : client_.describe_regions()) {
      for (size_t index = 0; index < sources_.size(); ++index) {
        if (info.region.id == sources_[index].region.id && info.expires_in)
          seconds[index] = info.expires_in->count();
      }
    }
  } catch (const Error& error) {
    if (error.status() == Status::interrupted) throw;
  }
  return seconds;
}

// Every region was summed before any is looked at again, so at one moment they all had those sums.
bool Saver::is_of_one_moment() {
  const auto still_holds = [&](const Source& source, const SavedRegion& saved) {
    if (snapshot_ == nullptr) return is_unchanged(bulk_of(source), saved.sums);
    // This throws if the job has been fenced or taken back meanwhile, and so must not move its checkpoint on.
    std::ignore = sum_pages(bulk_of(source), {0, 1});
    return true;
  };
  return std::ranges::equal(sources_, plan_.manifest.regions(), still_holds);
}

CheckpointResult Saver::save(const std::string& folder, bool replaces) {
  CheckpointResult result{.pages = plan_.manifest.pages, .written = plan_.manifest.sums.written};
  uint64_t skipped = 0;
  uint64_t total = 0;
  const auto report = [&] {
    if (snapshot_ != nullptr) snapshot_->keep();
    if (options_.progress) options_.progress(std::min(skipped + result.copied, total), total);
  };
  Attempt attempt(folder, plan_, options_, replaces, report, [&] {
    return snapshot_ != nullptr ? fmt::format("Run it again: {}", snapshot_->why_it_failed()) : advice_;
  });
  const auto save_file = [&](uint32_t number) {
    const Plan::Job& job = plan_.jobs[number - 1];
    attempt.save_file(number, [&](PagesWriter& file) {
      read_written(bulk_of(sources_[job.region]), job.pages, [&](BlockPointer& block) {
        result.copied += block->count;
        file.append(block);
        report();
      });
    });
  };

  std::vector<uint32_t> own;
  std::set<uint32_t> unsaved;
  for (uint32_t number = 1; number <= plan_.jobs.size(); ++number) {
    if (plan_.jobs[number - 1].part != options_.part) continue;
    const uint64_t pages = plan_.manifest.files[number - 1].written;
    total += pages;
    own.push_back(number);
    if (attempt.can_skip(number)) {
      skipped += pages;
    } else {
      unsaved.insert(number);
    }
  }
  if (snapshot_ != nullptr && options_.parts > 1) snapshot_->release(options_, {});
  for (const uint32_t number : own) {
    if (unsaved.contains(number)) save_file(number);
    const auto& [part, pages, index] = plan_.jobs[number - 1];
    const PageKey first = keys_of(sources_[index].region).first;
    if (snapshot_ != nullptr) snapshot_->release(options_, {first + pages.first, first + pages.end});
  }
  if (options_.part < options_.parts) return result;

  attempt.await_files();
  std::ranges::for_each(attempt.find_damaged(), save_file);
  attempt.commit(seconds_left(), [&] { return is_of_one_moment(); });
  result.complete = true;
  return result;
}

}  // namespace pagepool::checkpoints
