#include "cli/server_process.h"

#include <fmt/core.h>

#include "cli/daemon.h"
#include "pagepool/pagepool.hpp"
#include "runtime/own_clock.h"
#include "server/store/frame_limit.h"

namespace pagepool {
namespace {

/// A move changes a shard's load. One that slept because it had little would wake for each of its first
/// accesses.
bool is_in_a_move(const Shard& shard) {
  return shard.context() != nullptr && !shard.context()->table.moving.empty();
}

}  // namespace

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

ServerProcess::ServerProcess(const Config& config, const ShardProfile& profile, bool zone_is_default,
                             const std::string& listen_hostname, MemoryFolder& /*memory*/)
    : blocks_(profile.shards,
              profile.capacity_pages / profile.shards / kBlockPages * config.settings.resident_percent / 100,
              frame_limit(profile.capacity_pages / profile.shards, profile.overcommit) / kBlockPages + 1) {
  ShardConfig shard_config{config.settings, profile, config.directory_addresses(), id_};
  shard_config.boot = own_boot();
  shard_config.zone_is_default = zone_is_default;
  shard_config.budget->plan_trial();
  ShardProfile& own = shard_config.profile;
  own.capacity_pages /= profile.shards;
  for (own.shard_index = 0; own.shard_index < profile.shards; ++own.shard_index, ++own.address.port) {
    shards_.push_back(std::make_unique<ShardThread>(
        config, shard_config, Address{listen_hostname, own.address.port}, blocks_.source(own.shard_index),
        daemon_log(fmt::format("{}/{}", own.server, own.shard_index))));
  }
  for (size_t index = 0; index < shards_.size(); ++index) {
    ShardThread& shard = *shards_[index];
    shard.thread = std::thread([&shard, limit = config.settings.busy_poll] {
      shard.loop.run(limit, [&] { return is_in_a_move(shard.shard); });
    });
    pthread_setname_np(shard.thread.native_handle(), fmt::format("shard{}", index).c_str());
  }
}

void ServerProcess::set_credentials(const Credentials& credentials) const {
  for (const auto& each : shards_) each->loop.ask([&] { each->endpoint.set_credentials(credentials); }).get();
}

void ServerProcess::set_stopping(Stopping stopping) const {
  for (const auto& each : shards_) each->loop.ask([&] { each->shard.set_stopping(stopping); }).get();
}

void ServerProcess::check_accepted() const {
  for (const auto& each : shards_) {
    const Shard& shard = each->shard;
    const auto [reason, denied] =
        each->loop.ask([&] { return std::pair(shard.refusal(), shard.is_denied()); }).get();
    if (denied) throw Error(Status::denied, reason);
    if (!reason.empty()) throw std::runtime_error(reason);
  }
}

}  // namespace pagepool
