#include "cli/server_process.h"

#include <fmt/core.h>

#include "cli/daemon.h"

namespace pagepool {

ShardThread::ShardThread(const Config& config, const ShardConfig& shard_config, const Address& listen,
                         BlockSource& blocks, Endpoint::Log log)
    : endpoint(loop, config, Role::kServer, std::move(log)), shard(endpoint, blocks, shard_config) {
  endpoint.listen(listen, shard_config.profile.shards);
  endpoint.attach(shard);
}

ShardThread::~ShardThread() {
  loop.stop();
  if (thread.joinable()) thread.join();
}

ServerProcess::ServerProcess(const Config& config, const NodeProfile& profile, const std::string& listen_host)
    : blocks_(profile.shards, profile.capacity_pages / profile.shards / kBlockPages *
                                  config.settings.resident_percent / 100) {
  ShardConfig shard_config{config.settings, profile, config.directory_addresses(), id_};
  shard_config.budget->plan_trial();
  NodeProfile& own = shard_config.profile;
  own.capacity_pages /= profile.shards;
  for (own.shard = 0; own.shard < profile.shards; ++own.shard, ++own.address.port) {
    shards_.push_back(std::make_unique<ShardThread>(
        config, shard_config, Address{listen_host, own.address.port}, blocks_.source(own.shard),
        daemon_log(fmt::format("{}/{}", own.server, own.shard))));
  }
  for (size_t index = 0; index < shards_.size(); ++index) {
    ShardThread& shard = *shards_[index];
    shard.thread = std::thread([&shard, limit = config.settings.busy_poll] { shard.loop.run(limit); });
    pthread_setname_np(shard.thread.native_handle(), fmt::format("shard{}", index).c_str());
  }
}

std::string ServerProcess::refusal() const {
  for (const auto& each : shards_) {
    std::string reason = each->loop.ask([&] { return each->shard.refusal(); }).get();
    if (!reason.empty()) return reason;
  }
  return {};
}

}  // namespace pagepool
