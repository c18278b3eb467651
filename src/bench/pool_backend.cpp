#include "bench/pool_backend.h"

#include <mutex>

#include "base/check.h"
#include "bench/options.h"

namespace pagepool::bench {
namespace {

class PoolHosts final : public HostGroup {
 public:
  PoolHosts(Options options, Region region, uint64_t count) : region_(std::move(region)) {
    options.context = context_;
    options.max_in_flight = kMaxDepth;
    for (uint64_t i = 0; i < count; ++i) clients_.push_back(std::make_unique<Client>(options));
  }

  void open(uint32_t host) override { clients_[host]->open_region(region_.name); }

  void submit(uint32_t host, Request& request) override {
    request.region = region_.id;
    const size_t started = clients_[host]->submit({&request, 1}, collect_);
    POOL_CHECK(started == 1, "host {} is full with fewer than {} accesses", host, kMaxDepth);
  }

  void poll(Duration timeout, std::vector<Request*>& done) override {
    take_completed(done);
    context_->poll(done.empty() ? timeout : 0ns);
    take_completed(done);
  }

  void run(uint32_t host, Request& request) override {
    request.region = region_.id;
    clients_[host]->run(request);
  }

  void renew(uint32_t host) override {
    try {
      clients_[host]->renew();
    } catch (const Error&) {
      // The host's next access reports the same trouble, and is counted.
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

std::unique_ptr<HostGroup> PoolBackend::connect(Range hosts) {
  return std::make_unique<PoolHosts>(options_, region_, hosts.size());
}

}  // namespace pagepool::bench
