#include "cli/commands.h"
#include "cli/daemon.h"
#include "service/etcd/damaged_leader.h"
#include "service/etcd/member_guard.h"
#include "service/etcd/member_process.h"
#include "service/log_queue.h"
#include "service/log_relay.h"

namespace pagepool {

void declare_etcd(const Command& program) {
  struct Options {
    std::string name;
    bool alone = false;
    bool checks_database = false;
  };
  auto options = std::make_shared<Options>();
  program.subcommand("etcd", "Run a directory's etcd member, once it is safe for it to vote")
      .required("--name", options->name, "The directory's name in the pool's file")
      .flag("--alone", options->alone,
            "After most members are lost for good: start a new cluster from this disk")
      .flag(kCheckDatabaseFlag, options->checks_database,
            "Only check a database that etcd's leader has sent. A member runs this itself")
      .footer(
          "Always start members with this command: one with an empty or old disk can vote commits away.\n"
          "While the others have a quorum and agree, the member discards its disk and rejoins as a learner.\n"
          "Otherwise it waits until every member has been started, and the newest logs go first.\n"
          "A member whose disk is damaged lets the others start, and then rejoins.\n"
          "Use --alone once, by hand. If that disk lacks a commit that a server knows, the directory halts.")
      .run([options](const Invocation& call) -> Exit {
        ignore_stray_signals();
        const Config config = call.config();
        if (options->checks_database) {
          const EtcdCluster cluster(config, daemon_log("etcd " + options->name));
          return may_take_database(cluster, config.directory(options->name), Descriptor(STDIN_FILENO))
                     ? Exit::kOk
                     : Exit::kFailed;
        }
        become_owner_of_disk(config.directory(options->name));
        try {
          const LogRelay relay;
          run_etcd_member(EtcdCluster(config, daemon_log("etcd " + options->name, relay)),
                          config.directory(options->name), options->alone);
        } catch (...) {
          std::ignore = process_log();  // So that saying why it failed cannot keep it from exiting.
          throw;
        }
      });
}

}  // namespace pagepool
