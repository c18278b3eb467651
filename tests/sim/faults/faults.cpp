#include "faults/faults.h"

#include "faults/damage.h"

namespace pagepool::sim {
namespace {

constexpr uint32_t kMostCrashes = 4;

}  // namespace

Faults::Faults(Pool& pool, Referee& referee, AdminWork& admin, std::deque<Program>& programs)
    : pool_(pool),
      referee_(referee),
      admin_(admin),
      programs_(programs),
      world_(pool.world()),
      random_(world_.random()) {}

void Faults::strike(Fault fault, Computer& victim) {
  const std::vector<Actor*> actors = actors_on(victim);
  if (ceased_ || actors.empty()) return;
  world_.trace("== fault #{} strikes {}", raw(fault), victim.name);
  world_.count("sim_fault");
  if (fault != Fault::kKill) has_done_more_than_kill_ = true;
  switch (fault) {
    case Fault::kKill:
    case Fault::kPowerLoss:
      return kill(victim, fault == Fault::kPowerLoss);
    case Fault::kPause:
    case Fault::kFreeze:
      return pause(victim, draw_length(), fault == Fault::kFreeze);
    case Fault::kStallThread:
      return random_.pick(actors)->stall(until(draw_length()));
    case Fault::kIsolate:
      return cut(victim, computers(), until(draw_length()), true);
    case Fault::kCutPair:
      return cut(victim, {random_.percent(50) ? &partner_of(victim) : &choose_victim()}, until(draw_length()),
                 true);
    case Fault::kSplit:
      return split(victim);
    case Fault::kCutDirectories:
      return cut_from_directories(victim, until(draw_length()));
    case Fault::kSlow:
      victim.slowness = random_.spread(1ms, 400ms);
      victim.slow_until = until(draw_length());
      ends_ = std::max(ends_, victim.slow_until + 2 * victim.slowness);
      return;
    case Fault::kReset:
    case Fault::kDeafLink:
    case Fault::kFlipOnWire:
      return harm_links(fault, victim);
    case Fault::kFlipInStore:
      return flip_in_store(victim);
    case Fault::kFullTarget:
      return fill_target();
    case Fault::kEtcdDown:
      return pool_.etcd().stop(until(draw_length()));
    case Fault::kEtcdFalters:
      return pool_.etcd().falter(until(draw_length()));
    case Fault::kDirectoriesDown:
      return stop_directories();
    case Fault::kHandOver:
      if (DirectoryProcess* leader = pool_.leader()) leader->begin_stop();
      return;
    case Fault::kPauseBehindSlowLink:
      return pause_behind_slow_link();
    case Fault::kDropOutOfReach:
      admin_.create_region();
      return world_.at(until(120ms), [this] { drop_out_of_reach(); });
    case Fault::kSealUnderWrites:
      admin_.create_region();
      return world_.at(until(120ms), [this] { seal_under_writes(); });
    case Fault::kSleepPastRetirement:
      return sleep_past_retirement();
    case Fault::kPauseThenCrash:
    case Fault::kTwoCrashes: {
      Computer& second = partner_of(victim);
      const Duration length = draw_length() + pool_.settings().grace();
      fault == Fault::kTwoCrashes ? kill(victim, false) : pause(victim, length, false);
      const Duration gap = random_.percent(50) ? random_.spread(100us, length) : random_.up_to(length);
      return world_.at(until(gap), [this, &second] { strike(Fault::kKill, second); });
    }
  }
}

// Half are long enough for an eviction, and some for a client's lease to lapse.
Duration Faults::draw_length() {
  const Settings& settings = pool_.settings();
  const uint64_t choice = random_.below(100);
  if (choice < 35) return random_.spread(500us, settings.grace());
  if (choice < 85) return settings.grace() + random_.up_to(2 * settings.grace());
  return settings.host_lease * 2 / 3 + random_.up_to(settings.host_lease);
}

Time Faults::until(Duration length) {
  const Time end = world_.now() + length;
  world_.trace("== until {:.6f}", seconds(end));
  ends_ = std::max(ends_, end);
  return end;
}

std::vector<Computer*> Faults::computers() const {
  std::vector<Computer*> all;
  for (const Server* server : pool_.running_servers()) all.push_back(server->computer);
  for (const Program& program : programs_) all.push_back(&program.client().computer());
  for (const DirectoryProcess* directory : pool_.directories()) all.push_back(&directory->computer());
  return all;
}

std::vector<Actor*> Faults::actors_on(const Computer& computer) const {
  std::vector<Actor*> actors(pool_.directories().begin(), pool_.directories().end());
  for (ShardProcess& shard : pool_.shards()) actors.push_back(&shard);
  for (const Program& program : programs_) actors.push_back(&program.client());
  std::erase_if(actors,
                [&](const Actor* actor) { return !actor->alive() || &actor->computer() != &computer; });
  return actors;
}

Server* Faults::server_on(const Computer& computer) const {
  const std::vector<Server*> servers = pool_.running_servers();
  const auto found = std::ranges::find(servers, &computer, &Server::computer);
  return found == servers.end() ? nullptr : *found;
}

Computer& Faults::choose_victim() {
  const uint64_t choice = random_.below(100);
  const std::vector<Server*> servers = pool_.running_servers();
  if (choice < 20 && !programs_.front().pages().empty()) {
    const Placement& hot = referee_.table().placement(programs_.front().pages().front());
    if (const ShardProcess* primary = pool_.shard(hot.primary)) return primary->computer();
  }
  if (choice < 60 && !servers.empty()) return *random_.pick(servers)->computer;
  if (choice < 80) return random_.pick(programs_).client().computer();
  if (choice < 95 && pool_.leader() != nullptr) return pool_.leader()->computer();
  return random_.pick(pool_.directories())->computer();
}

Computer& Faults::partner_of(const Computer& victim) {
  std::vector<Computer*> partners;
  referee_.table().runs().for_each(kEverything, [&](Range /*range*/, const Placement& placement) {
    const ShardProcess* primary = pool_.shard(placement.primary);
    const ShardProcess* second = pool_.shard(location_of(placement).backup);
    if (primary == nullptr || second == nullptr) return;
    if (&primary->computer() == &victim) partners.push_back(&second->computer());
    if (&second->computer() == &victim) partners.push_back(&primary->computer());
  });
  return partners.empty() ? choose_victim() : *random_.pick(partners);
}

void Faults::kill(Computer& victim, bool silently) {
  Server* server = server_on(victim);
  if (server != nullptr && ++crashes_ > kMostCrashes) return;
  const Duration absence = random_.percent(35) && !silently ? random_.up_to(2ms) : draw_length();
  const Time back = until(absence);
  const bool for_good = server != nullptr && random_.percent(25);
  if (silently) victim.off_until = for_good ? kEndOfTime : back;
  victim.paused_until = std::min(victim.paused_until, std::max(world_.now(), victim.clock.stopped_until()));
  for (Program& program : programs_) {
    if (&program.client().computer() == &victim) program.crash(absence);
  }
  for (DirectoryProcess* directory : pool_.directories()) {
    if (&directory->computer() == &victim) directory->kill();
  }
  if (server == nullptr) return world_.at(back, [this] { pool_.restart_directories(); });
  pool_.stop(*server, Server::State::kCrashed);
  if (for_good) return gone_.push_back(server->name());
  world_.at(back, [this, server] { pool_.restart(*server); });
}

void Faults::cease() {
  ceased_ = true;
  for (const std::string& server : std::exchange(gone_, {})) {
    ++unmourned_;
    declare_dead(server);
  }
}

void Faults::declare_dead(const std::string& server) {
  pool_.admin().call({{"command", "declare_dead"}, {"server", server}}, [this, server](const Json& reply) {
    if (reply.at("ok") == true || reply.at("code") == "not_found") {
      --unmourned_;
    } else {
      world_.after(200ms, [this, server] { declare_dead(server); });
    }
  });
}

void Faults::pause(Computer& victim, Duration length, bool clock_stops) {
  const Time end = until(length);
  const Job job = actors_on(victim).front()->job();
  victim.paused_until = std::max(victim.paused_until, end);
  if (clock_stops) freeze(victim, end);
  if (job != Job::kShard || random_.percent(40)) return;
  // A client that hears nothing of the failover is the one that a woken primary could mislead.
  Program& program = random_.pick(programs_);
  cut_from_directories(program.client().computer(), end + 100ms);
  cut(program.client().computer(), {&partner_of(victim)}, until(length + 100ms), false);
  if (clock_stops && random_.percent(50)) freeze(program.client().computer(), end);
  if (random_.percent(50)) cut_from_directories(victim, end + 100ms);
  for (int access = 0; access < 4; ++access) {
    world_.at(end - 20ms + random_.up_to(40ms), [&program] { program.poke(kEverything); });
  }
}

void Faults::freeze(Computer& victim, Time end) {
  if (victim.clock_id == kSteadyClock) return;
  world_.trace("== the clock of {} stops", victim.name);
  victim.paused_until = std::max(victim.paused_until, end);
  victim.clock.stop(world_.now(), end);
}

void Faults::cut(Computer& one, const std::vector<Computer*>& others, Time end, bool may_be_one_way) {
  const uint64_t directions = may_be_one_way ? random_.below(4) : 2;
  for (const Computer* other : others) {
    if (other == &one) continue;
    world_.trace("== cut {} {} {}", one.name,
                 directions == 0   ? "->"
                 : directions == 1 ? "<-"
                                   : "<->",
                 other->name);
    if (directions != 1) pool_.wire().cut(one, *other, end);
    if (directions != 0) pool_.wire().cut(*other, one, end);
  }
}

void Faults::split(Computer& victim) {
  std::vector<Computer*> inside{&victim, &random_.pick(programs_).client().computer()};
  if (random_.percent(40)) inside.push_back(&choose_victim());
  partition(inside, until(draw_length()));
}

void Faults::partition(const std::vector<Computer*>& inside, Time end) {
  std::vector<Computer*> outside = computers();
  std::erase_if(outside, [&](Computer* computer) { return std::ranges::count(inside, computer) > 0; });
  for (Computer* computer : inside) cut(*computer, outside, end, false);
  for (DirectoryProcess* directory : pool_.directories()) {
    if (std::ranges::count(inside, &directory->computer()) > 0 && random_.percent(70))
      directory->cut_from_etcd(end);
  }
}

void Faults::cut_from_directories(Computer& victim, Time end) {
  std::vector<Computer*> directories;
  for (DirectoryProcess* directory : pool_.directories()) {
    if (&directory->computer() == &victim) return directory->cut_from_etcd(end);
    directories.push_back(&directory->computer());
  }
  cut(victim, directories, end, true);
}

void Faults::harm_links(Fault fault, const Computer& victim) {
  const uint32_t percent = random_.one_of({15U, 50U, 100U});
  const Time end = fault == Fault::kDeafLink ? until(draw_length()) : Time{};
  for (const Actor* actor : actors_on(victim)) {
    for (const auto& [link, socket] : actor->sockets()) {
      if (!random_.percent(fault == Fault::kDeafLink ? percent / 3 : percent)) continue;
      world_.trace("== on link {}", raw(link));
      if (fault == Fault::kReset) pool_.wire().reset(*socket);
      if (fault == Fault::kDeafLink) socket->deaf_until = end;
      if (fault == Fault::kFlipOnWire) socket->garbles_until = until(random_.spread(1ms, 200ms));
    }
  }
}

void Faults::flip_in_store(const Computer& victim) {
  const Server* server = server_on(victim);
  if (server == nullptr) return;
  const ShardProcess& shard = *random_.pick(server->shards);
  referee_.table().for_each_followed(kEverything, [&](PageKey key) {
    if (shard.stored(key) != nullptr && random_.percent(30)) flip_stored_bit(world_, referee_, shard, key);
  });
}

void Faults::fill_target() {
  if (pool_.running_servers().size() > kMostServers) return;
  Server& server = pool_.add_server();
  const Time end = until(draw_length());
  for (ShardProcess* shard : server.shards) {
    shard->blocks().set_exhausted(true);
    world_.at(end, [shard] { shard->blocks().set_exhausted(false); });
  }
  world_.after(20ms, [this, &server] { admin_.drain(server.name()); });
}

void Faults::stop_directories() {
  const Time end = until(draw_length());
  pool_.etcd().stop(end);
  for (DirectoryProcess* directory : pool_.directories()) directory->kill();
  world_.at(end, [this] { pool_.restart_directories(); });
}

}  // namespace pagepool::sim
