#pragma once

#include <functional>

#include "bench/backend.h"
#include "pagepool/pagepool.hpp"

namespace pagepool::bench {

/// A region of a pool, reached through the public library with one Context for each thread.
class PoolBackend final : public Backend {
 public:
  /// The library does not show where pages are, so the caller supplies pages_on().
  using Locator = std::function<RangeMap<Holding>(const std::string& server)>;
  /// Is given each client's number, just before that client connects.
  using Usher = std::function<void(uint64_t client)>;

  PoolBackend(Options options, Region region, Locator locator, Usher usher = {})
      : options_(std::move(options)),
        region_(std::move(region)),
        locator_(std::move(locator)),
        usher_(std::move(usher)) {}

  [[nodiscard]] uint64_t pages() const override { return region_.pages; }
  [[nodiscard]] bool has_versions() const override { return true; }
  [[nodiscard]] std::unique_ptr<ClientGroup> connect(Range clients) override;
  [[nodiscard]] RangeMap<Holding> pages_on(const std::string& server) override { return locator_(server); }

 private:
  Options options_;
  Region region_;
  Locator locator_;
  Usher usher_;
};

}  // namespace pagepool::bench
