#include "service/etcd/disk_check.h"

#include <fmt/core.h>

#include <thread>

#include "runtime/system.h"
#include "service/etcd/gateway.h"
#include "service/etcd/member_process.h"

namespace pagepool {
namespace {

namespace fs = std::filesystem;
using Fate = EtcdChild::Fate;

constexpr Duration kLongestStart = 1min;

/// Runs the member in a scratch folder. Its certificate comes from a random secret, so it and the real
/// members refuse each other.
class Trial {
 public:
  Trial(const EtcdCluster& cluster, const DirectoryEntry& own)
      : cluster_(cluster),
        stand_in_(own),
        certificate_(fmt::format("{} {}", cluster.secret, random_value<uint64_t>()),
                     {own.etcd_client.host, own.etcd_peer.host}) {
    stand_in_.etcd_data = MemberFolders(own.etcd_data).trial;
  }

  ~Trial() {
    std::error_code ignored;
    remove_all(stand_in_.etcd_data, ignored);
  }

  /// With no `disk`, on an empty folder.
  Fate run(const std::optional<fs::path>& disk) {
    const MemberFolders folders(stand_in_.etcd_data);
    remove_all(stand_in_.etcd_data);
    certificate_.write_to(folders.tls);
    if (disk) copy(*disk, folders.voter, fs::copy_options::recursive);
    const EtcdChild etcd(hidden_command(cluster_, stand_in_, folders.voter,
                                        stand_in_.name + "=" + url_of(stand_in_.etcd_peer), false));
    // etcd answers its peers only once it has read its log and snapshot, and every key in its database.
    EtcdGateway peer_port(stand_in_.etcd_peer, certificate_, cluster_.patience);
    for (const Instant deadline = clock_now() + kLongestStart; !peer_port.get("/version");) {
      if (etcd.fate() != Fate::kAlive) return etcd.fate();
      if (clock_now() > deadline) return Fate::kKilled;
      std::this_thread::sleep_for(10ms);
    }
    return Fate::kAlive;
  }

 private:
  const EtcdCluster& cluster_;
  DirectoryEntry stand_in_;
  EtcdCertificate certificate_;
};

}  // namespace

bool is_disk_damaged(const EtcdCluster& cluster, const DirectoryEntry& own) {
  const fs::path disk = MemberFolders(own.etcd_data).voter;
  Trial trial(cluster, own);
  try {
    // The later runs rule out a cause that is not the disk's, whether it lasts or passes.
    return trial.run(disk) == Fate::kExited && trial.run({}) == Fate::kAlive &&
           trial.run(disk) == Fate::kExited;
  } catch (const std::system_error& problem) {
    cluster.log(fmt::format("cannot check the disk: {}", problem.what()));
    return problem.code() == std::errc::io_error;
  }
}

}  // namespace pagepool
