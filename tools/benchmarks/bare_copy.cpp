// The least that TCP charges for a drain: scattered pages go from one process's memory straight to another's,
// with no credit, receipt, checksum or index. Each end prints its CPU time in seconds.
//
// Usage: bare-copy PAGES                                   receives
//        bare-copy PAGES ADDRESS PORT CHUNK_PAGES RATE     sends RATE pages a second
#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <ctime>
#include <numeric>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace {

using Page = std::array<uint64_t, 512>;

void require(bool condition, const char* problem) {
  if (!condition) throw std::runtime_error(problem);
}

/// Each page holds its own number.
std::span<Page> make_pages(size_t count) {
  void* memory =
      mmap(nullptr, count * sizeof(Page), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(memory != MAP_FAILED, "no memory");
  madvise(memory, count * sizeof(Page), MADV_HUGEPAGE);
  const std::span pages(static_cast<Page*>(memory), count);
  for (size_t number = 0; number < count; ++number) pages[number].fill(number);
  return pages;
}

/// The same at both ends.
std::vector<uint64_t> order_of(size_t count) {
  std::vector<uint64_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, std::mt19937_64(count));
  return order;
}

void print_cpu_since(std::clock_t start) {
  fmt::print("{}\n", static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
}

void receive_pages(std::span<Page> pages) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in own{};
  socklen_t size = sizeof own;
  require(listen(listener, 1) == 0 && getsockname(listener, reinterpret_cast<sockaddr*>(&own), &size) == 0,
          "cannot listen");
  fmt::print("{}\n", ntohs(own.sin_port));
  require(std::fflush(stdout) == 0, "cannot print");
  const int link = accept(listener, nullptr, nullptr);
  const std::clock_t start = std::clock();
  for (auto room = std::as_writable_bytes(pages); !room.empty();) {
    const ssize_t count = recv(link, room.data(), room.size(), 0);
    require(count > 0, "the link broke");
    room = room.subspan(count);
  }
  print_cpu_since(start);
  require(std::ranges::equal(pages, order_of(pages.size()), {}, [](const Page& page) { return page.back(); }),
          "a page came wrong");
}

void send_pages(std::span<Page> pages, sockaddr_in to, size_t chunk, int64_t rate) {
  const std::vector<uint64_t> order = order_of(pages.size());
  const int link = socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  setsockopt(link, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(link, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  require(connect(link, reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0, "cannot connect");
  const std::clock_t start = std::clock();
  auto due = std::chrono::steady_clock::now();
  std::vector<iovec> pieces;
  for (const uint64_t number : order) {
    pieces.push_back({&pages[number], sizeof(Page)});
    if (pieces.size() < chunk && number != order.back()) continue;
    const auto count = static_cast<int>(pieces.size());
    require(writev(link, pieces.data(), count) == count * ssize_t{sizeof(Page)}, "the link broke");
    std::this_thread::sleep_until(due += std::chrono::nanoseconds(std::chrono::seconds(count)) / rate);
    pieces.clear();
  }
  print_cpu_since(start);
}

}  // namespace

int main(int argc, char** argv) {
  try {
    require(argc == 2 || argc == 6, "usage: bare-copy PAGES [ADDRESS PORT CHUNK_PAGES RATE]");
    const std::span<Page> pages = make_pages(std::stoul(argv[1]));
    if (argc == 2) {
      receive_pages(pages);
      return 0;
    }
    const auto port = static_cast<uint16_t>(std::stoul(argv[3]));
    send_pages(pages, {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(argv[2])}},
               std::stoul(argv[4]), std::stol(argv[5]));
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "bare-copy: {}\n", error.what());
    return 1;
  }
}
