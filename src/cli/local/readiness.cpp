#include "cli/local/readiness.h"

#include <fmt/core.h>

#include <fstream>

#include "cli/admin_client.h"
#include "cli/local/ports.h"
#include "cli/local/process.h"
#include "pagepool/pagepool.hpp"
#include "runtime/units.h"

namespace pagepool {
namespace {

using nlohmann::json;

std::string last_words(const std::filesystem::path& log_file) {
  std::ifstream log(log_file);
  std::string last = "nothing";
  for (std::string line; std::getline(log, line);) {
    if (!line.empty()) last = line;
  }
  return fmt::format("{} ends with: {}", log_file.string(), last);
}

/// Empty while no directory leads.
json reply_to(AdminClient& admin, const char* command, Duration patience) {
  try {
    return admin.call({{"command", command}}, patience);
  } catch (const Error& error) {
    if (error.status() != Status::unavailable) throw;
    return json::object();
  }
}

/// Only the directory knows why it keeps a server out.
std::string why_unready(const PoolFolder& folder, const LocalProcess& process, AdminClient& admin) {
  std::string why = last_words(folder.log_file(process));
  if (process.command != "server") return why;
  const json events = reply_to(admin, "events", 2s).value("events", json::array());
  const auto latest = std::find_if(events.rbegin(), events.rend(), [&](const json& event) {
    return event.value("text", "").starts_with(process.name + ' ');
  });
  return latest != events.rend() && latest->at("kind") == "server_waits" ? latest->value("text", "") : why;
}

bool has_joined(const json& servers, const LocalProcess& process) {
  return std::ranges::any_of(servers, [&](const json& server) {
    return server.at("name") == process.name && server.at("in_touch") == true &&
           server.at("state") != "joining" && server.at("state") != "down";
  });
}

const LocalProcess* first_unready(std::span<const LocalProcess> processes, AdminClient& admin) {
  std::optional<json> status;
  for (const LocalProcess& process : processes) {
    if (!is_listening(parse_address(process.address))) return &process;
    if (process.command != "server") continue;
    if (!status) status = reply_to(admin, "status", 100ms);
    const bool stays_stopped = !status->value("stop", json()).is_null() && !status->value("resuming", true);
    if (!stays_stopped && !has_joined(status->value("servers", json::array()), process)) return &process;
  }
  return nullptr;
}

}  // namespace

void start_and_wait(const PoolFolder& folder, std::span<const LocalProcess> processes, Duration timeout,
                    const StopSignals& signals) {
  for (const LocalProcess& process : processes) folder.start(process);
  await_ready(folder, processes, timeout, signals);
}

void await_ready(const PoolFolder& folder, std::span<const LocalProcess> processes, Duration timeout,
                 const StopSignals& signals) {
  if (timeout == Duration::zero()) return;
  AdminClient admin(load_config(folder.config_file()));
  const Instant deadline = clock_now() + timeout;
  do {
    const LocalProcess* unready = first_unready(processes, admin);
    for (const LocalProcess& process : processes) {
      if (running_process(folder.pid_file(process))) continue;
      throw std::runtime_error(
          fmt::format("{} exited. {}", process.name, last_words(folder.log_file(process))));
    }
    if (unready == nullptr) return;
    if (clock_now() >= deadline) {
      throw Error(Status::unavailable,
                  fmt::format("{} was not ready in {}. {}", unready->name, format_duration(timeout),
                              why_unready(folder, *unready, admin)));
    }
  } while (!signals.wait(20ms));
  throw std::runtime_error("interrupted");
}

}  // namespace pagepool
