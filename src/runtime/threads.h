#pragma once

#include <functional>
#include <thread>

namespace pagepool {

/// Runs `work` on a new thread that takes none of the program's signals.
[[nodiscard]] std::thread start_quiet_thread(std::function<void()> work);

/// The same, for a thread that nobody joins.
void start_detached_thread(std::function<void()> work);

}  // namespace pagepool
