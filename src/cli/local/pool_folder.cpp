#include "cli/local/pool_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "cli/local/process.h"
#include "cli/parking.h"
#include "pagepool/pagepool.hpp"
#include "runtime/config.h"
#include "runtime/units.h"

namespace pagepool {

// Whoever may read a file may lock it, so the lock is on one that is private, and not on the folder.
PoolFolder::PoolFolder(const std::filesystem::path& path) {
  std::ignore = open_file(path, O_RDONLY | O_DIRECTORY);  // For its error.
  path_ = canonical(path);
  // Each holder removes the file, so one that waited must begin again.
  for (struct stat locked{}; locked.st_nlink == 0;) {
    lock_ = open_file(lock_file(), O_RDWR | O_CREAT | O_NOFOLLOW);
    if (flock(lock_.get(), LOCK_EX) != 0 || fstat(lock_.get(), &locked) != 0)
      throw_errno("cannot lock " + path.string());
  }
}

PoolFolder::~PoolFolder() { ::unlink(lock_file().c_str()); }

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

std::vector<std::filesystem::path> PoolFolder::parked_files() const {
  std::vector<std::filesystem::path> files;
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(path_)) {
    if (file.filename().string().starts_with("pagepool-") && file.extension() == kParkedExtension)
      files.push_back(file);
  }
  return files;
}

void PoolFolder::save(const LocalPlan& plan) const {
  write_text(plan_file(), nlohmann::json(plan).dump(2) + "\n");
}

void PoolFolder::start(const LocalProcess& process) const {
  std::vector<std::string> arguments{process.command, "--config", config_file()};
  arguments.insert(arguments.end(), process.arguments.begin(), process.arguments.end());
  if (process.command == "server") arguments.insert(arguments.end(), {"--park-dir", path_});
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
  try {
    remove_memory_of(load_config(config_file()).credentials.pool);
  } catch (const Error& problem) {
    if (stopped > 0)
      fmt::print(stderr, "The pool's memory stays in {}: {}\n", kDefaultMemoryDir, problem.what());
  }
  for (const std::filesystem::path& file : parked_files()) remove(file);
  remove(config_file());
  remove(plan_file());
  return stopped;
}

}  // namespace pagepool
