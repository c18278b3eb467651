// Chooses between designs that are being measured against each other.
#pragma once

#include <cstdlib>
#include <string_view>

namespace pagepool {

inline const std::string_view kTried = std::getenv("PAGEPOOL_TRY") != nullptr ? std::getenv("PAGEPOOL_TRY") : "";
inline const bool kTryWholePageChecks = kTried == "whole";
inline const bool kTrySendingSteps = kTried == "steps";

}  // namespace pagepool
