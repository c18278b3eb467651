#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "runtime/config.h"
#include "runtime/system.h"
#include "service/etcd/certificate.h"

namespace pagepool {

/// Holds a member's ports in etcd's place, because etcd keeps any number of connections that prove nothing.
/// It ends TLS, and joins each connection that has shown a certificate to one of etcd's Unix sockets.
class EtcdFront {
 public:
  /// On each port, and for the whole of a handshake.
  static constexpr size_t kMostStrangers = 128;
  static constexpr Duration kHandshakeTime = 5s;
  /// etcd takes a socket's name only in the form of a host and a port, and makes it in its working folder.
  static constexpr const char* kClientSocket = "client:0";
  static constexpr const char* kPeerSocket = "peer:0";

  /// Whether a check has passed, or nothing yet. It must not block.
  using Verdict = std::function<std::optional<bool>()>;
  /// Begins the check of a file with the body of the request in which a leader has sent its database.
  using BeginCheck = std::function<Verdict(const Descriptor&)>;

  /// Makes the folder `sockets` anew, for its owner alone. The member's etcd must not be running. A leader's
  /// database is kept there, and etcd hears of it only once it has passed.
  EtcdFront(const EtcdCertificate& certificate, const std::filesystem::path& sockets, BeginCheck begin_check);
  ~EtcdFront();
  EtcdFront(const EtcdFront&) = delete;
  EtcdFront& operator=(const EtcdFront&) = delete;

  /// Before run(). Throws Error(invalid) if the address cannot be had.
  void listen(const Address& address, const char* socket);
  /// Serves on the calling thread, until another calls stop().
  void run();
  void stop();

 private:
  class Port;
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace pagepool
