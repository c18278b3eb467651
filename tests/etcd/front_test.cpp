#include <fmt/core.h>
#include <poll.h>
#include <sys/un.h>

#include <future>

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
  ::kill(front_of(0), SIGKILL);
  EXPECT_EQ(process(0).wait().code, 128 + SIGKILL);
}

TEST_F(Front, ItLeavesASignalForTheWholeGroupToEtcdAndThenEndsWithIt) {
  ::kill(front_of(0), SIGTERM);
  EXPECT_TRUE(eventually([&] { return gateway(0).has_quorum(); }));
  signal(0, SIGTERM);
  EXPECT_EQ(process(0).wait().code, 128 + SIGTERM);
  EXPECT_TRUE(eventually([&] { return !is_listening({kLoopback, cluster().members[0].etcd_peer.port}); }));
}

/// A front before a socket that stands for etcd's.
class HeldDatabases : public testing::TestWithParam<bool> {
 protected:
  HeldDatabases() {
    sockaddr_un name{.sun_family = AF_UNIX};
    (folder_ / "sockets/peer").copy(name.sun_path, sizeof name.sun_path - 1);
    EXPECT_EQ(bind(etcd.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), 0);
    EXPECT_EQ(listen(etcd.get(), 8), 0);
    front_.listen(address_, "peer");
    serving_ = std::thread([this] { front_.run(); });
  }

  ~HeldDatabases() override {
    front_.stop();
    serving_.join();
  }

  int send(const std::string& body) {
    HttpsClient leader(
        address_, [&](SSL_CTX& context) { certificate_.require_on(context); }, 60s);
    return leader.post("/raft/snapshot", body).status;
  }

  const Descriptor etcd{socket(AF_UNIX, SOCK_STREAM, 0)};
  std::promise<uint64_t> checked_bytes;
  std::future<uint64_t> check = checked_bytes.get_future();
  std::atomic<bool> has_verdict = false;

 private:
  TemporaryFolder folder_;
  PortReservation ports_{1};
  const Address address_{"localhost", ports_.take(1)};
  const EtcdCertificate certificate_{EtcdSecrets{"secret"}, {"localhost"}};
  EtcdFront front_{certificate_, folder_ / "sockets", [this](const Descriptor& body) -> EtcdFront::Verdict {
                     checked_bytes.set_value(size_of_file(body, "body"));
                     return [this] { return has_verdict ? std::optional(GetParam()) : std::nullopt; };
                   }};
  std::thread serving_;
};

INSTANTIATE_TEST_SUITE_P(PassedOrNot, HeldDatabases, testing::Bool());

// etcd would close a connection that stayed silent through a long check.
TEST_P(HeldDatabases, EtcdHasNoConnectionDuringTheCheckAndGetsOnlyWhatPasses) {
  const std::string body = std::string(3U << 20U, 'd') + "end";
  auto status = std::async(std::launch::async, [&] { return send(body); });
  const auto read_from = [](const Descriptor& connection) {
    std::string text;
    std::array<char, 65536> part{};
    for (ssize_t size = 1; size > 0 && !text.ends_with("dend");) {
      size = read(connection.get(), part.data(), part.size());
      text.append(part.data(), std::max<ssize_t>(size, 0));
    }
    return text;
  };
  EXPECT_EQ(read_from(Descriptor(accept(etcd.get(), nullptr, nullptr))), "");
  EXPECT_EQ(check.get(), body.size());
  has_verdict = true;
  if (GetParam()) {
    const Descriptor connection(accept(etcd.get(), nullptr, nullptr));
    const std::string request = read_from(connection);
    EXPECT_TRUE(request.starts_with("POST /raft/snapshot ") && request.ends_with("\r\n\r\n" + body));
    write_fully(connection, std::as_bytes(std::span(std::string_view("HTTP/1.1 204 No Content\r\n\r\n"))),
                "etcd");
  }
  EXPECT_EQ(status.get(), GetParam() ? 204 : 0);
  pollfd callers{etcd.get(), POLLIN};
  EXPECT_EQ(poll(&callers, 1, 0), 0);
}

}  // namespace
}  // namespace pagepool
