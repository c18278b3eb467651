#include "directory/log/seekers.h"

namespace pagepool {
namespace {

/// In multiples of Settings::takeover. Longer than a leader that is merely slow keeps servers waiting.
constexpr int kLongSearch = 8;

}  // namespace

void Seekers::on_join(const std::string& server, Instant now) {
  searches_.try_emplace(server, Search{now}).first->second.latest = now;
}

void Seekers::on_new_leader() {
  searches_.clear();
  has_challenged_ = false;
}

void Seekers::on_own_term_over(Instant now) {
  if (has_challenged_) barred_until_ = now + kLongSearch * settings_.takeover;
  on_new_leader();
}

bool Seekers::need_another_leader(Instant now) {
  const Duration long_search = kLongSearch * settings_.takeover;
  std::erase_if(searches_, [&](const auto& search) {
    return now - search.second.latest > kTakeoversToBeDialled * settings_.takeover;
  });
  if (now < barred_until_) {
    if (are_half(searches_.size())) barred_until_ = now + long_search;
    return false;
  }
  has_challenged_ = are_half(std::ranges::count_if(searches_, [&](const auto& search) {
    return search.second.latest - search.second.began >= long_search;
  }));
  return has_challenged_;
}

bool Seekers::are_half(size_t seekers) const {
  const auto runs = [](const auto& server) { return !server.second.members.empty(); };
  return seekers > 0 && std::cmp_greater_equal(2 * seekers, std::ranges::count_if(table_.servers(), runs));
}

}  // namespace pagepool
