#include "tests/operations/busy_pool.h"

#include <random>

#include "pagepool/request.hpp"
#include "runtime/system.h"

namespace pagepool {
namespace {

Words with_servers(int servers, Words options) {
  options.insert(options.end(), {"--servers", std::to_string(servers), "--memory", "128MiB"});
  return options;
}

}  // namespace

BusyPool::BusyPool(int servers, Words options) : LocalPool(with_servers(servers, std::move(options))) {
  std::string bytes(kPages / 2 * kPageSize, '\0');
  std::ranges::generate(bytes, std::mt19937(random_value<uint32_t>()));
  write_text(dir() / "still", bytes);
  const std::string size = std::to_string(bytes.size());
  json({"region", "create", "still", "--size", size});
  json({"put", "still", dir() / "still"});
  json({"bench", "--region", "busy", "--size", size, "--fill-only"});
  start_load();
}

void BusyPool::restart_load() {
  check();
  json({"bench", "--region", "busy", "--fill-only"});
  start_load();
}

void BusyPool::start_load() {
  load_.emplace(command({"bench", "--region", "busy", "--filled", "--sole-writer", "--hosts", "8",
                         "--threads", "1", "--rate", "1000", "--duration", "0", "--name", "load", "--json"}));
  EXPECT_TRUE(eventually([this] { return load_->err().find("running on") != std::string::npos; }))
      << load_->err();
}

BusyPool::~BusyPool() { EXPECT_NO_THROW(check()); }

void BusyPool::check() {
  load_->signal(SIGINT);
  const Finished finished = load_->wait();
  const auto report = nlohmann::json::parse(finished.out);
  EXPECT_EQ(report.at("wrong"), 0) << finished.err;
  EXPECT_EQ(report.at("failed"), 0) << report.at("statuses");
  EXPECT_GT(report.at("completed"), 0);
  json({"get", "still", dir() / "fetched"});
  EXPECT_TRUE(file_contents(dir() / "fetched") == file_contents(dir() / "still"));
}

nlohmann::json server_in(const LocalPool& pool, const std::string& name) {
  const nlohmann::json status = pool.status();
  for (const auto& server : status.at("servers")) {
    if (server.at("name") == name) return server;
  }
  return nullptr;
}

uint64_t copies_on(const LocalPool& pool, const std::string& name) {
  return server_in(pool, name).at("copies");
}

bool is_mid_drain(const LocalPool& pool, const std::string& name) {
  return eventually([&] {
    const auto drain = server_in(pool, name).at("drain");
    return !drain.is_null() && drain.at("copies_left") > 0 &&
           drain.at("copies_left") < drain.at("copies_total");
  });
}

// A zombie has no command line.
bool exits(const LocalPool& pool, const std::string& process) {
  const std::string command_line = "/proc/" + std::to_string(pool.pid(process)) + "/cmdline";
  return eventually([&] { return file_contents(command_line).empty(); });
}

bool logs(const LocalPool& pool, const std::string& process, const std::string& words) {
  return eventually([&] { return pool.log(process).find(words) != std::string::npos; });
}

std::string url_of(const LocalPool& pool, const std::string& process, const std::string& path) {
  const auto plan = nlohmann::json::parse(file_contents(pool.dir() / "processes.json"));
  for (const auto& listed : plan.at("processes")) {
    if (listed.at("name") == process) return "http://" + listed.at("http").get<std::string>() + path;
  }
  throw std::runtime_error("no process " + process);
}

Finished fetch(const LocalPool& pool, const std::string& process, const std::string& path) {
  return Child({"curl", "-sS", "--noproxy", "*", "--fail-with-body", url_of(pool, process, path)}).wait();
}

}  // namespace pagepool
