#include "client/session.h"

#include <fmt/core.h>

#include "protocol/names.h"
#include "runtime/own_clock.h"

namespace pagepool {
namespace {

using Lock = Context::Impl::Lock;

HostProfile profile_of(const Options& options, const Config& config) {
  return {
      .directories = config.directory_addresses(),
      .name = options.name.empty() ? fmt::format("{}:{}", host_name(), getpid()) : options.name,
      .nonce = random_value<uint64_t>(),
      .timeout = std::min<std::chrono::microseconds>(options.timeout, kLongestTimeout),
      .directory_timeout = std::min<std::chrono::milliseconds>(options.directory_timeout, kLongestTimeout),
      .machine = own_machine()};
}

}  // namespace

/// The requests of one run(), on its caller's stack.
struct Client::Impl::Batch final : Owner {
  explicit Batch(Impl& owner) : client(owner) {}

  void on_finished(Request& /*request*/) override {
    --client.taken_;
    if (--unfinished == low_water) client.driver_.rouse(waiter);
  }

  Impl& client;
  Waiter waiter;
  size_t unfinished = 0;
  size_t low_water = 0;
  FailedPages failed;
};

/// The requests of one submit(). Each keeps its place until its completion is about to run.
struct Client::Impl::Job final : Owner, Submission {
  explicit Job(Impl& owner) : client(owner) {}

  void on_finished(Request& request) override { client.driver_.on_finished(*this, request); }
  void before_completion() override { --client.taken_; }
  void complete(Request& request) noexcept override {
    if (done) done(request);
    if (--to_run == 0) done = nullptr;  // Here, because what it holds may call the library as it dies.
  }
  void after_completion() override {
    if (--unfinished == 0) client.spare_jobs_.splice(client.spare_jobs_.begin(), client.jobs_, self);
  }

  Impl& client;
  std::list<Job>::iterator self;
  Completion done;
  uint64_t number = 0;
  size_t to_run = 0;
  size_t unfinished = 0;
};

Client::Impl::Impl(const Options& options, const Config& config, std::shared_ptr<Context> context)
    : context_(std::move(context)), driver_(*context_->impl_), places_(options.max_in_flight) {
  driver_.check_may_wait();
  HostProfile profile = profile_of(options, config);
  profile.cache_memory = [this] { return cache_memory(); };
  const Lock held = driver_.lock();
  endpoint_.emplace(driver_.loop(), config, Role::kHost,
                    [this](std::string_view line) { complaint_ = line; });
  host_.emplace(*endpoint_, config.settings, std::move(profile));
  endpoint_->attach(*this);
}

Client::Impl::~Impl() {
  Lock held = driver_.lock();
  closing_ = true;
  flush(held);
  host_->leave(clock_now());
  host_.reset();
  endpoint_.reset();
  driver_.settle();
}

Instant Client::Impl::on_turn(Instant now) {
  const Instant wake = host_->on_turn(now);
  host_->take_completed(completed_);
  for (const auto [request, cookie] : completed_) std::bit_cast<Owner*>(cookie)->on_finished(*request);
  for (CallResult& result : host_->take_results()) {
    Call& call = **std::ranges::find(calls_, result.call, &Call::id);
    call.result = std::move(result);
    driver_.rouse(call.waiter);
  }
  return wake;
}

std::vector<Region> Client::Impl::await(Lock& lock, CallId id) {
  Call call{id};
  calls_.push_back(&call);
  endpoint_->touch();
  driver_.wait(lock, call.waiter, [&] { return call.result.has_value(); });
  std::erase(calls_, &call);
  CallResult& result = *call.result;
  const std::string complaint = std::exchange(complaint_, {});
  if (result.status == Status::ok) return std::move(result.regions);
  const bool unanswered = result.status == Status::unavailable || result.status == Status::denied;
  if (unanswered && !complaint.empty()) result.message += fmt::format(" ({})", complaint);
  throw Error(result.status, result.message);
}

void Client::Impl::join() {
  renew();
  const Lock held = driver_.lock();
  id_ = raw(host_->id());
}

void Client::Impl::renew() {
  driver_.check_may_wait();
  Lock held = driver_.lock();
  await(held, host_->renew(clock_now()));
}

std::vector<Region> Client::Impl::call(RegionCall message) {
  driver_.check_may_wait();
  if (!is_listing(message.verb) && !is_valid_name(message.name)) {
    throw Error(Status::invalid, fmt::format("a region's name {}", kNameRule));
  }
  Lock held = driver_.lock();
  return await(held, host_->call(std::move(message), clock_now()));
}

void Client::Impl::start(Request& request, Owner& owner, FailedPages* batch, Instant now) {
  ++taken_;
  host_->submit(request, now, std::bit_cast<uint64_t>(&owner), batch);
}

void Client::Impl::run_unfinished(std::span<Request> batch) {
  if (guard().forked() || Context::Impl::in_completion()) {
    for (Request& request : batch) {
      if (request.finished()) continue;
      request.status = Status::invalid;
      Doubts::give_up(request);
    }
    return;
  }
  if (read_cached(batch)) return;
  Batch running(*this);
  FailedPages* failed = batch.size() > 1 ? &running.failed : nullptr;
  Lock held = driver_.lock();
  while (!batch.empty()) {
    // A thread may always have one request in flight, so it never waits for a place that others keep taking.
    for (const Instant now = clock_now(); !batch.empty() && (free_places() > 0 || running.unfinished == 0);
         batch = batch.subspan(1)) {
      if (batch.front().finished()) continue;
      start(batch.front(), running, failed, now);
      ++running.unfinished;
    }
    endpoint_->touch();
    running.low_water = batch.empty() ? 0 : running.unfinished / 2;
    driver_.wait(held, running.waiter, [&] { return running.unfinished <= running.low_water; });
  }
}

size_t Client::Impl::submit(std::span<Request> requests, Completion done) {
  guard().check();
  const Lock held = driver_.lock();
  const size_t count = closing_ ? 0 : std::min(free_places(), requests.size());
  if (count == 0) return 0;
  if (spare_jobs_.empty()) spare_jobs_.emplace_back(*this);
  jobs_.splice(jobs_.end(), spare_jobs_, spare_jobs_.begin());
  Job& job = jobs_.back();
  job.self = std::prev(jobs_.end());
  job.done = std::move(done);
  job.number = ++jobs_started_;
  job.to_run = job.unfinished = count;
  const Instant now = clock_now();
  for (Request& request : requests.first(count)) start(request, job, nullptr, now);
  endpoint_->touch();
  driver_.on_submitted(count, now);
  return count;
}

void Client::Impl::flush() {
  driver_.check_may_wait();
  Lock held = driver_.lock();
  flush(held);
}

void Client::Impl::flush(Lock& lock) {
  Waiter waiter{Waiter::Kind::kFlush};
  driver_.wait(lock, waiter,
               [&, last = jobs_started_] { return jobs_.empty() || jobs_.front().number > last; });
}

}  // namespace pagepool
