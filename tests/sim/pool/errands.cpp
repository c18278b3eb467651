#include "pool/errands.h"

#include "server/vintages.h"

namespace pagepool::sim {

Errands::Errands(Pool& pool) : pool_(pool) {
  pool.configure = [this](Server& server, ShardConfig& config) {
    config.keeping = {.outlives_process = true, .disk = 1};
    config.parked = std::exchange(parked_, {});
    config.on_errand = [this, &server] {
      pool_.world().after(pool_.world().random().spread(10us, 20ms), [this, &server] { run(server); });
    };
  };
}

bool Errands::are_parked(const Json& status) {
  return !status.at("stop").is_null() && !status.at("stop").contains("parking");
}

void Errands::run(Server& server) {
  for (const ShardProcess* shard : server.shards) {
    const Evicted told = shard->shard().errand();
    if (!server.running() || told.errand == Errand::kNone) continue;
    for (ShardProcess* any : server.shards) any->leave(told);
    pool_.stop(server, Server::State::kKilled);
    Server& ended = told.errand == Errand::kPark ? park(server) : server;
    start_after(pool_.world().random().spread(1ms, 800ms), ended, {.stop = told.stop});
  }
}

// Where neither prevails, an operator moves the file away.
Server& Errands::park(Server& ended) {
  std::vector<ShardStats> shards;
  for (const ShardProcess* shard : ended.shards) shards.push_back(shard->shard().stats());
  File& file = files_[ended.name()];
  if (which_prevails(shards, file.vintages) == Prevails::kFile) return on_disk(ended.name());
  file = {&ended, vintages_of(shards)};
  return ended;
}

Server& Errands::on_disk(const std::string& name) {
  const Server* latest = &files_.at(name).parker->latest();
  return *std::ranges::find_if(pool_.servers(), [&](const Server& server) { return &server == latest; });
}

void Errands::cycle_power(Server& server, Duration outage, Disk disk) {
  pool_.stop(server, disk == Disk::kSound ? Server::State::kKilled : Server::State::kCrashed);
  if (disk == Disk::kSound) return start_after(outage, server, {.is_unparked = true});
  pool_.world().after(outage, [this, &server] { pool_.restart(server); });
}

Server& Errands::unpark(Server& ended) {
  parked_ = {.is_unparked = true};
  return pool_.revive(ended);
}

void Errands::start_after(Duration delay, Server& ended, Parked parked) {
  pool_.world().after(delay, [this, &ended, parked] {
    parked_ = parked;
    pool_.revive(ended);
  });
}

}  // namespace pagepool::sim
