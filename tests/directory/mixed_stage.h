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

  Handshakes handshakes;
};

}  // namespace pagepool
