#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/time.h"
#include "protocol/address.h"
#include "service/http/http_server.h"

namespace pagepool {

/// Requests over one kept-alive TLS connection, which is made again when it has closed. Calls block, but
/// wait for DNS only until this process has had its first answer about the name. One thread uses it.
class HttpsClient {
 public:
  using Headers = std::map<std::string, std::string>;  ///< Names are in lower case.

  struct Answer {
    int status = 0;  ///< 0 if none came. The body then says why.
    std::string body;
    Headers headers;
  };

  /// `secure` says whom to accept and what to present. `timeout` bounds each wait on the socket.
  HttpsClient(const Address& address, const TlsSetup& secure, Duration timeout);
  ~HttpsClient();

  // A request is sent at most once.
  [[nodiscard]] Answer get(const std::string& path, const Headers& headers = {});
  [[nodiscard]] Answer post(const std::string& path, std::string json);

 private:
  class Connection;
  std::unique_ptr<Connection> connection_;
};

}  // namespace pagepool
