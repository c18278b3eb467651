#include "lasting_name.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <filesystem>
#include <fstream>

#include "pagepool/pagepool.hpp"

namespace pagepool {
namespace {

std::string first_line_of(const std::string& path) {
  std::string line;
  if (!std::getline(std::ifstream(path), line)) throw Error(Status::invalid, "cannot read " + path);
  return line;
}

}  // namespace

// The kernel frees an abstract address when its process ends, and each network namespace has its own.
std::string take_lasting_name() {
  const size_t command = std::hash<std::string>{}(
      first_line_of("/proc/sys/kernel/random/boot_id") +
      std::filesystem::read_symlink("/proc/self/ns/net").string() + first_line_of("/proc/self/cmdline"));
  const std::string host = first_line_of("/proc/sys/kernel/hostname");
  const int held = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  for (unsigned twin = 0; held >= 0; ++twin) {
    std::string name = fmt::format("{:.32}:nbdkit-{:x}-{}", host, command, twin);
    sockaddr_un address{.sun_family = AF_UNIX};
    name.copy(&address.sun_path[1], name.size());
    if (bind(held, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return name;
    if (errno != EADDRINUSE) break;
  }
  throw Error(Status::invalid, "cannot reserve a name: " + std::generic_category().message(errno));
}

}  // namespace pagepool
