#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "service/etcd/cluster.h"

namespace pagepool {

[[nodiscard]] std::string url_of(const Address& address);

/// The folders under a member's etcd_data.
struct MemberFolders {
  explicit MemberFolders(const std::filesystem::path& root)
      : tls(root / "tls"), voter(root / "voter"), learner(root / "learner") {}

  std::filesystem::path tls;
  std::filesystem::path voter;
  /// Renamed to `voter` on promotion, so a learner's log never counts as a voter's.
  std::filesystem::path learner;
};

[[nodiscard]] std::vector<std::string> voter_command(const EtcdCluster& cluster, const DirectoryEntry& own);

/// Replaces this process with etcd as a voter, so that signals and exit codes are etcd's own.
[[noreturn]] void become_voter(const EtcdCluster& cluster, const DirectoryEntry& own,
                               const std::vector<std::string>& more_flags = {});

/// etcd as a learner with an empty disk, which leaves the member's client port free.
/// It ends with this object, or with the thread that made it.
class LearnerProcess {
 public:
  LearnerProcess(const EtcdCluster& cluster, const DirectoryEntry& own, const std::string& initial_cluster);
  ~LearnerProcess();
  LearnerProcess(const LearnerProcess&) = delete;
  LearnerProcess& operator=(const LearnerProcess&) = delete;

  [[nodiscard]] bool alive() const;

 private:
  pid_t pid_ = 0;
};

/// Throws Error(invalid) unless etcd can be run. Call it before giving anything up.
void check_etcd_runs();

}  // namespace pagepool
