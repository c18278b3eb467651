#include "runtime/links/local_fault.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <cerrno>
#include <system_error>

#include "runtime/units.h"

namespace pagepool {
namespace {

/// An address that is still wanted is dialled far more often than this, which renews the fault.
constexpr Duration kRemembered = 10s;

}  // namespace

bool is_shortage(int error) {
  return error == EMFILE || error == ENFILE || error == ENOBUFS || error == ENOMEM;
}

std::string local_cause_of(int error) {
  switch (error) {
    case EMFILE: {
      rlimit descriptors{};
      getrlimit(RLIMIT_NOFILE, &descriptors);
      return fmt::format("this process has used all of its {} file descriptors (ulimit -n)",
                         descriptors.rlim_cur);
    }
    case ENFILE:
      return "this machine has no file descriptors left (fs.file-max)";
    case EADDRNOTAVAIL:
      return "this machine has no free local port (net.ipv4.ip_local_port_range) or no address to dial from";
    case ENOBUFS:
    case ENOMEM:
      return "this process is out of memory";
    case ENOSPC:
      return "this user may watch no more sockets (fs.epoll.max_user_watches)";
    case ENETUNREACH:
      return "this machine has no route to that network";
    case EACCES:
    case EAFNOSUPPORT:
    case EPERM:
      return fmt::format("this machine does not allow the connection ({})",
                         std::generic_category().message(error));
    default:
      return {};
  }
}

void LocalFault::note(const Address& address, std::string cause, Instant now) {
  address_ = format_address(address);
  cause_ = std::move(cause);
  noted_at_ = now;
}

void LocalFault::clear(const Address& address) {
  if (!cause_.empty() && format_address(address) == address_) cause_.clear();
}

std::string LocalFault::describe(Instant now) const {
  if (cause_.empty() || now >= noted_at_ + kRemembered) return {};
  return fmt::format("{}, so it cannot connect to {}", cause_, address_);
}

}  // namespace pagepool
