#include "pool_memory.h"

#include <fmt/core.h>

#include "interruption.h"

namespace pagepool::assembler {
namespace {

/// The library retries inside a call's timeout, so a long one is all that a drain or a failover needs.
Options patient(const std::string& config) { return {.config = config, .timeout = std::chrono::minutes(1)}; }

}  // namespace

PoolMemory::PoolMemory(const std::string& config, uint64_t pages)
    : client_(patient(config)),
      region_(client_.create_region(fmt::format("assemble-{}", client_.id()), pages)),
      owned_(true) {}

PoolMemory::PoolMemory(const std::string& config, const std::string& name)
    : client_(patient(config)), region_(client_.open_region(name)) {}

PoolMemory::~PoolMemory() {
  try {
    if (owned_) client_.drop_region(region_.name);
  } catch (const Error& error) {
    fmt::print(stderr, "assemble: region {} is left behind: {}\n", region_.name, error.what());
  }
}

void PoolMemory::run(std::span<Request> batch) {
  throw_if_interrupted();
  if (client_.run(batch)) return;
  bool expired = false;
  for (const Request& request : batch) {
    if (request.status == Status::lease_expired) {
      expired = true;
    } else if (!request.ok() && request.status != Status::conflict) {
      throw Error(request.status,
                  fmt::format("page {} of {}: {}", request.page, region_.name, to_string(request.status)));
    }
  }
  if (expired) {
    // Somebody may have taken over our chunk meanwhile. That is harmless: each page takes a chunk once.
    fmt::print(stderr, "host {} renews its expired lease\n", client_.id());
    client_.renew();
  }
}

}  // namespace pagepool::assembler
