#include "lasting_name.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <thread>
#include <utility>

#include "pagepool/pagepool.hpp"

namespace pagepool {
namespace {

/// Each costs a start one more client, for a moment.
constexpr unsigned kKnownTwins = 4;

std::string first_line_of(const std::string& path) {
  std::string line;
  if (!std::getline(std::ifstream(path), line)) throw Error(Status::invalid, "cannot read " + path);
  return line;
}

/// Gives a socket that has this abstract address, or -1 if another has. The kernel frees one when its process
/// ends, and each network namespace has its own.
int reserve(const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], name.size());
  const int held = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (held >= 0 && bind(held, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return held;
  if (errno != EADDRINUSE)
    throw Error(Status::invalid, "cannot reserve a name: " + std::generic_category().message(errno));
  close(held);
  return -1;
}

/// nbdkit does not tell a plugin where it listens. A socket that its parent has leaked lacks FD_CLOEXEC.
std::string listening_addresses() {
  std::string addresses;
  for (int number = 0; number < FD_SETSIZE; ++number) {
    if (fcntl(number, F_GETFD) != FD_CLOEXEC) continue;
    int listens = 0;
    socklen_t size = sizeof listens;
    if (getsockopt(number, SOL_SOCKET, SO_ACCEPTCONN, &listens, &size) != 0 || listens == 0) continue;
    sockaddr_storage address{};
    size = sizeof address;
    if (getsockname(number, reinterpret_cast<sockaddr*>(&address), &size) == 0)
      addresses.append(reinterpret_cast<const char*>(&address), size);
  }
  return addresses;
}

}  // namespace

LastingName::LastingName() : mounts_(std::filesystem::read_symlink("/proc/self/ns/mnt")) {
  const size_t command = std::hash<std::string>{}(
      first_line_of("/proc/sys/kernel/random/boot_id") +
      std::filesystem::read_symlink("/proc/self/ns/net").string() + first_line_of("/proc/self/cmdline"));
  stem_ = fmt::format("{:.32}:nbdkit-{:x}-", first_line_of("/proc/sys/kernel/hostname"), command);
  await_turn();
  while (reserve(own()) < 0) ++number_;
  release();
}

// Otherwise a name that another start holds for a moment would pass for a living twin's. That start may be
// stalled, so the wait ends.
void LastingName::await_turn() {
  for (int tries = 0; tries < 200 && !hold(stem_); ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

bool LastingName::hold(const std::string& name) {
  const int held = reserve(name);
  if (held >= 0) held_.push_back(held);
  return held >= 0;
}

// nbdkit outlives SIGTERM for as long as it has a client. So each twin also reserves a name that says where
// it listens, and a later one that listens there has replaced it.
std::vector<std::string> LastingName::hold_predecessors() {
  const std::string addresses = listening_addresses();
  const std::string place = fmt::format("@{:x}", std::hash<std::string>{}(mounts_ + addresses));
  await_turn();
  reserve(own() + place);
  std::vector<std::string> names;
  for (unsigned twin = 0; twin < kKnownTwins; ++twin) {
    if (twin == number_) continue;
    if (hold(name_of(twin)) || (!addresses.empty() && !hold(name_of(twin) + place)))
      names.push_back(name_of(twin));
  }
  return names;
}

void LastingName::release() {
  for (const int held : std::exchange(held_, {})) close(held);
}

}  // namespace pagepool
