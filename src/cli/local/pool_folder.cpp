#include "cli/local/pool_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include "cli/local/process.h"
#include "pagepool/pagepool.hpp"
#include "runtime/units.h"

namespace pagepool {

PoolFolder::PoolFolder(const std::filesystem::path& path) : lock_(open_file(path, O_RDONLY | O_DIRECTORY)) {
  if (flock(lock_.get(), LOCK_EX) != 0) throw_errno("cannot lock " + path.string());
  path_ = canonical(path);
}

LocalPlan PoolFolder::plan() const {
  if (!has_pool()) throw Error(Status::invalid, fmt::format("there is no pool in {}", path_.string()));
  try {
    auto plan = nlohmann::json::parse(read_text(plan_file())).get<LocalPlan>();
    // Names become paths that discard() removes.
    for (const LocalProcess& process : plan.processes) std::ignore = parse_name(process.name);
    return plan;
  } catch (const std::exception& error) {
    throw Error(Status::invalid,
                fmt::format("{} is not as `pagepool up` wrote it: {}", plan_file().string(), error.what()));
  }
}

void PoolFolder::save(const LocalPlan& plan) const {
  write_text(plan_file(), nlohmann::json(plan).dump(2) + "\n");
}

void PoolFolder::start(const LocalProcess& process) const {
  std::vector<std::string> arguments{process.command, "--config", config_file()};
  arguments.insert(arguments.end(), process.arguments.begin(), process.arguments.end());
  start_process(arguments, process.cores, pid_file(process), log_file(process));
}

size_t PoolFolder::stop(std::span<const LocalProcess> processes) const {
  std::vector<ProcessHandle> handles;
  for (const LocalProcess& process : processes) handles.emplace_back(pid_file(process)).kill();
  size_t stopped = 0;
  for (size_t i = 0; i < handles.size(); ++i) {
    if (!handles[i].ends_within(60s))
      throw std::runtime_error(processes[i].name + " did not end after SIGKILL");
    if (handles[i]) ++stopped;
    remove(pid_file(processes[i]));
  }
  return stopped;
}

size_t PoolFolder::discard() const {
  if (!has_pool()) return 0;
  const std::vector<LocalProcess> processes = plan().processes;
  const size_t stopped = stop(processes);
  for (const LocalProcess& process : processes) {
    if (process.command == "etcd") remove_all(data_folder(process));
  }
  remove(config_file());
  remove(plan_file());
  return stopped;
}

}  // namespace pagepool
