#include <fmt/core.h>

#include <thread>

#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/directory_survey.h"
#include "pagepool/pagepool.hpp"
#include "runtime/links/handshake.h"
#include "runtime/units.h"
#include "service/etcd/etcd_store.h"
#include "service/monitoring/directory_pages.h"

namespace pagepool {
namespace {

class Halted : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

/// With the directories that the member's guard would find in the file, if it were restarted now.
EtcdCluster with_present_members(EtcdCluster etcd, const Invocation& call, const DirectoryEntry& own) {
  try {
    const Config config = call.config();
    std::ignore = config.directory(own.name);
    etcd.members = config.directories;
  } catch (const Error& error) {
    etcd.log(error.what());
  }
  return etcd;
}

OwnKeys keys_in(const Credentials& credentials) {
  OwnKeys own;
  for (const Role role : kRoles) {
    std::vector<uint64_t> prints;
    std::ranges::transform(credentials.all_keys(role), std::back_inserter(prints), fingerprint);
    if (credentials.spares_are_previous) std::ranges::reverse(prints);
    if (prints.size() == 2) own.rotating.push_back({prints[0], prints[1]});
    own.accepted.insert(own.accepted.end(), prints.begin(), prints.end());
  }
  return own;
}

/// A Directory on a thread of its own, joined to the network and to etcd.
class DirectoryProcess {
 public:
  DirectoryProcess(const Invocation& call, const Config& config, const DirectoryEntry& own,
                   const EtcdCluster& etcd)
      : survey_(
            [call, config, own, etcd] {
              Config present = config;
              present.directories = with_present_members(etcd, call, own).members;
              return present;
            },
            own.name),
        endpoint_(loop_, config, Role::kServer, etcd.log),
        store_(etcd, [this](StoreAnswer answer) { deliver(std::move(answer)); }),
        directory_(endpoint_, store_, config.settings, own.name, random_value<uint64_t>(),
                   endpoint_.handshakes()) {
    directory_.set_keys(keys_in(config.credentials));
    directory_.set_survey([this] { return survey_.poll(); });
    endpoint_.listen(own.address);
    endpoint_.attach(directory_);
    if (own.http.port != 0) {
      const auto etcd_health = [call, own, etcd](KeyRange keys) {
        return health_of(with_present_members(etcd, call, own), own, std::move(keys));
      };
      HttpPages pages = directory_pages(loop_, endpoint_, directory_, config.credentials.pool, etcd_health);
      pages["/directories.json"] = [this] {
        return HttpReply{.type = "application/json", .body = survey_.await()};
      };
      http_.emplace(own.http, std::move(pages));
    }
    loop_.keep_turns_short();
    thread_ = std::thread([this] { loop_.run(); });
  }

  ~DirectoryProcess() {
    http_.reset();  // While the loop can still answer a page that is being made.
    loop_.stop();
    thread_.join();
  }

  DirectoryProcess(const DirectoryProcess&) = delete;
  DirectoryProcess& operator=(const DirectoryProcess&) = delete;

  void begin_stop() {
    loop_.post([this] {
      directory_.begin_stop();
      endpoint_.touch();
    });
  }

  /// Throws if the directory has halted.
  bool has_stopped() {
    const auto [halted, stopped] =
        loop_.ask([this] { return std::pair(directory_.halted(), directory_.stopped()); }).get();
    if (halted) throw Halted("the directory has halted: " + *halted);
    return stopped;
  }

 private:
  void deliver(StoreAnswer answer) {
    loop_.post([this, answer = std::move(answer)] {
      directory_.on_store(answer, clock_now());
      endpoint_.touch();
    });
  }

  DirectorySurvey survey_;
  Loop loop_;
  Endpoint endpoint_;
  EtcdStore store_;
  Directory directory_;
  std::optional<HttpServer> http_;
  std::thread thread_;
};

Exit run_directory(const Invocation& call, const std::string& name) try {
  ignore_stray_signals();
  const StopSignals signals;
  const Config config = call.config();
  const DirectoryEntry& own = config.directory(name);
  const Endpoint::Log log = daemon_log(name);
  DirectoryProcess process(call, config, own, EtcdCluster(config, log));
  log(fmt::format("listening on {}", format_address(own.address)));
  report_ready();
  while (!signals.wait(250ms)) process.has_stopped();

  log("stopping once the moves in flight are done or cancelled; a second signal stops at once");
  process.begin_stop();
  while (!process.has_stopped()) {
    if (signals.wait(5ms)) break;
  }
  log("stopped");
  return Exit::kOk;
} catch (const Halted&) {
  throw;
} catch (const Error&) {
  throw;
} catch (const std::exception& trouble) {
  // Its unit takes the exit code of a plain failure for a halt, and would not start it again.
  throw Error(Status::unavailable, trouble.what());
}

}  // namespace

void declare_directory(const Command& program) {
  auto name = std::make_shared<std::string>();
  program.subcommand("directory", "Run one directory process: the leader or a warm standby")
      .required("--name", *name, "The directory's name in the pool's file")
      .footer(
          "Run 'pagepool etcd' under the same name beside it. On SIGTERM it ends its moves in flight and "
          "hands over.")
      .run([name](const Invocation& call) { return run_directory(call, *name); });
}

}  // namespace pagepool
