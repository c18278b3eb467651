#pragma once

#include <sys/socket.h>

#include "runtime/links/handshake.h"
#include "runtime/links/sockets.h"
#include "tests/runtime/loop_fixture.h"

namespace pagepool {

/// The dialling end of a link to a fixture's listener, which sends whatever bytes a test likes.
class RawPeer {
 public:
  RawPeer(LoopFixture& fixture, const Address& address)
      : fixture_(fixture), socket_(connect_to(look_up(address, Lookup::kNumeric).value())) {}
  explicit RawPeer(LoopFixture& fixture) : RawPeer(fixture, fixture.address) {}

  void send(Bytes bytes) {
    EXPECT_TRUE(fixture_.run_until([&] {
      if (bytes.empty()) return true;
      const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (count > 0) bytes = bytes.subspan(count);
      return bytes.empty() || (count < 0 && errno != EAGAIN);
    }));
  }

  /// Takes what has come, and says whether the link has ended.
  bool poll() {
    std::array<std::byte, 65536> piece{};
    const ssize_t count = recv(socket_.get(), piece.data(), piece.size(), 0);
    if (count > 0) received_.insert(received_.end(), piece.begin(), piece.begin() + count);
    return count == 0 || (count < 0 && errno != EAGAIN);
  }

  [[nodiscard]] bool is_dropped() {
    return fixture_.run_until([&] { return poll(); });
  }

  /// Greets the listener, and returns the response to its challenge.
  std::vector<std::byte> answer_to(Handshake& handshake) {
    send(handshake.greeting());
    const auto parsed = [&] { return parse_frame(received_, fixture_.config.credentials.pool, SIZE_MAX); };
    EXPECT_TRUE(fixture_.run_until([&] { return parsed().frame || poll(); }));
    return handshake.on_frame(parsed().frame.value()).reply;
  }

  void prove(Role role) {
    const size_t before = fixture_.server.accepted.size();
    Handshake handshake(fixture_.config.credentials, role);
    send(answer_to(handshake));
    EXPECT_TRUE(fixture_.run_until([&] { return fixture_.server.accepted.size() > before; }));
  }

  [[nodiscard]] std::vector<std::byte> frame(uint64_t number, size_t payload_size) const {
    std::vector<std::byte> bytes(sizeof(FrameHeader) + sizeof number);
    codec::positional::encode_into(Numbered{number}, bytes.data() + sizeof(FrameHeader));
    seal_frame(bytes.data(), fixture_.config.credentials.pool, Numbered::kType, sizeof number, payload_size);
    std::ranges::copy(pattern(payload_size, number), std::back_inserter(bytes));
    return bytes;
  }

 private:
  LoopFixture& fixture_;
  Descriptor socket_;
  std::vector<std::byte> received_;
};

}  // namespace pagepool
