#include "valkey.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/mix.h"

namespace pagepool {

ValkeyCounts::ValkeyCounts(const std::vector<uint16_t>& ports, uint32_t task) : task_(task) {
  for (const uint16_t port : ports) {
    Descriptor link(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    const int on = 1;
    setsockopt(link.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    POOL_CHECK(connect(link.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0,
               "no Valkey at port {}", port);
    servers_.push_back({std::move(link)});
  }
}

void ValkeyCounts::add(std::span<const uint64_t> keys, uint64_t position) {
  for (Server& server : servers_) server.commands = "MULTI\r\n";
  for (const uint64_t key : keys) {
    Server& server = servers_[mix_bits(key) % servers_.size()];
    server.commands.append("*2\r\n$4\r\nINCR\r\n$8\r\n")
        .append(reinterpret_cast<const char*>(&key), 8)
        .append("\r\n");
    ++server.keys;
  }
  for (Server& server : servers_) {
    server.commands += fmt::format("SET position:{} {}\r\nEXEC\r\nWAIT 1 0\r\n", task_, position);
    POOL_CHECK(send(server.socket.get(), server.commands.data(), server.commands.size(), 0) ==
                   std::ssize(server.commands),
               "Valkey has gone");
  }
  std::array<char, 65536> answer;
  for (Server& server : servers_) {
    // Each command in a transaction is answered twice.
    for (size_t lines = 2 * std::exchange(server.keys, 0) + 5; lines > 0;) {
      const ssize_t size = recv(server.socket.get(), answer.data(), answer.size(), 0);
      POOL_CHECK(size > 0 && std::count(answer.begin(), answer.begin() + size, '-') == 0,
                 "Valkey has failed");
      lines -= std::count(answer.begin(), answer.begin() + size, '\n');
    }
  }
}

}  // namespace pagepool
