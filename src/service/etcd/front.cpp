#include "service/etcd/front.h"

#include <fmt/core.h>

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "service/http/open_port.h"

namespace pagepool {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using UnixStream = asio::local::stream_protocol;

/// The most that one record of TLS holds.
constexpr size_t kBufferBytes = size_t{16} << 10U;
/// After this, a leader that is sending its database is taken to be gone.
constexpr Duration kLongestSilence = 30s;

/// Where one port's connections lead.
struct Destination {
  std::string folder;
  UnixStream::endpoint etcd;
  EtcdFront::BeginCheck begin_check;
};

struct Inside {
  UnixStream::socket socket;
  std::vector<char> buffer = std::vector<char>(kBufferBytes);
};

/// A caller's connection, and the one to etcd that continues it. Each pending operation keeps it alive.
struct Passage {
  Passage(OpenPort::Socket socket, asio::ssl::context& tls, const Destination& leads_to)
      : outside(std::move(socket), tls), destination(leads_to) {}

  void leave_etcd() {
    error_code ignored;
    if (inside) std::ignore = std::exchange(inside, nullptr)->socket.close(ignored);
  }

  void close() {
    error_code ignored;
    std::ignore = outside.next_layer().close(ignored);
    leave_etcd();
  }

  asio::ssl::stream<OpenPort::Socket> outside;
  const Destination& destination;
  std::shared_ptr<Inside> inside;  ///< None while a database is held: etcd closes one that is silent for 5 s.
  asio::steady_timer deadline{outside.get_executor(), EtcdFront::kHandshakeTime};
  std::vector<char> inward;
};

using Completion = std::function<void(error_code, size_t)>;

/// Goes on with `next`, or closes the passage after an error.
Completion unless_failed(const std::shared_ptr<Passage>& passage, std::function<void(size_t)> next) {
  return [passage, next = std::move(next)](error_code error, size_t size) {
    error ? passage->close() : next(size);
  };
}

void pump_out(const std::shared_ptr<Passage>& passage, const std::shared_ptr<Inside>& inside) {
  const Completion on_read = unless_failed(passage, [=](size_t size) {
    asio::async_write(passage->outside, asio::buffer(inside->buffer, size),
                      unless_failed(passage, [=](size_t /*size*/) { pump_out(passage, inside); }));
  });
  inside->socket.async_read_some(asio::buffer(inside->buffer), [=](error_code error, size_t size) {
    if (passage->inside == inside) on_read(error, size);
  });
}

void connect_to_etcd(const std::shared_ptr<Passage>& passage,
                     const std::function<void(const std::shared_ptr<Inside>&)>& next) {
  const auto inside = std::make_shared<Inside>(Inside{UnixStream::socket(passage->outside.get_executor())});
  passage->inside = inside;
  inside->socket.async_connect(passage->destination.etcd, [=](error_code error) {
    if (error) return passage->close();
    pump_out(passage, inside);
    next(inside);
  });
}

/// Takes in the whole request that brings a leader's database, and passes it on if its check does.
class HeldDatabase : public std::enable_shared_from_this<HeldDatabase> {
 public:
  HeldDatabase(std::shared_ptr<Passage> passage, std::function<void()> on_passed)
      : passage_(std::move(passage)), on_passed_(std::move(on_passed)) {}

  void begin(std::string_view first_bytes) {
    passage_->leave_etcd();
    std::string name = passage_->destination.folder + "/database-XXXXXX";
    file_ = Descriptor(mkostemp(name.data(), O_CLOEXEC));
    if (!file_ || unlink(name.c_str()) != 0 || !open_body()) return passage_->close();
    request_.body_limit(UINT64_MAX);
    input_.commit(asio::buffer_copy(input_.prepare(kBufferBytes), asio::buffer(first_bytes)));
    read();
  }

 private:
  /// From its start, with the size that it has now.
  bool open_body() {
    boost::beast::file copy;
    copy.native_handle(fcntl(file_.get(), F_DUPFD_CLOEXEC, 0));
    error_code error;
    copy.seek(0, error);
    if (!error) request_.get().body().reset(std::move(copy), error);
    return !error;
  }

  void read() {
    if (request_.is_done()) return await(passage_->destination.begin_check(file_));
    passage_->deadline.expires_after(kLongestSilence);
    passage_->deadline.async_wait([passage = std::weak_ptr(passage_)](error_code cancelled) {
      if (const auto silent = passage.lock(); silent && !cancelled) silent->close();
    });
    boost::beast::http::async_read_some(
        passage_->outside, input_, request_,
        unless_failed(passage_, [self = shared_from_this()](size_t /*size*/) { self->read(); }));
  }

  void await(const EtcdFront::Verdict& verdict) {
    passage_->deadline.expires_after(10ms);
    if (const auto has_passed = verdict()) return *has_passed && open_body() ? pass_on() : passage_->close();
    passage_->deadline.async_wait(
        [self = shared_from_this(), verdict](error_code /*cancelled*/) { self->await(verdict); });
  }

  void pass_on() {
    connect_to_etcd(passage_, [self = shared_from_this()](const std::shared_ptr<Inside>& inside) {
      boost::beast::http::async_write(
          inside->socket, self->request_.get(),
          unless_failed(self->passage_, [self, inside](size_t /*size*/) { self->on_passed_(); }));
    });
  }

  std::shared_ptr<Passage> passage_;
  std::function<void()> on_passed_;
  Descriptor file_;
  boost::beast::flat_buffer input_;
  boost::beast::http::request_parser<boost::beast::http::file_body> request_;
};

void pump_in(const std::shared_ptr<Passage>& passage) {
  passage->inward.resize(kBufferBytes);
  passage->outside.async_read_some(
      asio::buffer(passage->inward), unless_failed(passage, [passage](size_t size) {
        const std::shared_ptr<Inside> inside = passage->inside;
        if (!inside) return;
        const std::string_view bytes(passage->inward.data(), size);
        // etcd awaits each answer, so a request begins a record.
        if (bytes.starts_with("POST /raft/snapshot "))
          return std::make_shared<HeldDatabase>(passage, [passage] { pump_in(passage); })->begin(bytes);
        asio::async_write(inside->socket, asio::buffer(bytes),
                          unless_failed(passage, [passage, inside](size_t /*size*/) { pump_in(passage); }));
      }));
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
  Port(asio::io_context& events, asio::ssl::context& tls, const Address& address, Destination destination)
      : tls_(tls),
        destination_(std::move(destination)),
        port_(
            events, address, kMostStrangers,
            [this](LinkId id, OpenPort::Socket caller) { admit(id, std::move(caller)); },
            [this](LinkId id) { drop(id); }) {}

 private:
  void admit(LinkId id, OpenPort::Socket caller) {
    const auto passage = std::make_shared<Passage>(std::move(caller), tls_, destination_);
    unproved_[id] = passage;
    passage->deadline.async_wait([this, id](error_code /*cancelled*/) { drop(id); });
    passage->outside.async_handshake(asio::ssl::stream_base::server, [this, id, passage](error_code error) {
      if (error) return drop(id);
      if (release(id)) connect_to_etcd(passage, [passage](const auto& /*inside*/) { pump_in(passage); });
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

  asio::ssl::context& tls_;
  Destination destination_;
  std::map<LinkId, std::shared_ptr<Passage>> unproved_;
  OpenPort port_;
};

struct EtcdFront::Parts {
  Descriptor sockets;
  asio::ssl::context tls{asio::ssl::context::tls_server};
  BeginCheck begin_check;
  asio::io_context events{1};
  std::list<Port> ports;
};

EtcdFront::EtcdFront(const EtcdCertificate& certificate, const std::filesystem::path& sockets,
                     BeginCheck begin_check)
    : parts_(std::make_unique<Parts>()) {
  parts_->begin_check = std::move(begin_check);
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
  const std::string folder = fmt::format("/proc/self/fd/{}", parts_->sockets.get());
  parts_->ports.emplace_back(parts_->events, parts_->tls, address,
                             Destination{folder, {folder + '/' + socket}, parts_->begin_check});
}

void EtcdFront::run() { parts_->events.run(); }
void EtcdFront::stop() { parts_->events.stop(); }

}  // namespace pagepool
