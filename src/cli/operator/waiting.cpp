#include "cli/operator/waiting.h"

#include <fmt/core.h>

#include <cmath>
#include <thread>

#include "cli/operator/text.h"
#include "cli/progress_line.h"

namespace pagepool {
namespace {

using nlohmann::json;

json poll_after(json reply, AdminClient& admin, const json& request,
                const std::function<bool(const json&)>& finished) {
  for (Duration pause = 2ms; !finished(reply); pause = std::min<Duration>(pause * 2, 20ms)) {
    std::this_thread::sleep_for(pause);
    reply = admin.call(request, kLongestOutage);
  }
  return reply;
}

void require_well_replacement(const json& status, const json& drain, const std::string& server) {
  const json* replacement = find_server(status, drain.at("replacement"));
  if (replacement == nullptr || replacement->value("sickness", json()).is_null()) return;
  throw std::runtime_error(fmt::format(
      "{} is sick, because {}. The drain waits for it: cure it, or run 'pagepool drain {} --cancel'",
      printable(replacement->at("name")), printable(replacement->at("sickness").at("explanation")), server));
}

/// Begins a roll call, and polls the status that rests on it. `patience` is for finding a leader.
json call_roll(AdminClient& admin, Duration patience, const std::function<bool(const json&)>& finished) {
  const json first = admin.call({{"command", "status"}, {"roll_call", true}}, patience);
  return poll_after(first, admin, {{"command", "status"}, {"roll_call", first.at("roll_call")}}, finished);
}

}  // namespace

const json* find_server(const json& status, const json& name) {
  const json& servers = status.at("servers");
  const auto found = std::find_if(servers.begin(), servers.end(),
                                  [&](const json& listed) { return listed.at("name") == name; });
  return found != servers.end() ? &*found : nullptr;
}

json poll_until(AdminClient& admin, const json& request, const std::function<bool(const json&)>& finished) {
  return poll_after(admin.call(request), admin, request, finished);
}

json confirmed_status(AdminClient& admin) {
  std::optional<Instant> deadline;
  return call_roll(admin, AdminClient::kPatience, [&](const json& status) {
    if (!deadline) deadline = clock_now() + 2ms * status.at("grace_ms").get<int64_t>();
    const bool has_all = status.at("unconfirmed_servers").empty() && status.at("missing_servers").empty();
    return has_all || clock_now() >= *deadline;
  });
}

std::string bar_of(const json& drain) {
  constexpr size_t kWidth = 16;
  const double done =
      1 - drain.at("copies_left").get<double>() / std::max(drain.at("copies_total").get<double>(), 1.0);
  return fmt::format("[{:.<{}}] {:3.0f}%", std::string(static_cast<size_t>(done * kWidth), '#'), kWidth,
                     std::floor(100 * done));
}

const json& drain_of(const json& status, const std::string& name) {
  const json* server = find_server(status, name);
  if (server == nullptr || server->at("drain").is_null()) throw DrainCancelled(name);
  // Otherwise repair finishes the drain of a server that went down.
  if (server->at("state") == "down" && (status.at("pages_unavailable") > 0 || status.at("pages_lost") > 0)) {
    throw std::runtime_error(
        fmt::format("{} went down, and some pages cannot be had: see 'pagepool status'", name));
  }
  return server->at("drain");
}

json await_drain(AdminClient& admin, const std::string& server, const std::function<void()>& on_alive) {
  ProgressLine line(1s);
  const auto show = [&](const json& drain) {
    if (on_alive) on_alive();
    const bool safe = drain.at("safe_to_switch_off");
    line.show(fmt::format("{} {}  {}", server, bar_of(drain), describe_drain(drain)), safe);
    return safe;
  };
  poll_until(admin, {{"command", "status"}}, [&](const json& status) {
    const json& drain = drain_of(status, server);
    require_well_replacement(status, drain, server);
    return drain.at("copies_left") == 0 || show(drain);
  });
  const json last =
      call_roll(admin, kLongestOutage, [&](const json& status) { return show(drain_of(status, server)); });
  return drain_of(last, server);
}

}  // namespace pagepool
