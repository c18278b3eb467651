#include "service/http/http_server.h"

#include <boost/asio/ssl.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <optional>
#include <thread>

#include "service/http/open_port.h"

namespace pagepool {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using beast::error_code;

/// For the whole of a request, TLS included, and again for the whole of its reply.
constexpr Duration kClientTime = 5s;

using SharedReply = std::shared_ptr<const HttpReply>;

SharedReply refusal(int status, std::string text) {
  return std::make_shared<HttpReply>(HttpReply{.status = status, .body = std::move(text) + "\n"});
}

/// One request and its reply. Each pending operation keeps it alive.
struct Connection {
  Connection(LinkId id, tcp::socket socket) : id(id), plain(std::move(socket)) {
    request.header_limit(HttpServer::kMostRequestBytes);
    request.body_limit(HttpServer::kMostRequestBytes);
  }

  template <typename Use>
  void with_stream(Use use) {
    secure ? use(*secure) : use(plain);
  }

  LinkId id;
  beast::tcp_stream plain;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> secure;
  beast::flat_buffer input{2 * HttpServer::kMostRequestBytes};
  http::request_parser<http::string_body> request;
  std::string awaited_page;  ///< Until the making of that page begins.
  http::response<http::span_body<const char>> response;
};

using SharedConnection = std::shared_ptr<Connection>;

}  // namespace

/// All but the pages' own functions run on `thread_`.
class HttpServer::Service {
 public:
  Service(const Address& address, HttpPages pages, const TlsSetup& tls)
      : pages_(std::move(pages)),
        port_(
            events_, address, kMostConnections,
            [this](LinkId id, tcp::socket socket) { admit(id, std::move(socket)); },
            [this](LinkId id) { close(*connections_.at(id)); }) {
    if (tls) tls(*tls_.emplace(asio::ssl::context::tls_server).native_handle());
    thread_ = std::thread([this] { events_.run(); });
  }

  ~Service() {
    events_.stop();
    thread_.join();
  }

 private:
  void admit(LinkId id, tcp::socket socket) {
    const auto client = std::make_shared<Connection>(id, std::move(socket));
    connections_[id] = client;
    client->plain.expires_after(kClientTime);
    if (!tls_) return read(client);
    client->secure.emplace(client->plain, *tls_)
        .async_handshake(asio::ssl::stream_base::server,
                         [this, client](error_code error) { error ? close(*client) : read(client); });
  }

  void close(Connection& client) {
    client.plain.close();
    port_.release(client.id);
    connections_.erase(LinkId{client.id});
  }

  void read(const SharedConnection& client) {
    client->with_stream([&](auto& stream) {
      http::async_read(stream, client->input, client->request,
                       [this, client](error_code error, size_t /*bytes*/) { route(client, error); });
    });
  }

  void route(const SharedConnection& client, error_code error) {
    const http::verb method = client->request.get().method();
    if (error == http::error::header_limit) return reply(client, refusal(431, "the request is too long"));
    if (method != http::verb::get && method != http::verb::head && client->request.is_header_done()) {
      return reply(client, refusal(405, "read only"));
    }
    // If the client has gone or is out of time, this fails and closes.
    if (error) return reply(client, refusal(400, error.message()));
    const auto target = client->request.get().target();
    const std::string path(target.substr(0, target.find('?')));
    if (!pages_.contains(path)) return reply(client, refusal(404, "no such page"));
    client->awaited_page = path;
    make_page(path);
  }

  /// Whoever asks while the page is being made waits for the next one, which is then no older than the
  /// request.
  void make_page(const std::string& path) {
    if (being_made_.contains(path)) return;
    std::vector<LinkId> batch;
    for (const auto& [id, client] : connections_) {
      if (client->awaited_page != path) continue;
      client->awaited_page.clear();
      batch.push_back(id);
    }
    if (batch.empty()) return;
    being_made_.insert(path);
    asio::post(makers_, [this, path, batch] {
      asio::post(events_, [this, path, batch, page = run_page(path)] {
        for (const LinkId id : batch) {
          if (connections_.contains(id)) reply(connections_.at(id), page);
        }
        being_made_.erase(path);
        make_page(path);
      });
    });
  }

  [[nodiscard]] SharedReply run_page(const std::string& path) const {
    try {
      return std::make_shared<HttpReply>(pages_.at(path)());
    } catch (const std::exception& problem) {
      return refusal(503, problem.what());
    }
  }

  void reply(const SharedConnection& client, const SharedReply& page) {
    auto& response = client->response;
    response.result(page->status);
    response.keep_alive(false);
    response.set(http::field::content_type, page->type);
    response.set(http::field::cache_control, "no-store");
    response.set("X-Content-Type-Options", "nosniff");
    response.content_length(page->body.size());
    if (client->request.get().method() != http::verb::head) {
      response.body() = {page->body.data(), page->body.size()};
    }
    client->plain.expires_after(kClientTime);
    client->with_stream([&](auto& stream) {
      http::async_write(stream, response,
                        [this, client, page](error_code /*error*/, size_t /*bytes*/) { close(*client); });
    });
  }

  const HttpPages pages_;
  std::optional<asio::ssl::context> tls_;
  asio::io_context events_;
  OpenPort port_;
  std::map<LinkId, SharedConnection> connections_;
  std::set<std::string> being_made_;
  asio::thread_pool makers_{std::max<size_t>(pages_.size(), 1)};
  std::thread thread_;
};

HttpServer::HttpServer(const Address& address, HttpPages pages, const TlsSetup& tls)
    : service_(std::make_unique<Service>(address, std::move(pages), tls)) {}

HttpServer::~HttpServer() = default;

}  // namespace pagepool
