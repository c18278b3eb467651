// Puts the load of `pagepool bench` on the stores that the pool is compared with. All are on loopback.
#include <array>

#include "cli/load_command.h"
#include "pagepool/pagepool.hpp"
#include "peers/floor.h"
#include "peers/valkey.h"
#include "runtime/units.h"

namespace pagepool::peers {
namespace {

struct Store {
  std::vector<uint16_t> ports;
  uint32_t pages = 0;
  LoadCommand command;
};

std::shared_ptr<Store> declare_store(const Command& command, const std::string& ports_help) {
  auto store = std::make_shared<Store>();
  Command::Target ports(
      "N", "", [store](const std::string& text) { store->ports.push_back(parse_count(text, UINT16_MAX)); });
  ports.repeats = true;
  const Command::Target pages("N", "", [store](const std::string& text) {
    store->pages = parse_count(text, UINT32_MAX);
    if (store->pages == 0) throw Error(Status::invalid, "a store needs a page");
  });
  command.required("--port", ports, ports_help).required("--store-pages", pages, "Pages in the whole store");
  return store;
}

void declare_floor_server(const Command& program) {
  const Command command = program.subcommand("floor-server", "Run one thread of the bare TCP store");
  const auto store = declare_store(command, "Twice: the port to listen on, then the backup's");
  command.run([store](const Invocation& /*call*/) -> Exit {
    if (store->ports.size() != 2) throw Error(Status::invalid, "give --port twice");
    serve_floor(store->ports[0], store->ports[1], store->pages);
  });
}

void declare_floor(const Command& program) {
  const Command command = program.subcommand("floor", "Put load on the bare TCP store");
  const auto store = declare_store(command, "Once for each server");
  store->command.declare(command);
  command.run([store](const Invocation& call) {
    return store->command.run(call, *floor_backend(store->ports, store->pages));
  });
}

void declare_valkey(const Command& program) {
  const Command command = program.subcommand("valkey", "Put load on a Valkey Cluster");
  const auto store = declare_store(command, "Any node's port");
  store->command.declare(command);
  command.run([store](const Invocation& call) {
    return store->command.run(call, *valkey_backend(store->ports[0], store->pages));
  });
}

}  // namespace
}  // namespace pagepool::peers

int main(int count, char** arguments) {
  using namespace pagepool::peers;
  constexpr std::array kDeclarations{declare_floor_server, declare_floor, declare_valkey};
  return pagepool::run_program(std::span(arguments, count), kDeclarations);
}
