#include "service/http/http_server.h"

#include <httplib.h>

#include "runtime/system.h"

namespace pagepool {
namespace {

std::unique_ptr<httplib::Server> make_server(const TlsSetup& tls) {
  if (!tls) return std::make_unique<httplib::Server>();
  return std::make_unique<httplib::SSLServer>([tls](SSL_CTX& context) {
    tls(context);
    return true;
  });
}

HttpReply answer(const HttpPages& pages, const httplib::Request& request) {
  if (request.method != "GET" && request.method != "HEAD") return {.status = 405, .body = "read only\n"};
  const auto page = pages.find(request.path);
  if (page == pages.end()) return {.status = 404, .body = "no such page\n"};
  try {
    return page->second();
  } catch (const std::exception& problem) {
    return {.status = 503, .body = std::string(problem.what()) + "\n"};
  }
}

}  // namespace

HttpServer::HttpServer(const Address& address, HttpPages pages, const TlsSetup& tls)
    : server_(make_server(tls)) {
  // The library's default is SO_REUSEPORT, under which a second process shares the port without an error.
  server_->set_socket_options([](int socket) {
    const int yes = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  });
  server_->set_tcp_nodelay(true);
  // An open connection holds one of the few threads.
  server_->new_task_queue = [] { return new httplib::ThreadPool(2); };
  server_->set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1s).set_write_timeout(1s);
  server_->set_pre_routing_handler(
      [pages = std::move(pages)](const auto& request, httplib::Response& response) {
        const HttpReply reply = answer(pages, request);
        response.status = reply.status;
        response.set_content(reply.body, reply.type);
        response.set_header("Cache-Control", "no-store");
        response.set_header("X-Content-Type-Options", "nosniff");
        return httplib::Server::HandlerResponse::Handled;
      });
  if (!server_->bind_to_port(address.host, address.port))
    throw_errno("cannot listen on " + format_address(address));
  listener_ = std::thread([this] { server_->listen_after_bind(); });
  // Until then, stop() would do nothing.
  while (!server_->is_running()) std::this_thread::yield();
}

HttpServer::~HttpServer() {
  server_->stop();
  listener_.join();
}

}  // namespace pagepool
