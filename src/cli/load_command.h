// What `pagepool bench` shares with the program that puts the same load on other stores.
#pragma once

#include <string>

#include "bench/backend.h"
#include "bench/options.h"
#include "cli/command.h"

namespace pagepool {

struct LoadCommand {
  bench::LoadOptions load;
  std::string output;

  /// Makes `command` parse into this object.
  void declare(const Command& command);
  /// Runs the load until its time is up, or SIGINT or SIGTERM, and reports. It fails if an answer was wrong.
  [[nodiscard]] Exit run(const Invocation& call, bench::Backend& backend) const;
};

}  // namespace pagepool
