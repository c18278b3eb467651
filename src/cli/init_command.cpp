#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operator/text.h"
#include "cli/pool_files.h"
#include "pagepool/pagepool.hpp"
#include "runtime/system.h"

namespace pagepool {
namespace {

struct InitOptions {
  std::string dir;
  std::vector<Address> directories;
  std::string etcd_data = "/var/lib/pagepool";
  bool bare_metal = false;
};

Config new_config(const InitOptions& options) {
  Config config{generate_credentials()};
  config.settings.bare_metal = options.bare_metal;
  for (const Address& address : options.directories) add_directory(config, address, options.etcd_data);
  return config;
}

Exit init(const Invocation& call, const InitOptions& options) {
  const std::filesystem::path dir = options.dir;
  const Config config = new_config(options);
  const std::vector<std::pair<std::filesystem::path, Config>> files{
      {dir / "pool.toml", config},
      {dir / "operator.toml", config.limited_to(Role::kOperator)},
      {dir / "host.toml", config.limited_to(Role::kClient)}};
  for (const auto& [path, contents] : files) {
    if (exists(path))
      throw Error(Status::exists, path.string() + " exists, and new keys would lock out its pool");
  }
  create_directories(dir);
  for (const auto& [path, contents] : files) write_text(path, format_config(contents));
  call.report({{"pool", files[0].first}, {"operator", files[1].first}, {"host", files[2].first}},
              fmt::format("Wrote {} for servers and directories, {} for operators and {} for programs.\n{}",
                          files[0].first.string(), files[1].first.string(), files[2].first.string(),
                          describe_bare_metal(options.bare_metal)));
  return Exit::kOk;
}

}  // namespace

void declare_init(const Command& program) {
  auto options = std::make_shared<InitOptions>();
  program.subcommand("init", "Write a new pool's files, with new keys, for real machines")
      .required("--dir", options->dir, "Where to write pool.toml, operator.toml and host.toml")
      .required("--directory", options->directories,
                "A directory's address; give three. It also takes the next three ports, for HTTP and etcd")
      .option("--etcd-data", options->etcd_data, "The folder for etcd's data on the directories' machines")
      .flag("--bare-metal", options->bare_metal,
            "Declare that no hypervisor hides under the pool's machines. Reads then save a hop")
      .footer("Example:\n  pagepool init --dir keys --directory a:7100 --directory b:7100 --directory c:7100")
      .run([options](const Invocation& call) { return init(call, *options); });
}

}  // namespace pagepool
