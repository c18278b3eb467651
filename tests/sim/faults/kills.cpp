#include "faults/kills.h"

namespace pagepool::sim {

void Kills::strike() {
  std::vector<Server*> servers = pool_.running_servers();
  if (servers.empty()) return;
  Server& server = *random_.pick(servers);
  if (random_.percent(10) && !std::exchange(has_copied_, true))
    std::ranges::for_each(server.shards, &ShardProcess::copy_memory);
  aim_at(server, random_.percent(45));
}

void Kills::aim_at(Server& server, bool takes_all) {
  const Duration patience = random_.one_of({5ms, 50ms, 400ms});
  const Time deadline = faults_.until(patience);
  for (int access = 0; access < 6; ++access)
    world_.after(random_.up_to(patience), [this] { random_.pick(programs_).poke(kEverything); });
  if (takes_all) world_.count("sim_all_servers_killed");
  const std::vector<Server*> victims = takes_all ? pool_.running_servers() : std::vector{&server};
  // Otherwise each dies in a handler of its own.
  const bool die_with_first = random_.percent(50);
  for (Server* victim : victims) {
    const auto on_death = [=, this] {
      world_.count("sim_killed_inside_handler");
      for (Server* other : die_with_first ? victims : std::vector{victim}) kill(*other);
    };
    for (ShardProcess* shard : victim->shards)
      shard->die_after_stores(random_.between(1, random_.one_of({8U, 40U, 300U})), on_death);
    world_.at(deadline, [this, victim] { kill(*victim); });
  }
}

void Kills::kill_on(const Computer& computer) {
  for (Server* server : pool_.running_servers()) {
    if (server->computer == &computer) kill(*server);
  }
}

void Kills::kill(Server& server) {
  if (!server.running()) return;
  Computer& computer = *server.computer;
  computer.paused_until =
      std::min(computer.paused_until, std::max(world_.now(), computer.clock.stopped_until()));
  const Duration absence = random_.up_to(random_.percent(50) ? 2ms : 2 * pool_.settings().grace());
  if (std::ranges::all_of(server.shards, &ShardProcess::has_old_copy)) {
    world_.count("sim_old_memory_put_back");
    std::ranges::for_each(server.shards, &ShardProcess::put_copy_back);
    pool_.stop(server, Server::State::kCrashed);
    return world_.at(faults_.until(absence),
                     [this, &server] { pool_.start(server.profile, *server.computer, &server); });
  }
  pool_.stop(server, Server::State::kKilled);
  world_.at(faults_.until(absence), [this, &server] {
    Server& next = pool_.revive(server);
    if (relapses_left_ == 0 || !random_.percent(30)) return;
    --relapses_left_;
    aim_at(next, random_.percent(30));
  });
}

}  // namespace pagepool::sim
