#include "service/http/http_server.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <atomic>
#include <future>
#include <list>

#include "cli/local/ports.h"
#include "tests/support/plain_socket.h"
#include "tests/support/program.h"

namespace pagepool {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

std::string request_for(const std::string& path) { return "GET " + path + " HTTP/1.1\r\n\r\n"; }

struct Http : testing::Test {
  ~Http() override { gate.reset(); }

  [[nodiscard]] std::string answer_to(const std::string& request) const {
    const PlainSocket client(port);
    client.send(request);
    return client.read_to_end();
  }

  HttpReply slow_page() {
    const int number = ++slow_pages;
    opened.wait();
    return {.body = std::to_string(number)};
  }

  PortReservation ports{1};
  uint16_t port = ports.take(1);
  std::optional<std::promise<void>> gate{std::in_place};
  std::shared_future<void> opened = gate->get_future();
  std::atomic<int> slow_pages = 0;
  std::optional<HttpServer> server{
      std::in_place, Address{kLoopback, port},
      HttpPages{{"/health", [] { return HttpReply{.body = "fine"}; }},
                {"/broken", []() -> HttpReply { throw std::runtime_error("the cause"); }},
                {"/large", [] { return HttpReply{.body = std::string(size_t{16} << 20U, 'x')}; }},
                {"/slow", [this] { return slow_page(); }}}};
};

TEST_F(Http, LeavesNoConnectionToAProgramThatIsExecuted) {
  const auto count_inherited = [] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
      return fcntl(std::stoi(entry.path().filename()), F_GETFD) == 0;
    });
  };
  const auto before = count_inherited();
  const PlainSocket waiting(port);
  EXPECT_THAT(answer_to(request_for("/health")), EndsWith("fine"));  // So the first has been accepted too.
  EXPECT_EQ(count_inherited(), before);
}

TEST_F(Http, ServesPagesAndNamesWhatItRefuses) {
  EXPECT_THAT(answer_to(request_for("/health?probe=1")),
              AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\nfine")));
  EXPECT_THAT(answer_to("HEAD /health HTTP/1.0\r\n\r\n"),
              AllOf(HasSubstr("Length: 4"), EndsWith("\r\n\r\n")));
  EXPECT_THAT(answer_to(request_for("/broken")), AllOf(StartsWith("HTTP/1.1 503"), EndsWith("the cause\n")));
  EXPECT_THAT(answer_to(request_for("/other")), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(answer_to("POST /health HTTP/1.1\r\nContent-Length: 1\r\n\r\nx"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(answer_to("\x16\x03\x01 not HTTP\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(Http, RefusesALongRequestBeforeItEnds) {
  const std::string filler(2 * HttpServer::kMostRequestBytes, '1');
  EXPECT_THAT(answer_to("GET /" + filler), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(answer_to("GET /health HTTP/1.1\r\nCookie: " + filler), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(answer_to("GET /health HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n"),
              StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(answer_to("GET /health HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + filler + filler),
              StartsWith("HTTP/1.1 400"));
}

TEST_F(Http, IgnoresARangeOfAnyLength) {
  EXPECT_THAT(answer_to("GET /health HTTP/1.1\r\nRange: bytes=" + std::string(8000, '1') + "-\r\n\r\n"),
              EndsWith("\nfine"));
}

TEST_F(Http, AClientThatKeepsTricklingIsDropped) {
  const PlainSocket slow(port);
  slow.send("GET /");
  ASSERT_TRUE(eventually([&] { return !slow.send("a"); }));
  EXPECT_EQ(slow.read_to_end(), "");
}

TEST_F(Http, SlowClientsHoldUpNeitherOthersNorTheEnd) {
  std::list<PlainSocket> slow;
  for (int i = 0; i < 8; ++i) slow.emplace_back(port).send(i % 2 == 0 ? "GET /" : request_for("/large"));
  ASSERT_TRUE(eventually([&] { return slow.back().has_heard(); }));
  EXPECT_THAT(answer_to(request_for("/health")), EndsWith("\nfine"));
  EXPECT_FALSE(slow.front().has_heard());
  server.reset();
  EXPECT_EQ(slow.front().read_to_end(), "");
}

TEST_F(Http, AFloodDisplacesOnlyItsOwnConnections) {
  const PlainSocket patient(port, 2);
  std::list<PlainSocket> flood;
  for (size_t i = 0; i < 2 * HttpServer::kMostConnections; ++i) flood.emplace_back(port);
  EXPECT_THAT(answer_to(request_for("/health")), EndsWith("\nfine"));
  EXPECT_GE(std::ranges::count_if(flood, &PlainSocket::has_heard), HttpServer::kMostConnections);
  patient.send(request_for("/health"));
  EXPECT_THAT(patient.read_to_end(), EndsWith("\nfine"));
}

TEST_F(Http, ASlowPageIsMadeOnceForAllWhoWaitAndDelaysNoOther) {
  std::list<PlainSocket> waiting;
  waiting.emplace_back(port).send(request_for("/slow"));
  ASSERT_TRUE(eventually([&] { return slow_pages == 1; }));
  for (int i = 0; i < 20; ++i) waiting.emplace_back(port).send(request_for("/slow"));
  EXPECT_THAT(answer_to(request_for("/health")), EndsWith("\nfine"));
  gate->set_value();
  EXPECT_THAT(waiting.front().read_to_end(), EndsWith("\n1"));
  waiting.pop_front();
  for (const PlainSocket& later : waiting) EXPECT_THAT(later.read_to_end(), EndsWith("\n2"));
}

}  // namespace
}  // namespace pagepool
