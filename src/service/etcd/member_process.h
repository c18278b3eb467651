#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "service/etcd/cluster.h"
#include "service/etcd/front.h"

namespace pagepool {

// A member adds these to its client addresses, which etcd publishes to all members at each start.
/// Its data may not outlast a power cut.
inline constexpr const char* kInMemoryUrl = "unix://in-memory:0";
/// The newest format level of its front, which loads each table that it is sent, stands for the port.
inline constexpr std::string_view kLevelUrl = "unix://level:";

[[nodiscard]] std::string url_of(const Address& address);

/// The one that `own` presents on both of its ports.
[[nodiscard]] EtcdCertificate certificate_of(const DirectoryEntry& own, const EtcdSecrets& secret);

/// The folders under a member's etcd_data.
struct MemberFolders {
  explicit MemberFolders(const std::filesystem::path& root)
      : tls(root / "tls"),
        sockets(root / "sockets"),
        voter(root / "voter"),
        learner(root / "learner"),
        trial(root / "trial"),
        used(root / "used") {}

  std::filesystem::path tls;
  std::filesystem::path sockets;  ///< etcd's working folder. See front.h.
  std::filesystem::path voter;
  /// Renamed to `voter` on promotion, so a learner's log never counts as a voter's.
  std::filesystem::path learner;
  std::filesystem::path trial;  ///< For disk_check.h, while it runs.
  std::filesystem::path used;   ///< Empty. It tells a disk that was given up from a new one.
};

/// If root runs a member whose disk is another user's, this process becomes that user. So it leaves no file
/// that the member's unit cannot open.
void become_owner_of_disk(const DirectoryEntry& own);

[[nodiscard]] std::vector<std::string> voter_command(const EtcdCluster& cluster, const DirectoryEntry& own);
/// etcd in `folder`. With an empty folder, it joins `initial_cluster` if `joins`, and otherwise founds it.
[[nodiscard]] std::vector<std::string> child_command(const EtcdCluster& cluster, const DirectoryEntry& own,
                                                     const std::filesystem::path& folder,
                                                     const std::string& initial_cluster, bool joins);

/// Replaces this process with etcd as a voter, so that signals and exit codes are etcd's own.
/// Its front is a child process, and each of the two ends with the other.
[[noreturn]] void become_voter(const EtcdCluster& cluster, const DirectoryEntry& own,
                               const std::vector<std::string>& more_flags = {});

/// etcd beside the guard, leaving the member's client port free. It ends with this object, or with the thread
/// that made it.
class EtcdChild {
 public:
  /// The member's peer port leads to `socket`.
  EtcdChild(std::vector<std::string> command, const DirectoryEntry& own, const EtcdCertificate& certificate,
            const char* socket = EtcdFront::kPeerSocket);
  ~EtcdChild();
  EtcdChild(const EtcdChild&) = delete;
  EtcdChild& operator=(const EtcdChild&) = delete;

  [[nodiscard]] bool alive() const;

 private:
  EtcdFront front_;
  pid_t pid_ = 0;
  std::thread serving_;
};

/// The start of what a short command prints, in the environment that etcd gets. Empty if it cannot be run.
[[nodiscard]] std::string output_of(std::vector<std::string> command);

}  // namespace pagepool
