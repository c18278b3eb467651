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

std::string last_words(const std::filesystem::path& log_file) {
  std::ifstream log(log_file);
  std::string last = "nothing";
  for (std::string line; std::getline(log, line);) {
    if (!line.empty()) last = line;
  }
  return fmt::format("{} ends with: {}", log_file.string(), last);
}

/// Empty while no directory leads.
nlohmann::json list_from(AdminClient& admin, const char* command, const char* field, Duration patience) {
  try {
    return admin.call({{"command", command}}, patience).at(field);
  } catch (const Error& error) {
    if (error.status() != Status::unavailable) throw;
    return nlohmann::json::array();
  }
}

/// Only the directory knows why it keeps a server out.
std::string why_unready(const PoolFolder& folder, const LocalProcess& process, AdminClient& admin) {
  std::string why = last_words(folder.log_file(process));
  if (process.command != "server") return why;
  const nlohmann::json events = list_from(admin, "events", "events", 2s);
  const auto latest = std::find_if(events.rbegin(), events.rend(), [&](const nlohmann::json& event) {
    return event.value("text", "").starts_with(process.name + ' ');
  });
  return latest != events.rend() && latest->at("kind") == "server_waits" ? latest->value("text", "") : why;
}

bool has_joined(const nlohmann::json& servers, const LocalProcess& process) {
  return std::ranges::any_of(servers, [&](const nlohmann::json& server) {
    return server.at("name") == process.name && server.at("in_touch") == true &&
           server.at("state") != "joining" && server.at("state") != "down";
  });
}

const LocalProcess* first_unready(std::span<const LocalProcess> processes, AdminClient& admin) {
  std::optional<nlohmann::json> servers;
  for (const LocalProcess& process : processes) {
    if (!is_listening(parse_address(process.address))) return &process;
    if (process.command != "server") continue;
    if (!servers) servers = list_from(admin, "status", "servers", 100ms);
    if (!has_joined(*servers, process)) return &process;
  }
  return nullptr;
}

}  // namespace

void start_and_wait(const PoolFolder& folder, std::span<const LocalProcess> processes, Duration timeout,
                    const StopSignals& signals) {
  AdminClient admin(load_config(folder.config_file()));
  for (const LocalProcess& process : processes) folder.start(process);
  if (timeout == Duration::zero()) return;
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
