// Short-lived clients that join after a takeover or a fence has ended: attempts of a task, and copies.
#include "base/check.h"
#include "load/program.h"

namespace pagepool::sim {

void Program::visit(const Client::Identity& identity, std::function<void(Client&, Status)> joined) {
  Client& visitor = pool_.add_client(computer_, identity);
  visitor.post([&visitor, joined = std::move(joined)] {
    visitor.renew([&visitor, joined](const CallResult& result) { joined(visitor, result.status); });
  });
}

void Program::run_attempts(uint32_t count) {
  if (count == 0 || !load_.running) return;
  const uint64_t attempt = random_.between(std::max<uint64_t>(latest_attempt_, 2) - 1, latest_attempt_ + 2);
  // Either covers the other.
  const std::string name = "*/" + computer_.name + (random_.percent(50) ? "/" : "/task");
  const bool is_late = attempt < latest_attempt_;
  const auto leave = [this, count](Client& visitor) {
    visitor.leave();
    pool_.world().after(random_.spread(1ms, 1s), [this, count] { run_attempts(count - 1); });
  };
  visit({.name = name, .job = "attempts", .attempt = attempt}, [=, this](Client& visitor, Status status) {
    if (status != Status::ok || visitor.client().format_level() < kLevel7) return leave(visitor);
    visitor.call({.verb = RegionVerb::kTakeOver}, [=, this, &visitor](const CallResult& result) {
      POOL_CHECK(!is_late || result.status != Status::ok, "attempt {} takes {} over from a later one",
                 attempt, name);
      if (is_late && result.status == Status::fenced) pool_.world().count("sim_late_attempt_fenced");
      if (result.status == Status::ok) latest_attempt_ = std::max(latest_attempt_, attempt);
      leave(visitor);
    });
  });
}

void Program::copy_handle_of(uint64_t fenced) {
  visit({.name = "copy", .origin = ClientId{fenced}}, [this, fenced](Client& visitor, Status status) {
    POOL_CHECK(status != Status::ok, "a copy of client {} joins after its fence", fenced);
    if (status == Status::fenced) pool_.world().count("sim_late_copy_fenced");
    visitor.leave();
  });
}

}  // namespace pagepool::sim
