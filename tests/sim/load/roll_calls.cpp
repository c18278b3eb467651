#include "load/roll_calls.h"

#include "world/describe.h"

namespace pagepool::sim {

void RollCalls::ask() {
  if (std::exchange(under_way_, true)) return;
  pool_.admin().call({{"command", "status"}, {"roll_call", !only_watches_}},
                     [this, asked = pool_.world().now()](const Json& status) { on_status(status, asked); });
}

void RollCalls::on_status(const Json& status, Time asked) {
  if (ceased_) return;
  World& world = pool_.world();
  if (!only_watches_ && !status.at("unconfirmed_servers").empty() &&
      world.now() - asked < 2 * pool_.settings().grace()) {
    return world.after(40ms, [this, asked, roll_call = status.at("roll_call")] {
      pool_.admin().call({{"command", "status"}, {"roll_call", roll_call}},
                         [this, asked](const Json& next) { on_status(next, asked); });
    });
  }
  under_way_ = false;
  admin_.tend_drains(status);
  if (only_watches_) return;
  if (status.at("every_page_has_two_copies") == false) return world.count("sim_check_failed");
  world.trace("== the check that was asked at {:.6f} passes", seconds(asked));
  referee_.check_passed(asked);
  if (restarts_left_ > 0 && world.random().percent(30)) restart_some_server();
}

void RollCalls::restart_some_server() {
  std::vector<Server*> servers = pool_.running_servers();
  std::erase_if(servers, [&](const Server* server) { return admin_.is_draining(*server); });
  if (servers.empty()) return;
  --restarts_left_;
  pool_.world().count("sim_restarted_after_check");
  Server& server = *pool_.world().random().pick(servers);
  pool_.stop(server, Server::State::kCrashed);
  pool_.restart(server);
}

}  // namespace pagepool::sim
