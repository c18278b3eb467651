#include "runtime/links/shared_rings.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "runtime/system.h"
#include "runtime/threads.h"

namespace pagepool {
namespace {

using Memory = SharedRings::Memory;

/// One byte, with room for two descriptors beside it.
struct Envelope {
  [[nodiscard]] bool send(int socket, const Descriptor& first, const Descriptor* second) {
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    const std::array numbers{first.get(), second != nullptr ? second->get() : -1};
    const size_t size = (second != nullptr ? 2 : 1) * sizeof(int);
    *header = {.cmsg_len = CMSG_LEN(size), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), numbers.data(), size);
    return sendmsg(socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT) == 1;
  }

  /// Once, after a recvmsg() that has succeeded.
  [[nodiscard]] std::array<Descriptor, 2> open() {
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    std::array numbers{-1, -1};
    if (header != nullptr && header->cmsg_type == SCM_RIGHTS)
      std::memcpy(numbers.data(), CMSG_DATA(header),
                  std::min(header->cmsg_len - CMSG_LEN(0), sizeof numbers));
    return {Descriptor(numbers[0]), Descriptor(numbers[1])};
  }

  char byte = 0;
  iovec piece{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(2 * sizeof(int))> control{};
  msghdr message{
      .msg_iov = &piece, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

std::unique_ptr<SharedRings> map(const Descriptor& file, int socket, bool listens) {
  void* memory = mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return nullptr;
  return std::make_unique<SharedRings>(static_cast<Memory*>(memory), socket, listens);
}

ssize_t failure(int error) {
  errno = error;
  return -1;
}

}  // namespace

std::unique_ptr<SharedRings> SharedRings::offer(int socket, const Descriptor* lent) {
  const NoFileSizeSignal quiet;
  const Descriptor file(memfd_create("pagepool-rings", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.get(), sizeof(Memory)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return nullptr;
  }
  auto rings = Envelope().send(socket, file, lent) ? map(file, socket, true) : nullptr;
  if (rings) rings->offer_event_bell();
  return rings;
}

std::unique_ptr<SharedRings> SharedRings::take(int socket, Descriptor& borrowed) {
  Envelope envelope;
  if (recvmsg(socket, &envelope.message, MSG_CMSG_CLOEXEC) < 0) return nullptr;
  auto [file, lent] = envelope.open();
  borrowed = std::move(lent);
  struct stat status {};
  if (file && fstat(file.get(), &status) == 0 && status.st_size == sizeof(Memory))
    return map(file, socket, false);
  // The kernel drops a descriptor for which this process has no room, and says only that it was cut off.
  errno = !file && (envelope.message.msg_flags & MSG_CTRUNC) != 0 ? EMFILE : EPROTO;
  return nullptr;
}

SharedRings::SharedRings(Memory* memory, int socket, bool listens)
    : memory_(memory),
      socket_(socket),
      listens_(listens),
      in_(listens ? memory->to_listener : memory->to_dialler),
      out_(listens ? memory->to_dialler : memory->to_listener) {}

SharedRings::~SharedRings() { munmap(memory_, sizeof(Memory)); }

// The dialler shares the eventfd's flags and count, so it could make a write block. A read from a semaphore
// blocks only at zero, and nobody can take more than one from it at a time.
void SharedRings::offer_event_bell() {
  Descriptor bell(eventfd(0, EFD_SEMAPHORE | EFD_NONBLOCK | EFD_CLOEXEC));
  if (bell && eventfd_write(bell.get(), eventfd_t{1} << 63U) == 0 && Envelope().send(socket_, bell, nullptr))
    event_bell_ = std::move(bell);
}

void SharedRings::ring_bell() const {
  if (event_bell_ && out_.reader_watches_event_bell != 0) {
    eventfd_t one = 0;
    eventfd_read(event_bell_.get(), &one);
  } else {
    ::send(socket_, "", 1, MSG_NOSIGNAL | MSG_DONTWAIT);  // If the socket is full, it holds bells enough.
  }
}

Descriptor SharedRings::hear_bells() {
  std::array<char, 64> bells{};
  Envelope envelope;
  envelope.piece = {bells.data(), bells.size()};
  if (listens_) envelope.message.msg_controllen = 0;  // It takes no descriptor from a dialler.
  const ssize_t count = recvmsg(socket_, &envelope.message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  ended_ = ended_ || count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR);
  return count > 0 ? std::move(envelope.open().front()) : Descriptor();
}

// Each end sets its flag and then looks at the other's position, and moves its position and then looks at the
// other's flag. All four are sequentially consistent, so one of the two ends sees the other's change.
bool SharedRings::sleep() {
  in_.reader_is_awake = 0;
  return in_.written == read_;
}

size_t SharedRings::put(Bytes bytes, size_t room) {
  const size_t size = std::min(bytes.size(), room);
  const size_t start = written_ % kCapacity;
  const size_t first = std::min(size, kCapacity - start);
  std::memcpy(&out_.bytes[start], bytes.data(), first);
  std::memcpy(&out_.bytes[0], bytes.data() + first, size - first);
  written_ += size;
  return size;
}

ssize_t SharedRings::write(std::span<const Chunk> chunks, size_t size) {
  uint64_t unread = written_ - out_.read;
  if (size + unread > kCapacity) {
    out_.writer_wants_bell = 1;
    unread = written_ - out_.read;
  }
  if (ended_ || unread > kCapacity) return failure(EPIPE);
  const size_t room = kCapacity - unread;
  size_t count = 0;
  for (auto chunk = chunks.begin(); chunk != chunks.end() && count < room; ++chunk)
    count += put(chunk->filled(), room - count);
  if (count == 0) return failure(EAGAIN);
  out_.written = written_;
  if (out_.reader_is_awake == 0 && out_.reader_is_awake.exchange(1) == 0) ring_bell();
  return static_cast<ssize_t>(count);
}

ssize_t SharedRings::read(std::span<const iovec> pieces) {
  const uint64_t unread = in_.written - read_;
  if (unread > kCapacity) return failure(EPROTO);
  if (unread == 0) return ended_ ? 0 : failure(EAGAIN);
  size_t count = 0;
  for (const iovec& piece : pieces) {
    const size_t size = std::min(piece.iov_len, unread - count);
    const size_t start = (read_ + count) % kCapacity;
    const size_t first = std::min(size, kCapacity - start);
    std::memcpy(piece.iov_base, &in_.bytes[start], first);
    std::memcpy(static_cast<std::byte*>(piece.iov_base) + first, &in_.bytes[0], size - first);
    count += size;
  }
  in_.read = read_ += count;
  if (in_.writer_wants_bell != 0 && in_.writer_wants_bell.exchange(0) != 0) ring_bell();
  return static_cast<ssize_t>(count);
}

}  // namespace pagepool
