// Linux's VMClock device, which is a page that the hypervisor writes.
#pragma once

#include <functional>
#include <string_view>

#include "protocol/generation.h"

namespace pagepool {

/// The present one, by /dev/vmclock0, or the file that $PAGEPOOL_VMCLOCK names. `log` is told if that exists
/// and cannot be read. The page stays mapped, also in a forked process.
[[nodiscard]] Generation own_generation(const std::function<void(std::string_view)>& log);

}  // namespace pagepool
