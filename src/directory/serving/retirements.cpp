#include "directory/serving/retirements.h"

namespace pagepool::directory {

void Retirements::add(const std::string& name) {
  const uint64_t index = term_.table.totals().index;
  if (is_idle()) awaited_ = index;
  by_name_[name] = index;
  if (by_name_.size() <= kMostNames) return;
  by_name_.clear();
  any_name_ = index;
}

void Retirements::run() {
  if (is_idle() || !term_.has_reached_all(awaited_)) return;
  stopped_ = std::exchange(awaited_, term_.table.totals().index);
  absl::erase_if(by_name_, [&](const auto& entry) { return have_stopped(entry.second); });
}

uint64_t Retirements::index_for(const std::string& name) const {
  const auto found = by_name_.find(name);
  return found != by_name_.end() ? found->second : any_name_;
}

}  // namespace pagepool::directory
