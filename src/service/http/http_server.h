#pragma once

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

class EtcdCertificate;

struct HttpReply {
  int status = 200;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
};

/// By path. They run on the server's threads, and one that throws answers 503.
using HttpPages = std::map<std::string, std::function<HttpReply()>>;

/// Serves GET from construction to destruction, on threads that sleep while nobody asks.
class HttpServer {
 public:
  /// Throws Error(invalid) if the address cannot be had. With a `certificate`, clients need one too.
  HttpServer(const Address& address, HttpPages pages, const EtcdCertificate* certificate = nullptr);
  ~HttpServer();
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

 private:
  std::unique_ptr<httplib::Server> server_;
  std::thread listener_;
};

}  // namespace pagepool
