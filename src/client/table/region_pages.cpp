#include "client/table/region_pages.h"

#include <fmt/core.h>

#include <thread>

#include "client/driver.h"
#include "runtime/units.h"

namespace pagepool::hashing {
namespace {

Options for_table(Options options, std::chrono::microseconds patience) {
  options.timeout = patience;
  options.max_in_flight = std::max<size_t>(options.max_in_flight, 4096);
  return options;
}

}  // namespace

template <typename Call>
auto RegionPages::with_lease(const Call& call) {
  for (;; client_.renew()) {
    try {
      return call();
    } catch (const Error& error) {
      if (error.status() != Status::lease_expired) throw;
    }
  }
}

template <typename Call>
auto RegionPages::insist(const Call& call) {
  for (const auto deadline = std::chrono::steady_clock::now() + patience_;;) {
    try {
      return with_lease(call);
    } catch (const Error& error) {
      if (error.status() != Status::unavailable || std::chrono::steady_clock::now() > deadline) throw;
    }
    std::this_thread::sleep_for(50ms);
  }
}

RegionPages::RegionPages(std::string_view name, const Options& options, IfMissing if_missing)
    : patience_(std::clamp<std::chrono::microseconds>(options.timeout, 1min, 24h)),
      client_(for_table(options, patience_)) {
  client_.limit_cache(size_t{1} << 30U);
  region_ = insist([&] {
    try {
      if (if_missing == IfMissing::kCreate) return client_.create_region(name, 1);
    } catch (const Error& error) {
      if (error.status() != Status::exists) throw;
    }
    return client_.open_region(name);
  });
  known_pages_ = region_.pages;
}

void RegionPages::run(std::span<Request> batch) {
  for (Request& request : batch) request.region = region_.id;
  if (client_.run_anew(batch)) return;
  Context::Impl::throw_if_interrupted();
  bool has_lapsed = false;
  for (const Request& request : batch) {
    if (request.status == Status::lease_expired) has_lapsed = true;
    // What follows a failure on the same page gives `retry`.
    if (request.finished() || has_lapsed) continue;
    throw Error(request.status, fmt::format("table {}: {}", region_.name, client_.explain(request)));
  }
  if (has_lapsed) insist([&] { client_.renew(); });
}

void RegionPages::grow(uint64_t pages) {
  if (pages <= known_pages_) return;
  try {
    known_pages_ = insist([&] { return client_.grow(region_, pages).pages; });
  } catch (const Error& error) {
    throw Error(error.status(), fmt::format("table {} cannot grow to {}, and keeps all that was stored: {}",
                                            region_.name, format_size(pages * kPageSize), error.what()));
  }
}

void RegionPages::seal() {
  insist([&] { client_.seal(region_); });
}

void RegionPages::drop() {
  with_lease([&] { client_.drop(region_); });
}

}  // namespace pagepool::hashing
