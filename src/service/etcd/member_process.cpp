#include "service/etcd/member_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <grp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>

#include "pagepool/pagepool.hpp"
#include "protocol/levels.h"
#include "runtime/descriptors.h"
#include "runtime/system.h"
#include "runtime/units.h"
#include "service/disk_kind.h"
#include "service/etcd/damaged_leader.h"

namespace pagepool {
namespace {

using Arguments = std::vector<std::string>;

Arguments arguments_for(const EtcdCluster& cluster, const DirectoryEntry& own, const Arguments& more) {
  // An election should be over before the call that was lost with the old leader times out. Heartbeats are
  // much of what an idle member does, and five to an election timeout are the fewest that etcd allows.
  const auto heartbeat_ms = std::clamp<int64_t>(2 * cluster.patience / 15ms, 1, 10'000);
  Arguments all{"etcd", "--name=" + own.name, "--advertise-client-urls=" + url_of(own.etcd_client),
                "--initial-advertise-peer-urls=" + url_of(own.etcd_peer),
                fmt::format("--listen-client-urls=unix://{}", EtcdFront::kClientSocket),
                fmt::format("--listen-peer-urls=unix://{}", EtcdFront::kPeerSocket),
                "--initial-cluster-token=" + cluster.token,
                fmt::format("--heartbeat-interval={}", heartbeat_ms),
                fmt::format("--election-timeout={}", heartbeat_ms * 5), "--pre-vote=true",
                // The guard sees a quorum for itself, where this check would wait five seconds.
                "--strict-reconfig-check=false",
                // The directory never reads an old revision. Small batches keep commits from waiting.
                "--auto-compaction-mode=periodic", "--auto-compaction-retention=5s",
                "--experimental-compaction-batch-limit=250", "--snapshot-count=10000", "--max-wals=2",
                "--max-snapshots=2",
                // A commit is safe once it is in the log, so an idle member need seldom write its database.
                "--backend-batch-interval=5s", "--backend-batch-limit=200",
                // At "warn", etcd logs a line for each write that comes through the gateway.
                "--logger=zap", "--log-level=error"};
  // For the connections that it opens. Its front takes the others.
  const std::string tls = MemberFolders(own.etcd_data).tls;
  all.insert(all.end(), {"--peer-cert-file=" + tls + "/cert.pem", "--peer-key-file=" + tls + "/key.pem",
                         "--peer-trusted-ca-file=" + tls + "/ca.pem"});
  all.insert(all.end(), more.begin(), more.end());
  return all;
}

std::vector<char*> pointers_to(Arguments& arguments) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// etcd would reach its peers through https_proxy, refuse to start if ETCD_NAME is set, and drop every flag,
/// those for TLS too, in favour of ETCD_CONFIG_FILE.
Arguments clean_environment() {
  Arguments kept;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (text.starts_with("PATH=") || text.starts_with("PAGEPOOL_CONFIG=") ||
        text.starts_with("ETCD_UNSUPPORTED_ARCH="))
      kept.emplace_back(text);
  }
  return kept;
}

pid_t start_child(Arguments arguments, const std::filesystem::path& folder, Descriptor output = {},
                  const Descriptor& input = {}) {
  Arguments environment = clean_environment();
  const auto variables = pointers_to(environment);
  const auto pointers = pointers_to(arguments);
  const std::vector<int> inherited = extra_descriptors();
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw_errno("cannot start etcd");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (input) dup2(input.get(), STDIN_FILENO);
  if (output) dup2(output.get(), STDOUT_FILENO);
  for (const int number : inherited) close(number);
  if (getppid() == parent && chdir(folder.c_str()) == 0)
    execvpe(pointers[0], pointers.data(), variables.data());
  _exit(127);
}

/// It runs this command line again, since the front is a fork and cannot use the resolver's threads.
EtcdFront::Verdict begin_check_of_database(const Descriptor& request_body) try {
  Arguments command = absl::StrSplit(read_text("/proc/self/cmdline"), '\0');
  command.front() = "/proc/self/exe";
  command.back() = kCheckDatabaseFlag;
  return [child = start_child(std::move(command), ".", {}, request_body)]() -> std::optional<bool> {
    int status = -1;
    if (waitpid(child, &status, WNOHANG) == 0) return std::nullopt;
    return status == 0;
  };
} catch (const Error&) {
  // A lack of processes or descriptors must not end the front, and etcd with it. The leader sends again.
  return [] { return false; };
}

/// Runs `front` in a child process. This process is killed when the returned descriptor's pipe closes.
Descriptor fork_front(EtcdFront& front) {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) throw_errno("cannot start etcd");
  Descriptor lifeline(ends[0]);
  const Descriptor fronts_end(ends[1]);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw_errno("cannot start etcd");
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    // A signal for the whole group is meant for etcd, which needs its ports to hand over.
    for (const int number : {SIGTERM, SIGINT}) std::ignore = std::signal(number, SIG_IGN);
    if (getppid() == parent) front.run();
    _exit(1);
  }
  if (fcntl(lifeline.get(), F_SETOWN, parent) != 0 || fcntl(lifeline.get(), F_SETSIG, SIGKILL) != 0 ||
      fcntl(lifeline.get(), F_SETFL, O_ASYNC) != 0) {
    throw_errno("cannot start etcd");
  }
  return lifeline;
}

}  // namespace

EtcdCertificate certificate_of(const DirectoryEntry& own, const EtcdSecrets& secret) {
  return EtcdCertificate(secret, {own.etcd_client.hostname, own.etcd_peer.hostname});
}

std::string url_of(const Address& address) { return "https://" + format_address(address); }

Arguments voter_command(const EtcdCluster& cluster, const DirectoryEntry& own) {
  std::string everyone;
  for (const DirectoryEntry& member : cluster.members) {
    everyone += fmt::format("{}{}={}", everyone.empty() ? "" : ",", member.name, url_of(member.etcd_peer));
  }
  return arguments_for(
      cluster, own,
      {"--data-dir=" + MemberFolders(own.etcd_data).voter.string(), "--initial-cluster=" + everyone});
}

void become_owner_of_disk(const DirectoryEntry& own) {
  struct stat disk {};
  if (geteuid() != 0 || stat(MemberFolders(own.etcd_data).voter.c_str(), &disk) != 0 || disk.st_uid == 0)
    return;
  if (setgroups(0, nullptr) != 0 || setgid(disk.st_gid) != 0 || setuid(disk.st_uid) != 0)
    throw_errno("cannot become the user who owns " + own.etcd_data.string());
}

void become_voter(const EtcdCluster& cluster, const DirectoryEntry& own, const Arguments& more_flags) {
  Arguments arguments = voter_command(cluster, own);
  arguments.insert(arguments.end(), more_flags.begin(), more_flags.end());
  const std::filesystem::path data = MemberFolders(own.etcd_data).voter;
  if (create_directories(data)) permissions(data, std::filesystem::perms::owner_all);
  // By its name, etcd would write to and purge a disk that is mounted there later.
  const Descriptor disk = open_file(data, O_RDONLY | O_DIRECTORY);
  if (fcntl(disk.get(), F_SETFD, 0) != 0) throw_errno("cannot run etcd");
  arguments.push_back(fmt::format("--data-dir=/proc/self/fd/{}", disk.get()));
  arguments.push_back(
      fmt::format("--advertise-client-urls={},{}{}", url_of(own.etcd_client), kLevelUrl, kLevels.newest));
  if (may_lie_in_memory(data.parent_path())) arguments.back() += fmt::format(",{}", kInMemoryUrl);
  Arguments environment = clean_environment();
  const std::filesystem::path sockets = MemberFolders(own.etcd_data).sockets;
  EtcdFront front(certificate_of(own, cluster.secret), sockets, begin_check_of_database);
  front.listen(own.etcd_client, EtcdFront::kClientSocket);
  front.listen(own.etcd_peer, EtcdFront::kPeerSocket);
  const Descriptor lifeline = fork_front(front);
  if (chdir(sockets.c_str()) == 0)
    execvpe("etcd", pointers_to(arguments).data(), pointers_to(environment).data());
  throw_errno("cannot run etcd");
}

Arguments child_command(const EtcdCluster& cluster, const DirectoryEntry& own,
                        const std::filesystem::path& folder, const std::string& initial_cluster, bool joins) {
  return arguments_for(cluster, own,
                       {"--data-dir=" + folder.string(), "--initial-cluster=" + initial_cluster,
                        fmt::format("--initial-cluster-state={}", joins ? "existing" : "new")});
}

EtcdChild::EtcdChild(Arguments command, const DirectoryEntry& own, const EtcdCertificate& certificate,
                     const char* socket)
    : front_(certificate, MemberFolders(own.etcd_data).sockets, begin_check_of_database) {
  front_.listen(own.etcd_peer, socket);
  pid_ = start_child(std::move(command), MemberFolders(own.etcd_data).sockets);
  serving_ = std::thread([this] { front_.run(); });
}

EtcdChild::~EtcdChild() {
  front_.stop();
  serving_.join();
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool EtcdChild::alive() const {
  siginfo_t ended{};
  waitid(P_PID, pid_, &ended, WEXITED | WNOHANG | WNOWAIT);
  return ended.si_pid == 0;
}

std::string output_of(Arguments command) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot start etcd");
  const Descriptor reading(ends[0]);
  const pid_t child = start_child(std::move(command), "/", Descriptor(ends[1]));
  std::string text(4096, '\0');
  text.resize(read_fully(reading, std::as_writable_bytes(std::span(text)), "etcd's output"));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  return text;
}

}  // namespace pagepool
