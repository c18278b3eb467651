#pragma once

#include <openssl/types.h>

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "protocol/ids.h"

namespace pagepool {

struct HttpReply {
  int status = 200;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
};

/// By path. They run on the server's threads and may block, and one that throws answers 503.
using HttpPages = std::map<std::string, std::function<HttpReply()>>;

/// Gives a server its certificate, and says which clients it accepts.
using TlsSetup = std::function<void(SSL_CTX&)>;

/// Serves GET from construction to destruction, on threads that sleep while nobody asks.
///
/// Anyone may connect, so a client holds no thread, and its bytes and time are limited. Each page is made for
/// one batch of waiting clients at a time, so a slow or popular page delays no other.
class HttpServer {
 public:
  static constexpr size_t kMostConnections = 128;
  /// For the request line and headers together, and again for a body.
  static constexpr size_t kMostRequestBytes = size_t{16} << 10U;

  /// Throws Error(invalid) if the address cannot be had. With no `tls` it speaks plain HTTP.
  HttpServer(const Address& address, HttpPages pages, const TlsSetup& tls = {});
  /// Drops every client, and waits only for pages that are being made.
  ~HttpServer();
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace pagepool
