#pragma once

#include "service/http/http_server.h"

namespace pagepool {

/// The read-only page at "/", and the "/status.json" that it polls. `status` gives the directory's.
[[nodiscard]] HttpPages dashboard_pages(std::function<std::string()> status);

}  // namespace pagepool
