#include "service/etcd/front.h"

#include <fmt/core.h>

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <list>

#include "service/http/open_port.h"

namespace pagepool {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using UnixStream = asio::local::stream_protocol;

/// A caller's connection, and the one to etcd that continues it. Each pending operation keeps it alive.
struct Passage {
  /// The most that one record of TLS holds.
  static constexpr size_t kBufferBytes = size_t{16} << 10U;

  Passage(OpenPort::Socket socket, asio::ssl::context& tls) : outside(std::move(socket), tls) {}

  void close() {
    error_code ignored;
    std::ignore = outside.next_layer().close(ignored);
    std::ignore = inside.close(ignored);
  }

  asio::ssl::stream<OpenPort::Socket> outside;
  UnixStream::socket inside{outside.get_executor()};
  asio::steady_timer deadline{outside.get_executor(), EtcdFront::kHandshakeTime};
  std::vector<char> inward;
  std::vector<char> outward;
  std::function<EtcdFront::Verdict()> begin_check;
};

void await_verdict(const std::shared_ptr<Passage>& passage, const EtcdFront::Verdict& verdict,
                   const std::function<void()>& go_on) {
  if (const auto has_passed = verdict()) return *has_passed ? go_on() : passage->close();
  passage->deadline.expires_after(10ms);
  passage->deadline.async_wait([=](error_code /*cancelled*/) { await_verdict(passage, verdict, go_on); });
}

/// Copies one way until either end fails, and then closes both.
template <typename From, typename To>
void pump(const std::shared_ptr<Passage>& passage, From& from, To& to, std::vector<char>& buffer) {
  buffer.resize(Passage::kBufferBytes);
  const std::function<void(error_code, size_t)> on_written = [&, passage](error_code error, size_t /*size*/) {
    error ? passage->close() : pump(passage, from, to, buffer);
  };
  from.async_read_some(asio::buffer(buffer), [&, passage, on_written](error_code error, size_t size) {
    if (error) return passage->close();
    const auto go_on = [&, size, on_written] {
      asio::async_write(to, asio::buffer(buffer, size), on_written);
    };
    // etcd awaits each answer, so a request begins a record.
    const bool brings_database = std::string_view(buffer.data(), size).starts_with("POST /raft/snapshot ");
    brings_database && passage->begin_check ? await_verdict(passage, passage->begin_check(), go_on) : go_on();
  });
}

/// Without TLS, etcd takes HTTP/2 for gRPC. So that is only for a caller that offers nothing else: etcdctl.
int choose_protocol(SSL* /*link*/, const unsigned char** chosen, unsigned char* size,
                    const unsigned char* offered, unsigned offered_size, void* /*unused*/) {
  static constexpr std::string_view kSpoken = "\x08http/1.1\x02h2";
  unsigned char* match = nullptr;
  const int outcome =
      SSL_select_next_proto(&match, size, reinterpret_cast<const unsigned char*>(kSpoken.data()),
                            kSpoken.size(), offered, offered_size);
  *chosen = match;
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

}  // namespace

class EtcdFront::Port {
 public:
  Port(asio::io_context& events, asio::ssl::context& tls, const std::function<Verdict()>& begin_check,
       const Address& address, const std::string& socket)
      : tls_(tls),
        begin_check_(begin_check),
        etcd_(socket),
        port_(
            events, address, kMostStrangers,
            [this](LinkId id, OpenPort::Socket caller) { admit(id, std::move(caller)); },
            [this](LinkId id) { drop(id); }) {}

 private:
  void admit(LinkId id, OpenPort::Socket caller) {
    const auto passage = std::make_shared<Passage>(std::move(caller), tls_);
    passage->begin_check = begin_check_;
    unproved_[id] = passage;
    passage->deadline.async_wait([this, id](error_code /*cancelled*/) { drop(id); });
    passage->outside.async_handshake(asio::ssl::stream_base::server, [this, id, passage](error_code error) {
      if (error) return drop(id);
      if (release(id)) join(passage);
    });
  }

  /// Null if it has been released before.
  std::shared_ptr<Passage> release(LinkId id) {
    const auto found = unproved_.extract(id);
    if (found.empty()) return nullptr;
    port_.release(id);
    found.mapped()->deadline.cancel();
    return found.mapped();
  }

  void drop(LinkId id) {
    if (const auto passage = release(id)) passage->close();
  }

  void join(const std::shared_ptr<Passage>& passage) {
    passage->inside.async_connect(etcd_, [passage](error_code error) {
      if (error) return passage->close();
      pump(passage, passage->outside, passage->inside, passage->inward);
      pump(passage, passage->inside, passage->outside, passage->outward);
    });
  }

  asio::ssl::context& tls_;
  const std::function<Verdict()>& begin_check_;
  UnixStream::endpoint etcd_;
  std::map<LinkId, std::shared_ptr<Passage>> unproved_;
  OpenPort port_;
};

struct EtcdFront::Parts {
  Descriptor sockets;
  asio::ssl::context tls{asio::ssl::context::tls_server};
  std::function<Verdict()> begin_check;
  asio::io_context events{1};
  std::list<Port> ports;
};

EtcdFront::EtcdFront(const EtcdCertificate& certificate, const std::filesystem::path& sockets)
    : parts_(std::make_unique<Parts>()) {
  remove_all(sockets);  // etcd does not replace those of one that was killed.
  create_directories(sockets);
  permissions(sockets, std::filesystem::perms::owner_all);
  parts_->sockets = open_file(sockets, O_RDONLY | O_DIRECTORY);
  SSL_CTX& tls = *parts_->tls.native_handle();
  certificate.require_on(tls);
  SSL_CTX_set_num_tickets(&tls, 0);  // Each connection shows its certificate.
  SSL_CTX_set_alpn_select_cb(&tls, choose_protocol, nullptr);
}

EtcdFront::~EtcdFront() = default;

void EtcdFront::listen(const Address& address, const char* socket) {
  // The folder's own path may be longer than a socket's can be.
  parts_->ports.emplace_back(parts_->events, parts_->tls, parts_->begin_check, address,
                             fmt::format("/proc/self/fd/{}/{}", parts_->sockets.get(), socket));
}

void EtcdFront::check_databases_by(std::function<Verdict()> begin) { parts_->begin_check = std::move(begin); }

void EtcdFront::run() { parts_->events.run(); }
void EtcdFront::stop() { parts_->events.stop(); }

}  // namespace pagepool
