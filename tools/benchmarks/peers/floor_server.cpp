#include <sys/mman.h>
#include <sys/socket.h>

#include <deque>
#include <iostream>

#include "peers/floor.h"
#include "peers/wire.h"

namespace pagepool::peers {
namespace {

class FloorServer {
 public:
  FloorServer(uint16_t backup_port, uint32_t pages) : backup_port_(backup_port), pages_(pages) {
    void* memory = mmap(nullptr, pages * kPageSize, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) throw_errno("mmap");
    madvise(memory, pages * kPageSize, MADV_HUGEPAGE);
    store_ = static_cast<char*>(memory);
  }

  [[noreturn]] void serve(const Descriptor& listener) {
    poller_.add_listener(listener);
    while (true) {
      if (poller_.turn(Duration::max())) adopt(Descriptor(accept(listener.get(), nullptr, nullptr)));
    }
  }

 private:
  class Link final : public Wire {
   public:
    Link(FloorServer& server, Descriptor socket) : Wire(std::move(socket)), server_(server) {}

   private:
    size_t parse(std::string_view input) override {
      const auto header = FloorHeader::first_of(input);
      if (!header) return 0;
      server_.handle(*this, *header, input.data() + sizeof(FloorHeader));
      return header->size();
    }
    void on_closed() override {}

    FloorServer& server_;
  };

  Link& adopt(Descriptor socket) {
    Link& link = links_.emplace_back(*this, std::move(socket));
    poller_.add(link);
    return link;
  }

  /// The page goes straight from the store to the socket. A write in between only makes it newer.
  static void send(Link& link, FloorHeader header, FloorHeader::Kind kind, const char* page = nullptr) {
    header.kind = kind;
    link.put(bytes_of(&header));
    if (page != nullptr) link.lend({page, kPageSize});
  }

  void handle(Link& link, FloorHeader header, const char* payload) {
    char* page = store_ + header.page % pages_ * kPageSize;
    if (header.kind == FloorHeader::kRead) return send(link, header, FloorHeader::kPage, page);
    if (header.kind == FloorHeader::kWritten) return acknowledge(link, header);
    std::memcpy(page, payload, kPageSize);
    if (header.kind == FloorHeader::kReplicate) return send(link, header, FloorHeader::kWritten);
    if (backup_ == nullptr) backup_ = &adopt(dial(backup_port_));
    send(*backup_, header, FloorHeader::kReplicate, page);
    poller_.send_soon(*backup_);
    writers_.push_back(&link);
  }

  void acknowledge(const Link& link, FloorHeader header) {
    if (&link != backup_ || writers_.empty()) return;
    send(*writers_.front(), header, FloorHeader::kWritten);
    poller_.send_soon(*writers_.front());
    writers_.pop_front();
  }

  uint16_t backup_port_;
  uint32_t pages_;
  char* store_;
  Poller poller_;
  std::deque<Link> links_;  ///< Closed ones stay, since `writers_` may name them.
  Link* backup_ = nullptr;
  std::deque<Link*> writers_;  ///< Of each write that the backup has yet to confirm.
};

}  // namespace

void serve_floor(uint16_t port, uint16_t backup_port, uint32_t pages) {
  const Descriptor listener = listen_on(port);
  FloorServer server(backup_port, pages);
  std::cout << "listening" << std::endl;
  server.serve(listener);
}

}  // namespace pagepool::peers
