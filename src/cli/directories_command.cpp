// directories: adds and removes the directories of a running pool. See docs/reference/operations.md.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/pool_files.h"
#include "runtime/require.h"
#include "service/etcd/voters.h"

namespace pagepool {
namespace {

struct DirectoriesOptions {
  std::string dir;
  Address address;
  std::string etcd_data = "/var/lib/pagepool";
  std::vector<std::string> names;
};

EtcdCluster etcd_of(const Config& pool) {
  return {pool, [](std::string_view /*line*/) {}};
}

/// `step` returns what the operator is to do next.
Exit change_directories(const Invocation& call, const std::string& dir,
                        const std::function<std::string(Config&)>& step) {
  std::string next;
  const std::vector<std::string> written = rewrite_pool_files(
      dir, [&](Config& pool) { next = step(pool); },
      [](Config& own, const Config& pool) { own.directories = pool.directories; });
  call.report({{"written", written}}, fmt::format("Wrote {}.\n{}", fmt::join(written, ", "), next));
  return Exit::kOk;
}

std::string admit_directory(Config& pool, const DirectoriesOptions& options) {
  const std::vector<std::string> removed = removed_names(etcd_of(pool));
  const std::string name = add_directory(pool, options.address, options.etcd_data, removed).name;
  return fmt::format(
      "Start the etcd member of {0} with the new pool.toml. Once it logs 'starting etcd', copy the files "
      "out.\n"
      "Start the directory {0} when the servers, agents and programs have been restarted with them.",
      name);
}

std::string remove_directories(Config& pool, const std::vector<std::string>& names) {
  const std::vector<std::string> members = member_names(etcd_of(pool));
  for (const std::string& name : names) {
    const size_t listed =
        std::erase_if(pool.directories, [&](const DirectoryEntry& entry) { return entry.name == name; });
    require(listed > 0 || (!name.empty() && std::ranges::count(members, name) > 0),
            fmt::format("no directory is named '{}'", name));
  }
  require(!pool.directories.empty(), "a pool needs a directory");
  remove_voters(etcd_of(pool), names);
  return fmt::format("Copy them out, and stop the units of {}. Nothing else need restart.",
                     fmt::join(names, ", "));
}

}  // namespace

void declare_directories(const Command& program) {
  auto options = std::make_shared<DirectoriesOptions>();
  const Command directories = program.subcommand("directories", "Add or remove a running pool's directories");
  const auto step = [&](const char* name, const char* help) {
    return directories.subcommand(name, help)
        .required("--dir", options->dir, "The folder that 'pagepool init' wrote");
  };
  step("add", "Add one to the pool's files, if all the others are well")
      .required("--directory", options->address, "Its address. It also takes the next three ports")
      .option("--etcd-data", options->etcd_data, "The folder for etcd's data on its machine")
      .run([options](const Invocation& call) {
        return change_directories(call, options->dir,
                                  [&](Config& pool) { return admit_directory(pool, *options); });
      });
  step("remove", "Take some out of etcd and the pool's files, if all the others are well")
      .required("NAME", options->names, "Their names. They may be running or down")
      .run([options](const Invocation& call) {
        return change_directories(call, options->dir,
                                  [&](Config& pool) { return remove_directories(pool, options->names); });
      });
}

}  // namespace pagepool
