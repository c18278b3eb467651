#include "client_core/links/bare_prober.h"

#include <algorithm>

namespace pagepool {

void BareProber::probe(ShardId shard, const Address& address) {
  Attempt& attempt = attempts_[shard];
  if (attempt.link != kNoLink) network_.close(attempt.link);
  attempt = {.link = network_.dial(address)};
  attempt.train.start(1);
  attempt.train.advance(network_, attempt.link);
}

std::optional<ShardId> BareProber::on_frame(LinkId link, const Frame& frame) {
  const auto found = std::ranges::find(attempts_, link, [](const auto& entry) { return entry.second.link; });
  if (found == attempts_.end()) return std::nullopt;
  std::optional<ShardId> echoed;
  std::ignore = dispatch<Probe>(frame, [&](const Probe& probe) {
    if (found->second.train.on_echo(probe, frame.payload) == ProbeTrain::Echo::kFirst) echoed = found->first;
  });
  network_.close(link);
  attempts_.erase(found);
  return echoed;
}

void BareProber::close_all() {
  for (const auto& [shard, attempt] : attempts_) network_.close(attempt.link);
  attempts_.clear();
}

}  // namespace pagepool
