// Serves a region over NBD: nbdkit -U SOCKET nbdkit-pagepool-plugin.so config=FILE region=NAME
#define NBDKIT_API_VERSION 2
#define THREAD_MODEL NBDKIT_THREAD_MODEL_PARALLEL
#include <nbdkit-plugin.h>

#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <cctype>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <memory>
#include <string>

#include "region_export.h"

namespace pagepool {
namespace {

struct Plugin {
  /// Disks do not ask to be tried again, so the library must wait out any drain or failover.
  Options options{.timeout = std::chrono::minutes(1)};
  std::string region;
  std::string writer;  ///< Empty for the region's only one.
  /// Lets several connections to a Unix socket write and flush, as multi-conn needs. It is off because a
  /// tunnel to that socket would hide a hang-up. Turn it on if there is none:
  /// journal/bugs/nbd-tunnel-hides-a-hang-up.md.
  bool is_direct = false;
  // NBD has no keys, so whoever reaches a port has the region.
  bool serves_other_users = false;
  bool serves_other_machines = false;
  std::unique_ptr<RegionExport> served;
  std::atomic<bool> has_had_writer = false;
};

Plugin& plugin() {
  static Plugin instance;
  return instance;
}

using Connection = BlockDevice::Connection;

/// Whether this thread has accepted a client, and failed none of its requests. Any other open is a filter's,
/// under a connection whose past the new handle would not know.
thread_local bool is_new_client = false;

/// nbdkit knows which connection is meant by the thread that asks. The family is AF_UNSPEC if it cannot tell.
sockaddr_storage peer_address() {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  return nbdkit_peer_name(reinterpret_cast<sockaddr*>(&address), &size) == 0 ? address : sockaddr_storage{};
}

Connection::Peer find_peer() {
  const bool is_direct = plugin().is_direct && peer_address().ss_family == AF_UNIX;
  return is_direct ? Connection::Peer::local : Connection::Peer::remote;
}

bool is_loopback(const sockaddr_storage& address) {
  if (address.ss_family == AF_INET)
    return ntohl(reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr) >> IN_CLASSA_NSHIFT ==
           IN_LOOPBACKNET;
  return address.ss_family == AF_INET6 &&
         IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(address).sin6_addr);
}

/// nbdkit refuses even an empty sleep once a hang-up has arrived, however many bytes before it are unread.
bool has_hung_up() { return nbdkit_nanosleep(0, 0) != 0; }

template <typename Call>
int guarded(const Call& call) noexcept {
  try {
    call();
    return 0;
  } catch (const std::exception& error) {
    const auto* ours = dynamic_cast<const Error*>(&error);
    nbdkit_error("%s", error.what());
    const Status status = ours != nullptr ? ours->status() : Status::invalid;
    const int refusal = status == Status::sealed ? EROFS : EIO;
    nbdkit_set_error(status == Status::no_space ? ENOSPC : refusal);
    return -1;
  }
}

bool parse_switch(const std::string& name, const char* value) {
  const int is_on = nbdkit_parse_bool(value);
  if (is_on < 0) throw Error(Status::invalid, name + "= takes true or false");
  return is_on != 0;
}

std::string parse_writer(std::string_view name) {
  const auto is_allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  if (name.empty() || name.size() > 64 || !std::ranges::all_of(name, is_allowed))
    throw Error(Status::invalid, "writer= takes 1 to 64 letters, digits, dots, hyphens or underscores");
  return std::string(name);
}

int configure(const char* key, const char* value) {
  return guarded([&, name = std::string(key)] {
    if (name == "config") {
      // nbdkit changes directory when it goes into the background.
      plugin().options.config = std::filesystem::absolute(value);
    } else if (name == "region") {
      plugin().region = value;
    } else if (name == "timeout") {
      unsigned seconds = 0;
      if (nbdkit_parse_unsigned(key, value, &seconds) != 0 || seconds == 0) {
        throw Error(Status::invalid, "timeout= takes a whole number of seconds, at least 1");
      }
      plugin().options.timeout = std::chrono::seconds(seconds);
    } else if (name == "writer") {
      plugin().writer = parse_writer(value);
    } else if (name == "direct") {
      plugin().is_direct = parse_switch(name, value);
    } else if (name == "other_users") {
      plugin().serves_other_users = parse_switch(name, value);
    } else if (name == "other_machines") {
      plugin().serves_other_machines = parse_switch(name, value);
    } else {
      throw Error(Status::invalid, "unknown parameter " + name +
                                       "; give config=, region=, timeout=, writer=, direct=, "
                                       "other_users= or other_machines=");
    }
  });
}

/// With -u, nbdkit becomes another user before after_fork(), who may not be able to read the pool's file.
std::string keep_in_memory(const std::string& path) {
  const int memory = memfd_create("pagepool-config", MFD_CLOEXEC);
  std::string kept = "/proc/self/fd/" + std::to_string(memory);
  if (memory < 0 || !(std::ofstream(kept) << std::ifstream(path).rdbuf() << std::flush))
    throw Error(Status::invalid, "cannot keep a copy of " + path);
  return kept;
}

/// Tries the parameters while errors still reach the terminal. No thread may outlive this, as a fork follows.
int get_ready() {
  const char* inherited = std::getenv("PAGEPOOL_CONFIG");  // NOLINT(concurrency-mt-unsafe): no threads yet
  if (plugin().options.config.empty() && inherited != nullptr && configure("config", inherited) != 0)
    return -1;
  return guarded([] {
    if (plugin().region.empty()) throw Error(Status::invalid, "give the region to serve: region=NAME");
    Options options = plugin().options;
    options.context = std::make_shared<Context>();
    const BlockDevice trial(options, plugin().region);
    plugin().options.config = keep_in_memory(options.config);
  });
}

int after_fork() {
  // From here on that bounds the renewal of a lease, which is part of an access.
  plugin().options.directory_timeout = std::chrono::ceil<std::chrono::milliseconds>(plugin().options.timeout);
  return guarded([] {
    plugin().options.context = std::make_shared<Context>();
    plugin().served = std::make_unique<RegionExport>(plugin().options, plugin().region, plugin().writer);
    plugin().options.context.reset();
  });
}

int admit_peer(int /*read_only*/) {
  is_new_client = true;
  return guarded([] {
    const sockaddr_storage peer = peer_address();
    if (peer.ss_family == AF_UNIX || plugin().serves_other_machines) return;
    if (is_loopback(peer) && plugin().serves_other_users) return;
    throw Error(
        Status::denied,
        "refused a client that did not come by a Unix socket. To serve the region on loopback to every "
        "user of this machine, give other_users=true. To serve anyone who can reach nbdkit, give "
        "other_machines=true");
  });
}

void* open_connection(int read_only) {
  std::unique_ptr<Connection> handle;
  guarded([&] {
    if (!is_new_client && plugin().has_had_writer) {
      throw Error(Status::invalid,
                  "a filter such as retry may not reopen a connection, since it would send a refused write "
                  "again. Leave the filter out: requests already wait for timeout=");
    }
    RegionExport& served = *plugin().served;
    BlockDevice& device = read_only != 0 || served.is_sealed() ? served.reader() : served.writer();
    if (&device != &served.reader()) plugin().has_had_writer = true;
    handle = std::make_unique<Connection>(device, has_hung_up, find_peer());
  });
  return handle.release();
}

int can_write(void* handle) {
  return &static_cast<Connection*>(handle)->device() != &plugin().served->reader() ? 1 : 0;
}

template <typename Call>
int serve(const Call& request) noexcept {
  const int result = guarded(request);
  if (result != 0) is_new_client = false;
  return result;
}

int read_bytes(void* handle, void* buffer, uint32_t count, uint64_t offset, uint32_t /*flags*/) {
  return serve([&] {
    static_cast<Connection*>(handle)->device().read(offset, {static_cast<std::byte*>(buffer), count});
  });
}

int write_bytes(void* handle, const void* buffer, uint32_t count, uint64_t offset, uint32_t /*flags*/) {
  return serve([&] {
    static_cast<Connection*>(handle)->write(offset, {static_cast<const std::byte*>(buffer), count});
  });
}

int flush(void* handle, uint32_t /*flags*/) {
  return serve([&] { static_cast<Connection*>(handle)->flush(); });
}

int block_size(void* /*handle*/, uint32_t* minimum, uint32_t* preferred, uint32_t* maximum) {
  *minimum = 1;
  *preferred = kPageSize;
  *maximum = UINT32_MAX;
  return 0;
}

nbdkit_plugin describe() noexcept {
  nbdkit_plugin callbacks{};
  callbacks.name = "pagepool";
  callbacks.version = PAGEPOOL_VERSION;
  callbacks.config_help =
      "region=NAME          The region to serve (required).\n"
      "config=FILE          The pool's TOML file (default: $PAGEPOOL_CONFIG).\n"
      "timeout=SECONDS      How long a request may wait before it is an I/O error (default: 60).\n"
      "writer=NAME          Write beside nbdkits with other names, and take over from those with this one.\n"
      "direct=true          No tunnel leads to the Unix socket, so several connections may write.\n"
      "other_users=true     Serve every user of this machine on loopback, with no key.\n"
      "other_machines=true  Serve anyone who can reach nbdkit, with no key.";
  callbacks.config = configure;
  callbacks.get_ready = get_ready;
  callbacks.after_fork = after_fork;
  callbacks.cleanup = [] { plugin().served.reset(); };
  callbacks.preconnect = admit_peer;
  callbacks.open = open_connection;
  callbacks.close = [](void* handle) {
    std::unique_ptr<Connection>(static_cast<Connection*>(handle)).reset();
  };
  callbacks.get_size = [](void* /*handle*/) { return static_cast<int64_t>(plugin().served->size()); };
  callbacks.can_write = can_write;
  callbacks.block_size = block_size;
  callbacks.pread = read_bytes;
  callbacks.pwrite = write_bytes;  // nbdkit turns requests to write zeros into these. Trim is not offered.
  callbacks.flush = flush;
  // Nothing is cached: a write is on two servers when it returns, and every connection sees it.
  callbacks.can_fua = [](void* /*handle*/) { return NBDKIT_FUA_NATIVE; };
  // A client that spreads its writes over remote connections would have them shut each other out.
  callbacks.can_multi_conn = [](void* handle) {
    return static_cast<Connection*>(handle)->is_remote() ? 0 : 1;
  };
  return callbacks;
}

nbdkit_plugin registered = describe();

}  // namespace
}  // namespace pagepool

NBDKIT_REGISTER_PLUGIN(pagepool::registered)
