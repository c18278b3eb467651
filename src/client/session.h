#pragma once

#include <list>
#include <optional>
#include <vector>

#include "client/driver.h"
#include "host/host.h"
#include "runtime/cache_files.h"
#include "runtime/endpoint.h"

namespace pagepool {

/// A Host on a Context's loop, and the calls that wait for it. The Context's mutex guards all of it.
class Client::Impl final : private Machine {
 public:
  Impl(const Options& options, const Config& config, std::shared_ptr<Context> context);
  ~Impl() override;

  [[nodiscard]] const ForkGuard& guard() const { return driver_.guard(); }
  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] size_t places() const { return places_; }
  [[nodiscard]] Context* context() const { return context_.get(); }

  void join();
  void renew();
  std::vector<Region> call(RegionCall message);
  void run_unfinished(std::span<Request> batch);
  size_t submit(std::span<Request> requests, Completion done);
  void flush();
  void limit_cache(size_t bytes);

 private:
  /// Whom a request's cookie names.
  class Owner {
   public:
    virtual void on_finished(Request& request) = 0;

   protected:
    ~Owner() = default;
  };
  struct Batch;
  struct Job;
  struct Call {
    CallId id{};
    Waiter waiter;
    std::optional<CallResult> result;
  };

  // seals.cpp
  [[nodiscard]] CacheMemory cache_memory();
  /// Completes the reads that the cache can answer, without the lock. True if that leaves nothing to do.
  [[nodiscard]] bool read_cached(std::span<Request> batch) const;

  void start(Request& request, Owner& owner, FailedPages* batch, Instant now);
  [[nodiscard]] size_t free_places() const { return places_ - std::min(places_, taken_); }
  std::vector<Region> await(Context::Impl::Lock& lock, CallId id);
  void flush(Context::Impl::Lock& lock);

  void on_accept(LinkId link, Role role, Instant now) override { host_->on_accept(link, role, now); }
  void on_frame(LinkId link, const Frame& frame, Instant now) override { host_->on_frame(link, frame, now); }
  void on_close(LinkId link, CloseReason reason, Instant now) override { host_->on_close(link, reason, now); }
  Instant on_turn(Instant now) override;

  std::shared_ptr<Context> context_;
  Context::Impl& driver_;
  size_t cache_bytes_ = size_t{256} << 20U;
  std::optional<MappedMemory> own_cache_;
  BorrowedCache agents_cache_;
  // Optional so that they can come and go under the lock.
  std::optional<Endpoint> endpoint_;
  std::optional<Host> host_;
  std::string complaint_;  ///< The last from the sockets, which may say why nobody answers.
  uint64_t id_ = 0;
  size_t places_;
  size_t taken_ = 0;
  bool closing_ = false;
  uint64_t jobs_started_ = 0;
  std::list<Job> jobs_;  ///< In the order of submission.
  std::list<Job> spare_jobs_;
  std::vector<Call*> calls_;
  std::vector<Completed> completed_;
};

}  // namespace pagepool
