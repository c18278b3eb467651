#include "pool_memory.h"

#include <fmt/core.h>

#include <algorithm>
#include <exception>
#include <thread>
#include <utility>

#include "interruption.h"
#include "job.h"

namespace pagepool::assembler {
namespace {

/// A smaller table takes only its own size, and a larger one is walked more slowly.
constexpr size_t kCacheBytes = size_t{2} << 30U;

constexpr std::chrono::minutes kPatience{1};

/// The library retries inside a call's timeout, so a long one is all that a drain or a failover needs.
Options patient(const std::string& config) {
  return {.config = config, .timeout = kPatience, .max_in_flight = 16384};
}

std::string or_new(const std::string& name, const Client& client) {
  return name.empty() ? fmt::format("assemble-{}", client.id()) : name;
}

void renew(Client& client) {
  fmt::print(stderr, "client {} renews its expired lease\n", client.id());
  client.renew();
}

/// Makes `call` again after each pause that costs the lease. A save or a restore then goes on where it was.
template <typename Call>
auto through_pauses(Client& client, const Call& call) {
  for (;; renew(client)) {
    try {
      return call();
    } catch (const Error& error) {
      if (error.status() != Status::lease_expired) throw;
    }
  }
}

/// Makes `call` again while a failover makes the pool `unavailable`. It must be safe to repeat.
template <typename Call>
auto through_outages(const Call& call) {
  using Clock = std::chrono::steady_clock;
  bool has_failed = false;
  for (const auto deadline = Clock::now() + kPatience;; throw_if_interrupted()) {
    const auto began = Clock::now();
    try {
      return call();
    } catch (const Error& error) {
      // A try that began in time may have been suspended, so only a later one ends the job.
      if (error.status() != Status::unavailable || began > deadline) throw;
      if (!std::exchange(has_failed, true)) fmt::print(stderr, "the job is waiting: {}\n", error.what());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

template <typename Call>
auto through_outages(Client& client, const Call& call) {
  return through_outages([&] { return through_pauses(client, call); });
}

Region create(Client& client, const std::string& name, uint64_t pages) {
  return through_pauses(client, [&] { return client.create_region(name, pages); });
}

[[noreturn]] void refuse_as_taken(const std::string& name) {
  throw Error(Status::exists,
              fmt::format("a region named {} exists already. If its job has ended, drop it", name));
}

Region restore(Client& client, const std::string& folder, const std::string& name) {
  // A restore would succeed on a region that nobody has written since, and this job would then drop it.
  if (std::ranges::count(client.list_regions(), name, &Region::name) > 0) refuse_as_taken(name);
  through_pauses(client, [&] { return client.restore(folder, name); });
  return client.open_region(name);
}

}  // namespace

PoolMemory::PoolMemory(const std::string& config, const std::string& name, uint64_t pages)
    : client_(patient(config)), region_(create(client_, or_new(name, client_), pages)), owned_(true) {}

PoolMemory::PoolMemory(const std::string& config, const std::string& name, const std::string& folder)
    : client_(patient(config)), region_(restore(client_, folder, or_new(name, client_))), is_claiming_(true) {
  // Two restores that overlap both succeed.
  if (!Job::claim(*this, client_.id())) refuse_as_taken(region_.name);
  is_claiming_ = false;
  owned_ = true;
}

PoolMemory::PoolMemory(const std::string& config, const std::string& name)
    : client_(through_outages([&] { return Client(patient(config)); })),
      region_(through_outages(client_, [&] { return client_.open_region(name); })) {
  client_.limit_cache(kCacheBytes);
}

PoolMemory::~PoolMemory() {
  // A drop names the region's id, so it is safe to repeat. A job that has failed does not wait.
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  while (owned_) {
    try {
      through_pauses(client_, [&] { client_.drop(region_); });
      return;
    } catch (const Error& error) {
      if (error.status() == Status::no_region) return;
      owned_ = error.status() == Status::unavailable && std::uncaught_exceptions() == 0 &&
               std::chrono::steady_clock::now() < deadline;
      fmt::print(stderr, "assemble: region {} is {}: {}\n", region_.name,
                 owned_ ? "not dropped yet" : "left behind", error.what());
    }
  }
}

void PoolMemory::grow(uint64_t pages) {
  if (pages > region_.pages) region_ = through_outages(client_, [&] { return client_.grow(region_, pages); });
}

void PoolMemory::seal() {
  through_outages(client_, [&] { client_.seal(region_); });
}

std::unique_ptr<PoolMemory> PoolMemory::create_another(const std::string& config, const std::string& name,
                                                       uint64_t pages) {
  bool has_tried = false;
  return through_outages(client_, [&] {
    for (const Region& leftover : client_.list_regions()) {
      // Only while this job's own region is there can the other not be a successor's.
      if (leftover.name == name && client_.open_region(region_.name).id == region_.id) client_.drop(leftover);
    }
    try {
      return std::make_unique<PoolMemory>(config, name, pages);
    } catch (const Error& error) {
      if (!std::exchange(has_tried, true) || error.status() != Status::exists) throw;
      throw Error(Status::unavailable, error.what());  // An earlier try may have worked late.
    }
  });
}

bool PoolMemory::save(const std::string& folder) {
  try {
    const auto stop_if_interrupted = [](uint64_t /*done*/, uint64_t /*total*/) { throw_if_interrupted(); };
    const CheckpointOptions options{.progress = stop_if_interrupted};
    return through_pauses(client_,
                          [&] { return client_.checkpoint(region_.name, folder, options).complete; });
  } catch (const Error& error) {
    if (error.status() != Status::conflict) throw;
    return false;
  }
}

void PoolMemory::run(std::span<Request> batch) {
  if (!is_claiming_) throw_if_interrupted();
  if (client_.run_anew(batch)) return;
  bool expired = false;
  for (const Request& request : batch) {
    if (request.status == Status::lease_expired) {
      expired = true;
    } else if (!request.finished() && !expired) {
      throw Error(request.status, fmt::format("{}: {}", region_.name, client_.explain(request)));
    }
  }
  // Somebody may have taken over our chunk meanwhile. That is harmless: the table then refuses our batch.
  if (expired) renew(client_);
}

}  // namespace pagepool::assembler
