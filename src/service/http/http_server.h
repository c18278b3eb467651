#pragma once

#include <openssl/types.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>

#include "protocol/ids.h"

namespace httplib {
class Server;
}

namespace pagepool {

struct HttpReply {
  int status = 200;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
};

/// By path. They run on the server's threads, and one that throws answers 503.
using HttpPages = std::map<std::string, std::function<HttpReply()>>;

/// Gives a server its certificate, and says which clients it accepts.
using TlsSetup = std::function<void(SSL_CTX&)>;

/// Serves GET from construction to destruction, on threads that sleep while nobody asks.
class HttpServer {
 public:
  /// Throws Error(invalid) if the address cannot be had. With no `tls` it speaks plain HTTP.
  HttpServer(const Address& address, HttpPages pages, const TlsSetup& tls = {});
  ~HttpServer();
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

 private:
  std::unique_ptr<httplib::Server> server_;
  std::thread listener_;
};

}  // namespace pagepool
