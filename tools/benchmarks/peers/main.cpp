// Puts the load of `pagepool bench` on the stores that the pool is compared with, or on a share of a region.
#include <array>
#include <cstdlib>

#include "bench/pool_backend.h"
#include "cli/load_command.h"
#include "pagepool/pagepool.hpp"
#include "peers/floor.h"
#include "peers/share.h"
#include "peers/valkey.h"
#include "runtime/require.h"
#include "runtime/units.h"

namespace pagepool::peers {
namespace {

struct Store {
  std::vector<Address> servers;
  uint32_t pages = 0;
  LoadCommand command;
};

std::shared_ptr<Store> declare_store(const Command& command, const std::string& servers_help) {
  auto store = std::make_shared<Store>();
  Command::Target servers(
      "HOST:PORT", "", [store](const std::string& text) { store->servers.push_back(parse_address(text)); });
  servers.repeats = true;
  const Command::Target pages("N", "", [store](const std::string& text) {
    store->pages = parse_count(text, UINT32_MAX);
    if (store->pages == 0) throw Error(Status::invalid, "a store needs a page");
  });
  command.required("--server", servers, servers_help)
      .required("--store-pages", pages, "Pages in the whole store");
  return store;
}

void declare_floor_server(const Command& program) {
  const Command command = program.subcommand("floor-server", "Run one thread of the bare TCP store");
  const auto store = declare_store(command, "Where to listen, and then once for each backup");
  command.run([store](const Invocation& /*call*/) -> Exit {
    if (store->servers.size() < 2) throw Error(Status::invalid, "give --server twice or more");
    serve_floor(store->servers[0], {store->servers.begin() + 1, store->servers.end()}, store->pages);
  });
}

void declare_floor(const Command& program) {
  const Command command = program.subcommand("floor", "Put load on the bare TCP store");
  const auto store = declare_store(command, "Once for each server");
  store->command.declare(command);
  command.run([store](const Invocation& call) {
    return store->command.run(call, *floor_backend(store->servers, store->pages));
  });
}

void declare_valkey(const Command& program) {
  const Command command = program.subcommand("valkey", "Put load on a Valkey Cluster");
  const auto store = declare_store(command, "Any node, which must be on this machine");
  store->command.declare(command);
  command.run([store](const Invocation& call) {
    return store->command.run(call, *valkey_backend(store->servers[0].port, store->pages));
  });
}

struct ShareOptions {
  std::string region;
  double from = 0;
  double to = 1;
  std::vector<std::string> agents;
  LoadCommand command;
};

void declare_share(const Command& program) {
  const auto options = std::make_shared<ShareOptions>();
  const Command command =
      program.subcommand("share", "Put load on a share of a pool's region, overwriting whatever it holds")
          .required("--region", options->region, "A scratch region")
          .option("--from", options->from, "Where the share begins, as a fraction of the region")
          .option("--to", options->to, "Where it ends")
          .option("--agent", options->agents,
                  "Once for each agent that has an even part of the clients as guests");
  options->command.declare(command);
  command.run([options](const Invocation& call) {
    require(options->agents.empty() || options->command.load.threads == 1, "--agent needs one thread");
    const auto choose_agent = [&agents = options->agents](uint64_t client) {
      // NOLINTNEXTLINE(concurrency-mt-unsafe): only a thread that connects reads it.
      if (!agents.empty()) setenv("PAGEPOOL_AGENT", agents[client % agents.size()].c_str(), 1);
    };
    choose_agent(0);
    const Options client{.config = call.config_path};
    bench::PoolBackend whole(client, Client(client).open_region(options->region), nullptr, choose_agent);
    Share share(whole, options->from, options->to);
    return options->command.run(call, share);
  });
}

}  // namespace
}  // namespace pagepool::peers

int main(int count, char** arguments) {
  using namespace pagepool::peers;
  constexpr std::array kDeclarations{declare_floor_server, declare_floor, declare_valkey, declare_share};
  return pagepool::run_program(std::span(arguments, count), kDeclarations);
}
