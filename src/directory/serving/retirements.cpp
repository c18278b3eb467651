#include "directory/serving/retirements.h"

namespace pagepool::directory {

void Retirements::add(ClientId id, Retiree retiree) {
  const uint64_t index = term_.table.totals().index;
  if (is_idle()) awaited_ = index;
  by_name_[retiree.name] = index;
  if (!retiree.ids.empty() && recent_.size() < kMostRemembered) recent_[id] = {index, std::move(retiree)};
  if (by_name_.size() <= kMostRemembered) return;
  by_name_.clear();
  any_name_ = index;
}

std::optional<Retirements::Retiree> Retirements::find(ClientId id) const {
  if (const auto recent = recent_.find(id); recent != recent_.end()) return recent->second.retiree;
  if (const auto writing = writing_.find(id); writing != writing_.end()) return writing->second;
  const auto listed = term_.table.timed_out().find(id);
  if (listed == term_.table.timed_out().end()) return std::nullopt;
  const ClientRecord& record = listed->second;
  return Retiree{
      {client_id(record), id}, record.name, record.has_told_job ? std::optional(record.job) : std::nullopt};
}

void Retirements::run() {
  if (is_idle()) return;
  absl::btree_map<ClientId, Retiree> writing;
  const auto is_known = [&](ClientId id) {
    // One that has timed out is added when it leaves the table, which is before anybody waits for it by name.
    if (term_.table.timed_out().contains(id)) return true;
    const std::optional<Retiree> writer = find(id);
    if (writer) writing.emplace(id, *writer);
    return writer.has_value();
  };
  if (!term_.has_reached_all(awaited_, is_known)) return;
  writing_ = std::move(writing);
  stopped_ = std::exchange(awaited_, term_.table.totals().index);
  absl::erase_if(by_name_, [&](const auto& entry) { return entry.second <= stopped_; });
  absl::erase_if(recent_, [&](const auto& entry) { return entry.second.index <= stopped_; });
}

bool Retirements::have_stopped(uint64_t index, const std::function<bool(const Retiree&)>& is_meant) const {
  return term_.has_reached_all(index, [&](ClientId id) {
    const std::optional<Retiree> writer = find(id);
    return writer && !is_meant(*writer);
  });
}

uint64_t Retirements::index_for(const std::string& name) const {
  const auto found = by_name_.find(name);
  return found != by_name_.end() ? found->second : any_name_;
}

bool Retirements::has_name_stopped(uint64_t index, const std::string& name) const {
  return index <= stopped_ &&
         std::ranges::none_of(writing_, [&](const auto& writer) { return writer.second.name == name; });
}

}  // namespace pagepool::directory
