#pragma once

#include <sys/uio.h>

#include <atomic>
#include <memory>
#include <span>

#include "runtime/links/chunk_pool.h"
#include "runtime/system.h"

namespace pagepool {

/// Carries the bytes of a link between two processes of one machine, through a ring of shared memory in each
/// direction. The link's socket then carries only *bells*, which wake a peer that has asked for one, and
/// tells each end when the other has gone.
///
/// Linux takes a byte on a socket as a hint that its sender is about to sleep, and wakes the reader on the
/// sender's core. An agent goes on working, so its guests would queue behind it there. So the listener gives
/// the dialler an *event bell*, an eventfd, which carries no such hint.
///
/// The peer can write anything anywhere in the memory, at any moment. So each end keeps its own positions,
/// checks the peer's at each use, and copies bytes out before anything looks at them, as from a socket.
class SharedRings {
 public:
  static constexpr size_t kCapacity = size_t{256} << 10U;

  struct Ring {
    alignas(64) std::atomic<uint64_t> written;
    alignas(64) std::atomic<uint64_t> read;
    alignas(64) std::atomic<uint32_t> reader_is_awake;
    std::atomic<uint32_t> writer_wants_bell;
    std::atomic<uint32_t> reader_watches_event_bell;  ///< Until then its bells go by the socket.
    alignas(64) std::byte bytes[kCapacity];
  };
  struct Memory {
    Ring to_listener;
    Ring to_dialler;
  };

  /// The listener makes the memory, so that nobody can shrink it under the listener, and sends it on
  /// `socket`. The dialler takes it from there. Each returns null, with errno set, on failure.
  /// The listener may lend a file of its own with it.
  [[nodiscard]] static std::unique_ptr<SharedRings> offer(int socket, const Descriptor* lent);
  [[nodiscard]] static std::unique_ptr<SharedRings> take(int socket, Descriptor& borrowed);

  SharedRings(Memory* memory, int socket, bool listens);
  ~SharedRings();
  SharedRings(const SharedRings&) = delete;
  SharedRings& operator=(const SharedRings&) = delete;

  /// These two answer as sendmsg() and recvmsg() do on a socket that does not block. A write that leaves some
  /// of its `size` bytes over asks for a bell when there is room.
  [[nodiscard]] ssize_t write(std::span<const Chunk> chunks, size_t size);
  [[nodiscard]] ssize_t read(std::span<const iovec> pieces);

  /// The socket is readable, or the event bell has rung. Returns that bell if it has just come. Each of its
  /// rings is an edge of EPOLLOUT, and it stays open at the listener for as long as the link does.
  [[nodiscard]] Descriptor hear_bells();
  /// From now on the dialler's bells may come by the event bell alone.
  void watch_event_bell() { in_.reader_watches_event_bell = 1; }
  /// Asks for a bell when more bytes come. False if some are there already.
  [[nodiscard]] bool sleep();
  /// Whether read() has bytes or the end to give.
  [[nodiscard]] bool has_input() const { return ended_ || in_.written != read_; }

 private:
  [[nodiscard]] size_t put(Bytes bytes, size_t room);
  void offer_event_bell();
  void ring_bell() const;

  Memory* memory_;
  int socket_;
  bool listens_;
  Descriptor event_bell_;  ///< Only the listener keeps it.
  Ring& in_;
  Ring& out_;
  uint64_t read_ = 0;
  uint64_t written_ = 0;
  bool ended_ = false;
};

}  // namespace pagepool
