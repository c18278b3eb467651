#pragma once

#include <map>
#include <optional>

#include "protocol/address.h"
#include "protocol/probe_train.h"

namespace pagepool {

/// Probes shards for a client whose lease has lapsed, and which therefore has no links to them. Each Probe
/// has a link of its own. That carries no hello, so it starts no session and no lease.
class BareProber {
 public:
  explicit BareProber(Network& network) : network_(network) {}

  /// Gives up any earlier Probe of that shard.
  void probe(ShardId shard, const Address& address);
  /// The shard, if this frame brings its Probe back intact. Other links than its own are ignored.
  [[nodiscard]] std::optional<ShardId> on_frame(LinkId link, const Frame& frame);
  void close_all();

 private:
  struct Attempt {
    LinkId link = kNoLink;
    ProbeTrain train;
  };

  Network& network_;
  std::map<ShardId, Attempt> attempts_;
};

}  // namespace pagepool
