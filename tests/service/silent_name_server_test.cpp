// Each test runs itself again in namespaces of its own, where a mock is the only name server.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>

#include "runtime/links/resolver.h"
#include "runtime/links/sockets.h"
#include "service/etcd/gateway.h"
#include "tests/runtime/loop_fixture.h"
#include "tests/support/program.h"

namespace pagepool {
namespace {

/// Says that every name is the loopback's, but only when it is told to answer.
class MockNameServer {
 public:
  MockNameServer() {
    constexpr uint16_t kPort = 53;
    const SocketAddress own = look_up({kLoopback, kPort}, Lookup::kNumeric).value();
    if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&own.storage), own.size) != 0)
      throw_errno("cannot serve names");
  }

  /// Answers until it has been asked about `label`, for both kinds of address, `times` in all. False if
  /// nobody asks.
  bool answer_until_asked(const std::string& label, int times = 1) {
    const auto is_about = [&](const std::string& question) {
      return question.find(label) != std::string::npos;
    };
    while (std::ranges::count_if(questions_, is_about) < 2L * times) {
      pollfd state{socket_.get(), POLLIN};
      if (poll(&state, 1, 20'000) != 1) return false;
      answer();
    }
    return true;
  }

 private:
  void answer() {
    using namespace std::string_view_literals;
    std::string packet(512, '\0');
    SocketAddress asker{.size = sizeof asker.storage};
    auto* from = reinterpret_cast<sockaddr*>(&asker.storage);
    packet.resize(recvfrom(socket_.get(), packet.data(), packet.size(), 0, from, &asker.size));
    questions_.push_back(packet);
    packet.replace(2, 2, "\x81\x80");
    if (packet.ends_with("\0\1\0\1"sv)) {
      packet[7] = 1;
      packet += "\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1"sv;
    }
    sendto(socket_.get(), packet.data(), packet.size(), 0, from, asker.size);
  }

  Descriptor socket_{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  std::vector<std::string> questions_;
};

/// True outside the namespaces, once the test has run in them.
bool has_run_in_namespaces() {
  if (std::getenv("PAGEPOOL_OWN_NAME_SERVER") != nullptr) return false;  // NOLINT(concurrency-mt-unsafe)
  const TemporaryFolder folder;
  write_text(folder / "resolv.conf", "nameserver 127.0.0.1\noptions timeout:30 attempts:1\n");
  write_text(folder / "nsswitch.conf", "hosts: dns\n");
  const Finished result = Child({"unshare", "--map-root-user", "--mount", "--net", "sh", "-ec", R"(
          ip link set lo up
          for file in resolv.conf nsswitch.conf; do mount --bind "$0/$file" "/etc/$file"; done
          exec env PAGEPOOL_OWN_NAME_SERVER=1 "$1" "--gtest_filter=SilentNameServer.$2")",
                                 folder.path(), std::filesystem::read_symlink("/proc/self/exe"),
                                 testing::UnitTest::GetInstance()->current_test_info()->name()})
                              .wait();
  EXPECT_EQ(result.code, 0) << result.out << result.err;
  EXPECT_THAT(result.out, testing::HasSubstr("[  PASSED  ] 1 test"));
  return true;
}

using SilentNameServer = LoopFixture;

TEST_F(SilentNameServer, DoesNotKeepADirectoryFromAMemberThatItHasNotUsedYet) {
  if (has_run_in_namespaces()) return;
  MockNameServer names;
  const EtcdCertificate certificate({"secret"});
  // It closes each connection after one answer.
  const HttpServer member({kLoopback, 7000}, {{"/", [] { return HttpReply{.body = "{}"}; }}},
                          [&](SSL_CTX& context) { certificate.require_on(context); });
  const Address named{"member.test", 7000};
  EtcdGateway gateway(named, certificate, 30s);
  ASSERT_TRUE(names.answer_until_asked("member"));
  EXPECT_TRUE(gateway.get("/")) << gateway.problem();
  EXPECT_TRUE(gateway.get("/")) << gateway.problem();
  EXPECT_TRUE(EtcdGateway(named, certificate, 30s).get("/"));
}

TEST_F(SilentNameServer, DoesNotKeepAServerFromAStandbyThatItHasNotDialledYet) {
  if (has_run_in_namespaces()) return;
  MockNameServer names;
  const Address named{"standby.test", address.port};
  config.directories = {{.address = {"leader.test", 7000}}, {.address = named}};
  Listener shard(loop, config, Role::kServer);
  ASSERT_TRUE(names.answer_until_asked("standby"));
  std::ignore = shard.endpoint.dial(named);
  ASSERT_TRUE(run_until([&] { return server.accepted.size() + shard.closed.size() > 0; }));
  EXPECT_EQ(server.accepted.size(), 1U);
}

TEST_F(SilentNameServer, AnAnswerThatWaitedLongToBeCollectedIsAskedForAgain) {
  if (has_run_in_namespaces()) return;
  MockNameServer names;
  const Address named{"standby.test", 7000};
  Resolver resolver;
  ASSERT_TRUE(resolver.resolve(named, clock_now()).pending);
  ASSERT_TRUE(names.answer_until_asked("standby"));
  const Instant failover = clock_now() + 1h;
  ASSERT_TRUE(eventually([&] { return resolver.resolve(named, failover).address.has_value(); }));
  EXPECT_TRUE(names.answer_until_asked("standby", 2));
}

}  // namespace
}  // namespace pagepool
