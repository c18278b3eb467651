#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace pagepool {

/// What etcd's members and clients prove to each other. Each process derives the same authority from a
/// secret and signs its own certificate, so there is nothing to hand out or renew.
class EtcdCertificate {
 public:
  /// `hosts` are the names or addresses at which the holder listens.
  explicit EtcdCertificate(std::string_view secret, const std::vector<std::string>& hosts = {"localhost"});

  /// Makes `context` present this certificate, and accept only peers whose own comes from the same secret.
  void require_on(SSL_CTX& context) const;
  /// Writes ca.pem, cert.pem and key.pem, for etcd and etcdctl. Only the owner may enter `folder`.
  void write_to(const std::filesystem::path& folder) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> authority_;
  std::shared_ptr<X509> own_;
};

}  // namespace pagepool
