#include "bench/pool_backend.h"

#include <mutex>

#include "base/check.h"
#include "bench/options.h"

namespace pagepool::bench {
namespace {

class PoolClients final : public ClientGroup {
 public:
  PoolClients(Options options, Region region, Range clients, const PoolBackend::Usher& usher)
      : region_(std::move(region)) {
    options.context = context_;
    options.max_in_flight = kMaxDepth;
    for (uint64_t client = clients.first; client < clients.end; ++client) {
      if (usher) usher(client);
      clients_.push_back(std::make_unique<Client>(options));
    }
  }

  void open(uint32_t client) override { clients_[client]->open_region(region_.name); }

  void submit(uint32_t client, Request& request) override {
    request.region = region_.id;
    const size_t started = clients_[client]->submit({&request, 1}, collect_);
    POOL_CHECK(started == 1, "client {} is full with fewer than {} accesses", client, kMaxDepth);
  }

  void poll(Duration timeout, std::vector<Request*>& done) override {
    take_completed(done);
    context_->poll(done.empty() ? timeout : 0ns);
    take_completed(done);
  }

  void run(uint32_t client, Request& request) override {
    request.region = region_.id;
    clients_[client]->run(request);
  }

  void renew(uint32_t client) override {
    try {
      clients_[client]->renew();
    } catch (const Error&) {
      // The client's next access reports the same trouble, and is counted.
    }
  }

 private:
  void take_completed(std::vector<Request*>& done) {
    const std::lock_guard lock(mutex_);
    done.insert(done.end(), completed_.begin(), completed_.end());
    completed_.clear();
  }

  Region region_;
  std::mutex mutex_;  ///< The Context's own thread runs completions whenever ours is away for long.
  std::vector<Request*> completed_;
  Completion collect_ = [this](Request& request) {
    const std::lock_guard lock(mutex_);
    completed_.push_back(&request);
  };
  std::shared_ptr<Context> context_ = std::make_shared<Context>();
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace

std::unique_ptr<ClientGroup> PoolBackend::connect(Range clients) {
  return std::make_unique<PoolClients>(options_, region_, clients, usher_);
}

}  // namespace pagepool::bench
