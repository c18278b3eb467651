#include "load/absences.h"

namespace pagepool::sim {

void Absences::order() {
  const uint64_t choice = random_.below(100);
  if (choice < 25) return pool_.admin().call({{"command", "stop"}});
  if (choice < 30) return pool_.admin().cancel_stop();
  if (choice < 35) return pool_.admin().call({{"command", "restart"}, {"cancel", true}});
  pool_.admin().call({{"command", "restart"}, {"all", true}, {"patience_ms", random_.one_of({300U, 5000U})}});
}

void Absences::tend() {
  pool_.admin().call({{"command", "status"}}, [this](const Json& status) { tend_stop(status); });
}

void Absences::tend_stop(const Json& status) {
  const Json& stop = status.at("stop");
  if (!stop.is_null() && random_.percent(10)) {
    pool_.admin().cancel_stop();
  } else if (Errands::are_parked(status) && stop.contains("parked")) {
    for (Server* server : pool_.running_servers())
      errands_.cycle_power(*server, random_.up_to(300ms), Errands::Disk::kSound);
  }
}

bool Absences::have_ended() {
  const Json status = pool_.admin().ask({{"command", "status"}});
  tend_stop(status);
  const Json& restart = status.at("restart");
  if (restart.contains("blocked")) pool_.admin().call({{"command", "restart"}, {"cancel", true}});
  return status.at("stop").is_null() &&
         restart.size() == restart.count("restarted") + restart.count("failed");
}

}  // namespace pagepool::sim
