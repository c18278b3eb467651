// Relays connections that the router has diverted, and can flip bits or stop reading. harness/proxy.py
// starts it with a listening socket as its input, and steers it through the file that its argument names.
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/socket.h>
// After netinet/in.h, or the kernel's headers define its types again.
#include <linux/netfilter_ipv4.h>

#include <atomic>
#include <random>
#include <thread>

#include "base/check.h"
#include "runtime/system.h"

namespace pagepool::relay {
namespace {

/// The file's contents.
struct Controls {
  std::atomic<double> flip_share;
  std::atomic<uint64_t> flips;
  std::atomic<uint64_t> holds_requests;
  std::atomic<uint64_t> holds_replies;
};

void maybe_flip(Controls& controls, MutableBytes data, std::mt19937& random) {
  if (!std::bernoulli_distribution(controls.flip_share)(random)) return;
  // Few of the bytes are headers, so half of the flips aim at where those mostly are.
  const size_t span = random() % 2 == 0 ? data.size() : std::min<size_t>(data.size(), 64);
  data[random() % span] ^= std::byte{1} << (random() % 8);
  ++controls.flips;
}

void pump(int source, int sink, const std::atomic<uint64_t>& held, Controls& controls) {
  const int on = 1;
  setsockopt(sink, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  std::mt19937 random(random_value<uint32_t>());
  std::vector<std::byte> buffer(size_t{1} << 16U);
  while (true) {
    while (held != 0) std::this_thread::sleep_for(5ms);
    const ssize_t size = recv(source, buffer.data(), buffer.size(), 0);
    if (size <= 0) break;
    maybe_flip(controls, std::span(buffer).first(size), random);
    if (send(sink, buffer.data(), size, MSG_NOSIGNAL) != size) break;
  }
  shutdown(source, SHUT_RDWR);
  shutdown(sink, SHUT_RDWR);
}

void relay(const Descriptor& near, Controls& controls) {
  sockaddr wanted{};
  socklen_t size = sizeof wanted;
  const Descriptor far(socket(AF_INET, SOCK_STREAM, 0));
  if (getsockopt(near.get(), SOL_IP, SO_ORIGINAL_DST, &wanted, &size) != 0 ||
      connect(far.get(), &wanted, size) != 0) {
    return;
  }
  const std::jthread replies([&] { pump(far.get(), near.get(), controls.holds_replies, controls); });
  pump(near.get(), far.get(), controls.holds_requests, controls);
}

[[noreturn]] void serve(const char* path) {
  const Descriptor file(open(path, O_RDWR));
  void* memory = mmap(nullptr, sizeof(Controls), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  POOL_CHECK(memory != MAP_FAILED, "cannot map {}", path);
  while (true) {
    Descriptor near(accept(STDIN_FILENO, nullptr, nullptr));
    POOL_CHECK(near || errno == ECONNABORTED, "cannot accept: errno {}", errno);
    if (near) std::thread(relay, std::move(near), std::ref(*static_cast<Controls*>(memory))).detach();
  }
}

}  // namespace
}  // namespace pagepool::relay

int main(int count, char** arguments) {
  if (count != 2) return 2;
  pagepool::relay::serve(arguments[1]);
}
