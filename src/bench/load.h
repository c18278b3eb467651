#pragma once

#include <atomic>
#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "bench/backend.h"
#include "bench/options.h"

namespace pagepool::bench {

/// Is told, in a line of text, when each phase ends and when the load is under way.
using Progress = std::function<void(const std::string&)>;

/// Connects, fills if asked, runs the load until its time is up or `stop` is set, and returns the results.
/// Throws Error(invalid) for bad options, and whatever the store throws.
[[nodiscard]] nlohmann::json run_load(Backend& backend, LoadOptions options, std::atomic<bool>& stop,
                                      const Progress& progress);

}  // namespace pagepool::bench
