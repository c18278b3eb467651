#pragma once

#include "cli/daemon.h"
#include "cli/local/pool_folder.h"

namespace pagepool {

/// Starts `processes`, and returns when each listens and the directory says that each server is up.
/// Throws if one of them exits, `timeout` passes or a signal comes. The error ends with that process's last
/// words. A `timeout` of zero waits for nothing.
void start_and_wait(const PoolFolder& folder, std::span<const LocalProcess> processes, Duration timeout,
                    const StopSignals& signals);

}  // namespace pagepool
