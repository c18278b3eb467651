#include "service/http/https_client.h"

#include <absl/strings/ascii.h>
#include <poll.h>

#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <mutex>
#include <optional>
#include <thread>

#include "runtime/links/resolver.h"

namespace pagepool {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

/// As much as etcd will send in one reply.
constexpr uint64_t kMostAnswerBytes = uint64_t{2} << 30U;
/// Beast reads no more at once than its buffer has room for.
constexpr size_t kReadBytes = size_t{64} << 10U;

/// One for the whole process, since many clients last for a single request.
Resolver::Answer ask_resolver(const Address& address) {
  static std::mutex mutex;
  static Resolver resolver;
  const std::scoped_lock lock(mutex);
  return resolver.resolve(address, clock_now());
}

tcp::endpoint endpoint_of(const Address& address) {
  Resolver::Answer answer = ask_resolver(address);
  for (; answer.pending && answer.why_not.empty(); answer = ask_resolver(address))
    std::this_thread::sleep_for(1ms);
  if (!answer.address) throw beast::system_error(asio::error::host_not_found);
  tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), &answer.address->storage,
              std::min<size_t>(answer.address->size, endpoint.capacity()));
  return endpoint;
}

}  // namespace

class HttpsClient::Connection {
 public:
  Connection(Address address, const TlsSetup& secure, Duration timeout)
      : address_(std::move(address)), timeout_(timeout) {
    secure(*tls_.native_handle());
    input_.reserve(kReadBytes);
    ask_resolver(address_);  // By the first request, the name server may be down.
  }

  Answer ask(http::verb method, const std::string& path, std::string json, const Headers& headers) {
    constexpr unsigned kHttpVersion = 11;
    http::request<http::string_body> request(method, path, kHttpVersion, std::move(json));
    request.set(http::field::host, format_address(address_));
    request.set(http::field::content_type, "application/json");
    for (const auto& [name, value] : headers) request.set(name, value);
    request.prepare_payload();
    try {
      if (!is_open()) open();
      http::request_serializer<http::string_body> sending(request);
      while (!sending.is_done()) await([&](auto done) { http::async_write_some(*stream_, sending, done); });
      http::response_parser<http::string_body> answer;
      answer.body_limit(kMostAnswerBytes);
      while (!answer.is_done())
        await([&](auto done) { http::async_read_some(*stream_, input_, answer, done); });
      if (!answer.keep_alive()) stream_.reset();
      Answer whole{static_cast<int>(answer.get().result_int()), std::move(answer.get().body())};
      for (const auto& field : answer.get())
        whole.headers[absl::AsciiStrToLower(std::string(field.name_string()))] = std::string(field.value());
      return whole;
    } catch (const beast::system_error& error) {
      stream_.reset();
      return {.body = error.code().message()};
    }
  }

 private:
  /// Between requests a server sends nothing but its close.
  bool is_open() {
    if (!stream_) return false;
    pollfd socket{.fd = stream_->next_layer().socket().native_handle(), .events = POLLIN};
    return poll(&socket, 1, 0) == 0;
  }

  void open() {
    input_.clear();
    beast::tcp_stream& plain = stream_.emplace(events_, tls_).next_layer();
    const tcp::endpoint place = endpoint_of(address_);
    await([&](auto done) { plain.async_connect(place, done); });
    plain.socket().set_option(tcp::no_delay(true));
    await([&](auto done) { stream_->async_handshake(asio::ssl::stream_base::client, done); });
  }

  /// Runs one operation to its end, and throws if it fails. Only Beast's asynchronous ones have a timeout.
  template <typename Start>
  void await(Start start) {
    beast::error_code result;
    stream_->next_layer().expires_after(timeout_);
    start([&result](beast::error_code error, const auto&... /*yield*/) { result = error; });
    events_.restart();
    events_.run();
    if (result) throw beast::system_error(result);
  }

  Address address_;
  Duration timeout_;
  asio::io_context events_{1};
  asio::ssl::context tls_{asio::ssl::context::tls_client};
  std::optional<asio::ssl::stream<beast::tcp_stream>> stream_;
  beast::flat_buffer input_;
};

HttpsClient::HttpsClient(const Address& address, const TlsSetup& secure, Duration timeout)
    : connection_(std::make_unique<Connection>(address, secure, timeout)) {}

HttpsClient::~HttpsClient() = default;

HttpsClient::Answer HttpsClient::get(const std::string& path, const Headers& headers) {
  return connection_->ask(http::verb::get, path, {}, headers);
}

HttpsClient::Answer HttpsClient::post(const std::string& path, std::string json) {
  return connection_->ask(http::verb::post, path, std::move(json), {});
}

}  // namespace pagepool
