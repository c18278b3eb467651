#pragma once

#include <memory>

#include "tests/directory/stage.h"

namespace pagepool {

/// A stage on which programs may differ in their format levels.
class MixedStage : public Stage {
 protected:
  /// It sees `handshakes`, which the test fills in as the runtime would.
  FakeProcess& add_directory_with(Levels levels) {
    FakeProcess& process = add_directory();
    std::destroy_at(&process.directory);
    std::construct_at(&process.directory, process.network, process, settings, "mixed",
                      1000 + 2 * processes.size(), handshakes, levels);
    return process;
  }

  /// As start(), in a pool that was made at `level` and whose programs are now all of this release.
  void start_at(uint32_t level, size_t servers, const ServerOptions& options = {}) {
    FakeProcess& first = add_directory_with({level, level});
    run_until([&] { return find_leader() != nullptr; });
    first.running = false;
    start(0);
    run_until([&] { return find_leader() != nullptr; });
    for (size_t index = 0; index < servers; ++index) add_server("s" + std::to_string(index), options);
    run_for(1s);
  }

  Handshakes handshakes;
};

}  // namespace pagepool
