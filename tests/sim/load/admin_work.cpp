#include "load/admin_work.h"

namespace pagepool::sim {
namespace {

/// The first region is never dropped, so that there is always data to lose.
std::string region_name(uint64_t index) { return fmt::format("r{}", index % 3); }

}  // namespace

AdminWork::AdminWork(Pool& pool, Referee& referee, std::deque<Program>& programs)
    : pool_(pool), referee_(referee), programs_(programs), random_(pool.world().random()) {}

void AdminWork::do_something() {
  const uint64_t choice = random_.below(100);
  if (choice < 50) return move_some_page();
  if (choice < 68) return drain("");
  if (choice < 74) return cancel_drain();
  if (choice < 80) return rebalance();
  if (choice < 86) return create_region();
  if (choice < 90) return drop_region();
  if (choice < 94) return fence(random_.pick(programs_));
  if (pool_.running_servers().size() < kMostServers) {
    const std::string joined = pool_.add_server().name();
    if (random_.percent(50))
      pool_.world().after(random_.spread(1ms, 200ms), [this, joined] { drain(joined); });
  }
}

size_t AdminWork::staying_servers() const {
  return std::ranges::count_if(pool_.running_servers(),
                               [&](const Server* server) { return !draining_.contains(server->name()); });
}

void AdminWork::drain(const std::string& replacement) {
  if (staying_servers() <= 2) return;
  const std::vector<Server*> servers = pool_.running_servers();
  const std::string& name = random_.pick(servers)->name();
  if (name == replacement || !draining_.insert(name).second) return;
  if (random_.percent(40)) leaving_.insert(name);
  Json command{{"command", "drain"}, {"server", name}};
  if (!replacement.empty()) command["replacement"] = replacement;
  if (random_.percent(25)) command["batch"] = 1;
  if (random_.percent(30)) command["rate"] = random_.one_of<uint64_t>({200, 2000}) * kPageSize;
  pool_.admin().call(command, [this, name](const Json& reply) {
    if (reply.at("ok") == false && !leaving_.contains(name)) draining_.erase(name);
  });
}

void AdminWork::cancel_drain() {
  if (draining_.empty()) return;
  const std::string name = random_.pick(draining_);
  if (leaving_.contains(name)) return;
  draining_.erase(name);
  pool_.admin().call({{"command", "cancel_drain"}, {"server", name}});
}

bool AdminWork::tend_drains(const Json& status) {
  bool finished = true;
  for (const Json& server : status.at("servers")) {
    const Json& drain = server.at("drain");
    if (drain.is_null()) continue;
    if (drain.at("safe_to_switch_off") == false) {
      finished = false;
      continue;
    }
    for (Server* running : pool_.running_servers()) {
      if (running->name() != server.at("name") || !leaving_.contains(running->name())) continue;
      pool_.world().count("sim_drained_server_switched_off");
      pool_.stop(*running, Server::State::kSwitchedOff);
    }
  }
  return finished;
}

void AdminWork::move_some_page() {
  const std::vector<PageKey>& pages = random_.pick(programs_).pages();
  if (!pages.empty()) move_page(random_.percent(50) ? pages.front() : random_.pick(pages));
}

void AdminWork::move_page(PageKey key) {
  const std::vector<Server*> servers = pool_.running_servers();
  if (servers.empty()) return;
  const auto& regions = referee_.table().table().regions();
  if (const auto region = regions.find(region_of(key)); region != regions.end()) {
    pool_.admin().call({{"command", "move"},
                        {"region", region->second.region.name},
                        {"page", page_of(key)},
                        {"to", random_.pick(servers)->name()}});
  }
}

void AdminWork::rebalance() {
  pool_.admin().call({{"command", "rebalance"}, {"enabled", random_.percent(80)}, {"now", true}});
}

void AdminWork::create_region() {
  const uint64_t pages = random_.one_of<uint64_t>({1, 7, 24, 24, 400, 400, 2000});
  random_.pick(programs_).create_region(region_name(regions_++), pages);
  for (Program& program : programs_) {
    pool_.world().after(random_.spread(10ms, 100ms), [&program] {
      if (program.ready()) program.refresh();
    });
  }
}

void AdminWork::drop_region() { random_.pick(programs_).drop_region(region_name(random_.between(1, 2))); }

void AdminWork::fence(const Program& program) {
  if (program.client().id() == 0) return;
  ++fences_;
  await_fence(program.client().id());
}

void AdminWork::await_fence(uint64_t host) {
  pool_.admin().call({{"command", "fence"}, {"host", host}}, [this, host](const Json& reply) {
    if (reply.at("ok") == true && reply.at("done") == false) {
      return pool_.world().after(random_.spread(1ms, 100ms), [this, host] { await_fence(host); });
    }
    --fences_;
    if (reply.at("ok") == false) return;
    pool_.world().count("sim_fence_done");
    referee_.fence(host);
  });
}

}  // namespace pagepool::sim
