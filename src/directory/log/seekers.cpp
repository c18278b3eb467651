#include "directory/log/seekers.h"

#include <set>
#include <utility>

namespace pagepool {
namespace {

// In multiples of Settings::takeover.
/// Longer than a leader that is merely slow keeps servers waiting.
constexpr int kLongSearch = 8;
/// It is that for each so many shards. A change of leader brings them all to the next one at once.
constexpr int64_t kShardsInLongSearch = 512;
/// A route that this directory lacked may have been mended since.
constexpr int kTryAgain = 1000;

}  // namespace

void Seekers::on_join(const Join& join, Instant now) {
  const ShardAtIndex shard{join.profile.server, join.profile.shard_index, join.position.index};
  visit(shards_.try_emplace(shard, Search{now}).first->second, now);
}

void Seekers::on_enrol(const Enrol& enrol, Instant now) {
  visit(clients_.try_emplace(enrol.nonce, Search{now}).first->second, now);
}

void Seekers::visit(Search& search, Instant now) {
  search.latest = now;
  if (search.began < now && now < trouble_until_) prolong_trouble(now);
}

void Seekers::prolong_trouble(Instant now) {
  trouble_until_ = now + 2 * std::max(server_round(), client_round());
}

void Seekers::on_new_leader(Instant now) {
  shards_.clear();
  clients_.clear();
  has_challenged_ = false;
  if (now < trouble_until_) prolong_trouble(now);
}

void Seekers::on_own_term_over(size_t missed, Instant now) {
  if (now >= forget_at_) takeovers_ = 0;
  if (has_challenged_) ++takeovers_;
  missed_ = missed;
  forget_at_ = now + kTryAgain * settings_.takeover;
  prolong_trouble(now);
  on_new_leader(now);
}

bool Seekers::need_another_leader(size_t shards, Instant now) {
  long_search_ = kLongSearch * settings_.takeover *
                 std::max(static_cast<int64_t>(shards), kShardsInLongSearch) / kShardsInLongSearch;
  std::erase_if(shards_, [&](const auto& search) { return now - search.second.latest > server_round(); });
  std::erase_if(clients_, [&](const auto& search) { return now - search.second.latest > client_round(); });
  if (now >= std::min(trouble_until_, forget_at_)) missed_ = takeovers_ = 0;

  // Each takeover raises the bar too, in case no leader can help those who seek.
  const size_t bar = std::max(missed_, takeovers_);
  has_challenged_ = servers_seeking() > bar;
  // Clients come and go, so those on two machines could otherwise pass the lead to and fro.
  const auto seeks = [&](const auto& search) { return is_long(search.second, client_round()); };
  if (!has_challenged_ && bar == 0 && now >= next_for_clients_ && std::ranges::any_of(clients_, seeks)) {
    has_challenged_ = true;
    next_for_clients_ = now + kTryAgain * settings_.takeover;
  }
  return has_challenged_;
}

size_t Seekers::servers_seeking() const {
  std::set<std::string_view> names;
  for (const auto& [shard, search] : shards_) {
    if (is_long(search, server_round())) names.insert(std::get<std::string>(shard));
  }
  return names.size();
}

bool Seekers::is_long(const Search& search, Duration round) const {
  return search.latest - search.began >= std::max(long_search_, round);
}

}  // namespace pagepool
