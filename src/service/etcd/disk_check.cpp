#include "service/etcd/disk_check.h"

#include <fmt/core.h>

#include <thread>

#include "runtime/system.h"
#include "service/etcd/gateway.h"
#include "service/etcd/log_end.h"
#include "service/etcd/member_process.h"

namespace pagepool {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSlowestReadPerSecond = uint64_t{10} << 20U;

/// Runs the member in a scratch folder. Its certificate comes from a random secret, so it and the real
/// members refuse each other.
class Trial {
 public:
  Trial(const EtcdCluster& cluster, const DirectoryEntry& own)
      : cluster_(cluster),
        stand_in_(own),
        certificate_(
            certificate_of(own, {fmt::format("{} {}", cluster.secret.own, random_value<uint64_t>())})) {
    stand_in_.etcd_data = MemberFolders(own.etcd_data).trial;
  }

  ~Trial() {
    std::error_code ignored;
    remove_all(stand_in_.etcd_data, ignored);
  }

  enum class Proof : uint8_t { kAnswersPeers, kServesARead };

  /// With no `disk`, on an empty folder.
  bool runs_on(const std::optional<fs::path>& disk, Duration patience, Proof proof = Proof::kAnswersPeers) {
    const MemberFolders folders(stand_in_.etcd_data);
    remove_all(stand_in_.etcd_data);
    certificate_.write_to(folders.tls);
    if (disk) copy(*disk, folders.voter, fs::copy_options::recursive);
    auto command = child_command(cluster_, stand_in_, folders.voter,
                                 stand_in_.name + "=" + url_of(stand_in_.etcd_peer), false);
    command.emplace_back("--backend-batch-interval=10ms");  // Some damage shows only when it is written over.
    const bool reads = proof == Proof::kServesARead;
    // It has to elect itself first.
    if (reads) command.insert(command.end(), {"--heartbeat-interval=10", "--election-timeout=50"});
    const EtcdChild etcd(command, stand_in_, certificate_,
                         reads ? EtcdFront::kClientSocket : EtcdFront::kPeerSocket);
    // etcd answers its peers only once it has read its log and snapshot, and every key in its database.
    EtcdGateway peer_port(stand_in_.etcd_peer, certificate_, cluster_.patience);
    const Instant start = clock_now();
    while (reads ? !peer_port.has_quorum() : !peer_port.get("/version")) {
      if (!etcd.alive() || clock_now() > start + patience) return false;
      std::this_thread::sleep_for(10ms);
    }
    if (!disk) return true;
    // It then applies the log, and without a quorum does not say when it is done. That too takes longer for a
    // larger store or on a busier machine.
    std::this_thread::sleep_for(cluster_.patience + (clock_now() - start));
    listed_ = peer_port.get("/members").value_or(nlohmann::json::array());
    return etcd.alive();
  }

  /// The other member that the disk of the last run knows by `id`, if any.
  [[nodiscard]] const DirectoryEntry* other_member_with(uint64_t id) const {
    for (const nlohmann::json& listed : listed_) {
      // By name too, since members may have changed addresses.
      if (listed.at("id") != id || listed.value("name", "") == stand_in_.name) continue;
      for (const DirectoryEntry& member : cluster_.members) {
        if (member.name != stand_in_.name && listed.at("peerURLs").at(0) == url_of(member.etcd_peer))
          return &member;
      }
    }
    return nullptr;
  }

 private:
  const EtcdCluster& cluster_;
  DirectoryEntry stand_in_;
  EtcdCertificate certificate_;
  nlohmann::json listed_;
};

}  // namespace

bool does_etcd_start(const EtcdCluster& cluster, const DirectoryEntry& own) {
  return Trial(cluster, own).runs_on({}, kLongestStart, Trial::Proof::kServesARead);
}

bool is_disk_damaged(const EtcdCluster& cluster, const DirectoryEntry& own, Duration patience) {
  const fs::path disk = MemberFolders(own.etcd_data).voter;
  const fs::path database = disk / "member/snap/db";
  Trial trial(cluster, own);
  try {
    if (exists(database)) patience += std::chrono::seconds(file_size(database) / kSlowestReadPerSecond);
    // The later runs rule out a cause that is not the disk's, whether it lasts or passes.
    if (!trial.runs_on(disk, patience) && trial.runs_on({}, patience) && !trial.runs_on(disk, patience))
      return true;
    const DirectoryEntry* owner = trial.other_member_with(read_stored_log(disk).member);
    if (owner != nullptr) cluster.log(fmt::format("this disk is a copy of {}'s", owner->name));
    return owner != nullptr;
  } catch (const std::system_error& problem) {
    cluster.log(fmt::format("cannot check the disk: {}", problem.what()));
    return problem.code() == std::errc::io_error;
  }
}

}  // namespace pagepool
