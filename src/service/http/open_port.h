#pragma once

#include <fcntl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>

#include "runtime/links/sockets.h"
#include "runtime/links/strangers.h"

namespace pagepool {

/// A port to which anyone may connect. It keeps a bounded number of connections until they are released.
class OpenPort {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Admit = std::function<void(LinkId, Socket)>;
  /// Must close that connection, and release it.
  using Displace = std::function<void(LinkId)>;

  /// Throws Error(invalid) if the address cannot be had.
  OpenPort(boost::asio::io_context& events, const Address& address, size_t most, Admit admit,
           Displace displace)
      : listener_(events),
        pause_(events),
        most_(most),
        admit_(std::move(admit)),
        displace_(std::move(displace)) {
    // Asio needs the family only to open a socket.
    listener_.assign(boost::asio::ip::tcp::v6(), fcntl(listen_on(address).get(), F_DUPFD_CLOEXEC, 0));
    accept();
  }

  /// The connection has closed, or has proved a key.
  void release(LinkId id) { strangers_.remove(id); }

 private:
  static constexpr Duration kAcceptPause = 50ms;

  void accept() {
    listener_.async_wait(Socket::wait_read, [this](boost::system::error_code error) {
      // A connection that Asio accepted would stay open in the program that a restart executes.
      const int accepted = accept4(listener_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC);
      if (accepted < 0 && errno == EAGAIN) return accept();
      Socket socket(listener_.get_executor());
      if (accepted >= 0 && socket.assign(boost::asio::ip::tcp::v6(), accepted, error)) close(accepted);
      if (!socket.is_open()) {
        // Out of descriptors, the listener stays readable.
        pause_.expires_after(kAcceptPause);
        return pause_.async_wait([this](boost::system::error_code /*cancelled*/) { accept(); });
      }
      const auto peer = socket.remote_endpoint(error);
      if (!error) {
        if (strangers_.size() == most_) displace_(strangers_.first_to_drop());
        const LinkId id{++accepted_};
        strangers_.add(id, peer.address().to_string(), kNever);
        admit_(id, std::move(socket));
      }
      accept();
    });
  }

  boost::asio::ip::tcp::acceptor listener_;
  boost::asio::steady_timer pause_;
  size_t most_;
  Admit admit_;
  Displace displace_;
  uint64_t accepted_ = 0;
  Strangers strangers_;
};

}  // namespace pagepool
