#include "pool/pool.h"

namespace pagepool::sim {
namespace {

constexpr int kDirectories = 3;
constexpr uint16_t kFirstShardPort = 7100;

}  // namespace

Pool::Pool(World& world, const PoolShape& shape)
    : shape_(shape), wire_(world, shape.wire), etcd_(world, shape.etcd_latency, shape.settings.takeover / 2) {
  shape_.settings.bare_metal = shape.virtual_percent < 100;
  for (int index = 0; index < kDirectories; ++index) {
    Computer& computer = add_computer(fmt::format("d{}", index));
    addresses_.push_back({computer.name, kDirectoryPort});
    directories_.push_back(&directory_starts_.emplace_back(wire_, computer, etcd_, settings(),
                                                           shape.first_levels, shape.tapes_directories));
  }
  admin_.emplace(wire_, add_computer("operator"), addresses_);
}

Computer& Pool::add_computer(const std::string& name) {
  Random& random = world().random();
  const uint32_t bound = settings().clock_drift_percent * 10;
  Computer& computer = wire_.add_computer(name, random.one_of({0U, bound, random.between(0, bound)}));
  // Where bare metal is not declared, half of the hypervisors hide, and so their clocks have even ids.
  if (shape_.virtual_percent > 0 && random.percent(shape_.virtual_percent))
    computer.clock_id = ClockId{random.next() | (settings().bare_metal ? 1U : 2U)};
  return computer;
}

Server& Pool::add_server(uint64_t shard_capacity_pages) {
  const uint32_t index = named_servers_++;
  const std::string name = fmt::format("s{}", index);
  return start({.server = name,
                .zone = shape_.zones == 0 ? name : fmt::format("z{}", index % shape_.zones),
                .shards = world().random().between(1, shape_.most_shards),
                .capacity_pages = shard_capacity_pages},
               add_computer(name));
}

Server& Pool::restart(const Server& dead) { return start(dead.profile, *dead.computer); }

Server& Pool::revive(Server& killed) {
  Server& server = start(killed.profile, *killed.computer, &killed);
  killed.later = &server;
  return server;
}

Server& Pool::start(const ShardProfile& profile, Computer& computer, const Server* earlier) {
  world().trace("== {} starts", profile.server);
  Server& server = servers_.emplace_back(Server{profile, &computer});
  server.earlier = earlier;
  ShardConfig config{settings(), profile, addresses_, world().random().next()};
  if (shape_.link_trials) config.budget->plan_trial();
  configure(server, config);
  for (uint32_t index = 0; index < profile.shards; ++index) {
    config.profile.shard_index = index;
    config.profile.address = {computer.name, static_cast<uint16_t>(kFirstShardPort + index)};
    server.shards.push_back(&shards_.emplace_back(wire_, computer, server, config));
    shards_.back().take_time(shape_.shard_work);
  }
  return server;
}

void Pool::stop(Server& server, Server::State state) {
  world().trace("== {} {}", server.name(),
                state == Server::State::kCrashed  ? "crashes"
                : state == Server::State::kKilled ? "is killed"
                                                  : "is switched off");
  server.state = state;
  server.stopped_at = world().now();
  for (ShardProcess* shard : server.shards) shard->kill();
}

std::vector<Server*> Pool::running_servers() {
  std::vector<Server*> running;
  for (Server& server : servers_) {
    if (server.running()) running.push_back(&server);
  }
  return running;
}

ShardProcess* Pool::shard(ShardId id) {
  const auto found =
      std::ranges::find_if(shards_, [&](const ShardProcess& shard) { return shard.has_been(id); });
  return found == shards_.end() ? nullptr : &*found;
}

Client& Pool::add_client(Computer& computer, const Client::Identity& identity) {
  return clients_.emplace_back(wire_, computer, settings(), addresses_, identity);
}

void Pool::restart_directories() {
  for (DirectoryProcess*& process : directories_) {
    if (process->alive() || world().now() < process->computer().off_until) continue;
    world().trace("== {} starts", process->name());
    process = &directory_starts_.emplace_back(wire_, process->computer(), etcd_, settings());
  }
}

DirectoryProcess* Pool::leader() const {
  const auto found = std::ranges::find_if(directories_, &DirectoryProcess::leads);
  return found == directories_.end() ? nullptr : *found;
}

}  // namespace pagepool::sim
