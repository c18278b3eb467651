#include "cli/agent/state_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "pagepool/pagepool.hpp"
#include "protocol/codec.h"

namespace pagepool {
namespace {

/// An address is the agent's alone only within its network namespace, and several may share the folder.
std::string file_name(const Address& agent) {
  struct stat network {};
  stat("/proc/self/ns/net", &network);
  std::string name = fmt::format("{}.{}", agent.hostname.substr(1), network.st_ino);
  std::ranges::replace(name, '/', '.');
  return name;
}

/// Anybody may write in the folder, and so take the usual name first.
std::filesystem::path other_name(const std::filesystem::path& usual) {
  return fmt::format("{}+{:016x}", usual.string(), random_value<uint64_t>());
}

/// The file that our own user has under such a name, or else `usual`.
std::filesystem::path name_in_use(const std::filesystem::path& usual) {
  const size_t size = other_name(usual).string().size();
  std::error_code error;
  for (std::filesystem::directory_iterator entry(usual.parent_path(), error), end; entry != end;
       entry.increment(error)) {
    std::string path = entry->path();
    if (struct stat facts{}; path.size() == size && path.starts_with(usual.string() + '+') &&
                             lstat(path.c_str(), &facts) == 0 && facts.st_uid == geteuid())
      return path;
  }
  return usual;
}

}  // namespace

AgentStateFile::AgentStateFile(const std::filesystem::path& folder, const Address& agent, Endpoint::Log log)
    : usual_(folder / file_name(agent)), path_(name_in_use(usual_)), log_(std::move(log)) {}

AgentState AgentStateFile::load() const {
  const Descriptor file(open(path_.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file) return {};
  std::optional<AgentState> state;
  // Anybody may write in the folder.
  if (struct stat facts{};
      fstat(file.get(), &facts) == 0 && facts.st_uid == geteuid() && S_ISREG(facts.st_mode)) {
    std::vector<std::byte> bytes(facts.st_size);
    if (read_fully(file, bytes, path_) == bytes.size()) state = codec::decode<AgentState>(bytes);
  }
  const auto has_id = [](const agent::SavedState& thread) { return thread.enrolled.client != ClientId{}; };
  if (state && !state->threads.empty() && std::ranges::all_of(state->threads, has_id)) return *state;
  log_(fmt::format("ignoring {}, which is damaged or another user's", path_.string()));
  return {};
}

void AgentStateFile::write(std::string_view text) {
  try {
    write_text(path_, text);
  } catch (const Error&) {
    const std::filesystem::path other = other_name(usual_);
    write_text(other, text);
    remove();
    path_ = other;
  }
}

bool AgentStateFile::save(const AgentState& state) {
  try {
    write(codec::encode(state));
    failing_ = false;
  } catch (const Error& error) {
    if (!std::exchange(failing_, true))
      log_(fmt::format("{}. After a restart, this machine's programs will have to wait for a directory",
                       error.what()));
  }
  return !failing_;
}

void AgentStateFile::remove() const { unlink(path_.c_str()); }

}  // namespace pagepool
