// keys: the three steps that replace a running pool's keys. docs/reference/keys.md has the procedure.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/key_check.h"
#include "cli/pool_files.h"
#include "runtime/require.h"
#include "runtime/system.h"

namespace pagepool {
namespace {

struct KeyOptions {
  std::string dir;
  std::vector<std::string> roles;
  bool force = false;
};

constexpr const char* kHandOut =
    "Copy them out. Reload every server, and restart the agents and, in turn, the directory machines.";

void add(Credentials& credentials, const std::vector<std::string>& roles) {
  require(credentials.spare_keys == Keys{}, "a rotation is under way: finish it first");
  for (const std::string& name : roles) {
    require(std::ranges::any_of(kRoles, [&](Role role) { return name == name_of(role); }),
            fmt::format("--key: '{}' is not host, operator or server", name));
  }
  for (const Role role : kRoles) {
    if (roles.empty() || std::ranges::count(roles, name_of(role)) > 0)
      credentials.spare_keys.at(raw(role)) = random_value<Key>();
  }
  credentials.spares_are_previous = false;
}

void switch_over(Credentials& credentials) {
  require(credentials.spare_keys != Keys{}, "there are no next keys: run 'pagepool keys add' first");
  require(!credentials.spares_are_previous, "the keys are switched already: the next step is 'finish'");
  for (size_t role = 0; role < kRoles.size(); ++role) {
    if (credentials.spare_keys.at(role))
      std::swap(credentials.keys.at(role), credentials.spare_keys.at(role));
  }
  credentials.spares_are_previous = true;
}

void finish(Config& pool, bool force) {
  Credentials& credentials = pool.credentials;
  require(credentials.spare_keys != Keys{}, "no rotation is under way");
  require(credentials.spares_are_previous, "the keys are not switched yet: run 'pagepool keys switch' first");
  try {
    if (!force) require_keys_everywhere(pool);
  } catch (const std::runtime_error& problem) {
    throw std::runtime_error(
        fmt::format("the old keys are kept, because {}. Whatever has only those would be cut off. Hand out "
                    "the files of the last step, or give --force",
                    problem.what()));
  }
  credentials.spare_keys = {};
}

Exit rewrite(const Invocation& call, const std::filesystem::path& dir,
             const std::function<void(Config&)>& step, std::string_view next) {
  const std::vector<std::string> written = rewrite_pool_files(
      dir, step, [](Config& own, const Config& pool) { own.credentials = pool.credentials; });
  call.report({{"written", written}},
              fmt::format("Wrote {}.\n{}\n{}", fmt::join(written, ", "), kHandOut, next));
  return Exit::kOk;
}

}  // namespace

void declare_keys(const Command& program) {
  auto options = std::make_shared<KeyOptions>();
  const Command keys = program.subcommand("keys", "Replace a running pool's keys, in three steps");
  const auto step = [&](const char* name, const char* help) {
    return keys.subcommand(name, help)
        .required("--dir", options->dir, "The folder that 'pagepool init' wrote");
  };
  step("add", "First: make new keys, which are accepted beside the old")
      .option("--key", options->roles, "host, operator or server [all three]")
      .run([options](const Invocation& call) {
        return rewrite(
            call, options->dir, [&](Config& pool) { add(pool.credentials, options->roles); },
            "Then run 'pagepool keys switch'.");
      });
  step("switch", "Second: use the new keys, and still accept the old").run([options](const Invocation& call) {
    return rewrite(
        call, options->dir, [](Config& pool) { switch_over(pool.credentials); },
        "Once the programs that have only the old host key have ended, run 'pagepool keys finish'.");
  });
  step("finish", "Third: forget the old keys, once every daemon has the new")
      .flag("--force", options->force, "Do not ask the pool")
      .run([options](const Invocation& call) {
        return rewrite(
            call, options->dir, [&](Config& pool) { finish(pool, options->force); },
            "Once 'pagepool status --check' passes, the old keys open no link.");
      });
}

}  // namespace pagepool
