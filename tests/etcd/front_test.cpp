#include <fmt/core.h>
#include <poll.h>

#include "runtime/links/sockets.h"
#include "tests/etcd/etcd_trio.h"

namespace pagepool {
namespace {

class Front : public EtcdTrio {
 protected:
  static size_t still_open(const std::vector<Descriptor>& connections) {
    return std::ranges::count_if(connections, [](const Descriptor& connection) {
      pollfd state{connection.get(), POLLIN};
      return poll(&state, 1, 0) == 0;
    });
  }

  size_t descriptors_of_etcd() {
    return std::ranges::distance(
        std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process(0).pid())));
  }

  /// The first child relays the log.
  pid_t front() {
    const std::string children = file_contents(fmt::format("/proc/{0}/task/{0}/children", process(0).pid()));
    return std::stoi(children.substr(children.find(' ')));
  }
};

TEST_F(Front, ConnectionsWithNoKeyAreFewAndShortAndNeverReachEtcd) {
  const DirectoryEntry& member = cluster().members[0];
  for (const Address& port : {member.etcd_client, member.etcd_peer}) {
    EtcdGateway earlier(port, EtcdCertificate(cluster().secret), 30s);
    ASSERT_TRUE(earlier.get("/version"));
    const SocketAddress place = look_up(port, Lookup::kByName).value();
    std::vector<Descriptor> idle;
    while (idle.size() < 3 * EtcdFront::kMostStrangers) idle.push_back(connect_to(place));
    // A port accepts in order, so by this answer it has taken them all.
    EXPECT_TRUE(EtcdGateway(port, EtcdCertificate(cluster().secret), 30s).get("/version"));
    EXPECT_LE(still_open(idle), EtcdFront::kMostStrangers);
    EXPECT_LT(descriptors_of_etcd(), EtcdFront::kMostStrangers);
    EXPECT_TRUE(earlier.get("/version"));
    ASSERT_TRUE(eventually([&] { return still_open(idle) == 0; }, 6 * EtcdFront::kHandshakeTime));
  }
}

TEST_F(Front, EtcdEndsWithItsFront) {
  ::kill(front(), SIGKILL);
  EXPECT_EQ(process(0).wait().code, 128 + SIGKILL);
}

TEST_F(Front, ItLeavesASignalForTheWholeGroupToEtcdAndThenEndsWithIt) {
  ::kill(front(), SIGTERM);
  EXPECT_TRUE(eventually([&] { return gateway(0).has_quorum(); }));
  signal(0, SIGTERM);
  EXPECT_EQ(process(0).wait().code, 128 + SIGTERM);
  EXPECT_TRUE(eventually([&] { return !is_listening({kLoopback, cluster().members[0].etcd_peer.port}); }));
}

}  // namespace
}  // namespace pagepool
