#include "runtime/links/courier.h"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>

#include "runtime/busy_poller.h"
#include "runtime/threads.h"

namespace pagepool {

Courier::Courier() : bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  epoll_event event{EPOLLIN | EPOLLET, {.ptr = nullptr}};
  if (epoll_ctl(queue_.descriptor(), EPOLL_CTL_ADD, bell_.get(), &event) != 0) throw_errno("cannot start a courier");
  thread_ = start_quiet_thread([this] { run(); });
  pthread_setname_np(thread_.native_handle(), "courier");
}

Courier::~Courier() {
  stopping_ = true;
  eventfd_write(bell_.get(), 1);
  thread_.join();
}

Courier::Rings Courier::take(Descriptor& socket) {
  std::array<int, 2> pair{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()) != 0) return {};
  Rings own{Descriptor(pair[0]), SharedRings::offer(pair[0], nullptr)};
  Descriptor none;
  Rings given{Descriptor(pair[1]), SharedRings::take(pair[1], none)};
  if (!own.rings || !given.rings) return {};
  const std::lock_guard lock(mutex_);
  taken_.push_back({std::move(socket), std::move(own)});
  eventfd_write(bell_.get(), 1);
  return given;
}

void Courier::run() {
  for (BusyPoller poller(4ms); !stopping_;) {
    poller.wait(kNever, false, [&](Duration timeout) { return look(timeout); });
    routes_.remove_if([&](Route& route) { return !carry(route); });
  }
}

bool Courier::look(Duration timeout) {
  bool has_work = false;
  for (Route& route : routes_) {
    SharedRings& rings = *route.loop.rings;
    has_work = has_work || (route.readable && route.to_loop.size() == 0) ||
               (route.to_socket.size() == 0 && (rings.has_input() || (timeout > 0s && !rings.sleep())));
  }
  std::array<epoll_event, 64> events;
  const size_t count = queue_.wait(has_work ? 0s : timeout, events);
  for (const epoll_event& event : std::span(events).first(count)) {
    if (event.data.ptr != nullptr) {
      *static_cast<bool*>(event.data.ptr) = true;
      continue;
    }
    const std::lock_guard lock(mutex_);
    for (Route& route : taken_) {
      epoll_event watched{EPOLLIN | EPOLLOUT | EPOLLET, {.ptr = &route.readable}};
      epoll_ctl(queue_.descriptor(), EPOLL_CTL_ADD, route.socket.get(), &watched);
      watched = {EPOLLIN | EPOLLET, {.ptr = &route.rung}};
      epoll_ctl(queue_.descriptor(), EPOLL_CTL_ADD, route.loop.bells.get(), &watched);
    }
    routes_.splice(routes_.end(), taken_);
  }
  return has_work || count > 0;
}

bool Courier::carry(Route& route) {
  SharedRings& rings = *route.loop.rings;
  if (std::exchange(route.rung, false)) {
    std::ignore = rings.hear_bells();
    std::ignore = rings.hear_bells();
  }
  const auto fill = [&](SendQueue& queue, auto read) {
    Chunk chunk = chunks_.take(1);
    const ssize_t count = read(iovec{chunk.memory.get(), chunk.capacity});
    const bool goes_on = count > 0 || (count < 0 && errno == EAGAIN);
    chunk.extend(std::max<ssize_t>(count, 0));
    count > 0 ? queue.push(std::move(chunk)) : chunks_.give_back(std::move(chunk));
    return goes_on;
  };
  if (route.to_socket.size() == 0 && rings.has_input() &&
      !fill(route.to_socket, [&](iovec room) { return rings.read({&room, 1}); }))
    return false;
  if (!route.to_socket.send(route.socket.get(), chunks_)) return false;
  if (route.readable && route.to_loop.size() == 0) {
    if (!fill(route.to_loop, [&](iovec room) { return recv(route.socket.get(), room.iov_base, room.iov_len, 0); }))
      return false;
    route.readable = route.to_loop.size() > 0;
  }
  return route.to_loop.send(rings, chunks_);
}

}  // namespace pagepool
