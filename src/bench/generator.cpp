#include "bench/generator.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/client_messages.h"

namespace pagepool::bench {
namespace {

constexpr Duration kRetryPause = 1ms;
constexpr Duration kLongestWait = 20ms;
/// With --duty, all clients start a burst together this often, as a job's do after a barrier.
constexpr Duration kBarrierPeriod = 500ms;
constexpr uint64_t kFillWidth = 64;
/// A generator that is behind must still take in answers.
constexpr int kMostStartsBetweenPolls = 64;
constexpr int kMostDraws = 100;
constexpr uint32_t kMostComplaints = 10;

bool answered(const Request& request) { return request.ok() || request.status == Status::conflict; }

bool worth_retrying(Status status) {
  return status == Status::retry || status == Status::unavailable || status == Status::in_doubt ||
         status == Status::lease_expired;
}

/// Otherwise a write in doubt stays so, and the next try is a new write.
bool worth_resubmitting(const Request& request) {
  return request.status == Status::in_doubt && request.resolvable();
}

}  // namespace

Generator::Generator(Workload& workload, Backend& backend, Range clients)
    : workload_(workload),
      options_(workload.options),
      clients_(clients),
      chooser_(options_, clients.first),
      tally_(options_.interval),
      depths_(clients.size()),
      renewed_(clients.size()),
      group_(backend.connect(clients)) {}

void Generator::reset(Pace pace, Time start, Time end) {
  pace_ = pace;
  start_ = start;
  end_ = end;
  tally_ = Tally(options_.interval);
}

Tally Generator::fill() {
  reset(Pace::kFill, Clock::now(), Time::max());
  run_closed(kFillWidth);
  return std::move(tally_);
}

Tally Generator::run(Time start, Time end) {
  if (options_.blocking || options_.dependent) {
    reset(Pace::kBlocking, start, end);
    run_blocking();
  } else if (options_.rate > 0) {
    reset(Pace::kOpen, start, end);
    run_open();
  } else if (options_.batch > 1) {
    reset(Pace::kBatches, start, end);
    run_closed(clients_.size() * options_.batch);
  } else {
    reset(Pace::kClosed, start, end);
    run_closed(clients_.size() * options_.depth);
  }
  return std::move(tally_);
}

void Generator::run_open() {
  const double rate = options_.rate / options_.duty * static_cast<double>(clients_.size()) / options_.clients;
  const Duration burst = from_seconds(seconds(kBarrierPeriod) * options_.duty);
  Time next = start_ + chooser_.gap(rate);
  for (Time now = Clock::now(); !over(now); now = Clock::now()) {
    for (int started = 0; next <= now && started < kMostStartsBetweenPolls; ++started) {
      tally_.record_lateness(next - start_, now - next);
      start_next(chooser_.below(clients_.size()), next);
      next += chooser_.gap(rate);
      if ((next - start_) % kBarrierPeriod >= burst) next += kBarrierPeriod - burst;
      now = Clock::now();
    }
    step(next - now);
  }
  finish_all();
}

void Generator::run_closed(uint64_t width) {
  for (uint64_t i = 0; i < width; ++i) start_next(i % clients_.size(), Clock::now());
  finish_all();
}

void Generator::run_blocking() {
  for (Time now = Clock::now(); !over(now); now = Clock::now()) {
    const uint32_t client = chooser_.below(clients_.size());
    if (options_.dependent) {
      start(client, Operation::read,
            (last_word_ % options_.pages + chooser_.below(options_.pages)) % options_.pages, now);
    } else {
      start_next(client, now);
    }
    finish_all();
  }
}

void Generator::finish_all() {
  while (idle_.size() < accesses_.size()) step(kLongestWait);
}

Holding Generator::holding_of(uint64_t index) const {
  const auto* watched = workload_.watched.find(index * workload_.stride);
  return watched != nullptr ? watched->value : Holding::kNone;
}

uint64_t Generator::choose_page(Duration elapsed) {
  uint64_t index = chooser_.page(elapsed);
  if (options_.focus == 0) return index;
  const bool focused = chooser_.fraction() < options_.focus;
  for (int draws = 1; draws < kMostDraws && (holding_of(index) == Holding::kPrimary) != focused; ++draws) {
    index = chooser_.page(elapsed);
  }
  return index;
}

void Generator::start_next(uint32_t client, Time intended) {
  if (pace_ == Pace::kFill) {
    const uint64_t index = workload_.next_to_fill++;
    if (index < options_.pages) start(client, Operation::write, index, intended);
    return;
  }
  const Operation operation = chooser_.operation();
  start(client, operation, choose_page(intended - start_), intended);
}

void Generator::start(uint32_t client, Operation operation, uint64_t index, Time intended) {
  if (depths_[client] == kMaxDepth) return tally_.record_drop(intended - start_);
  ++depths_[client];
  if (idle_.empty()) idle_.push_back(&accesses_.emplace_back());
  Access& access = *idle_.back();
  idle_.pop_back();
  access.client = client;
  access.operation = operation;
  access.index = index;
  access.intended = intended;
  begin_call(access);
}

void Generator::begin_call(Access& access) {
  access.floor = workload_.verifier.floor(access.index);
  access.value = kZeros;
  Request& request = access.request;
  request = {.operation = access.operation, .page = access.index * workload_.stride, .user = &access};
  if (carries_page(access.operation)) {
    access.write = workload_.verifier.begin_write(access.index);
    access.value = access.write.value;
    access.contents.generate(request.page, access.value);
    request.from = reinterpret_cast<const std::byte*>(&access.contents);
    if (access.operation == Operation::write_if) request.operand = access.floor.version;
  } else if (access.operation == Operation::fetch_add) {
    request.offset = offsetof(Contents, counter);
    request.operand = kAddend;
    if (workload_.sums) workload_.sums->begin_addition(access.index);
  } else {
    // The buffer may still hold this very page, which would pass for an answer that filled in nothing.
    access.contents.value = kGarbage;
    access.contents.filler[Contents::kFillerWords - 1] = kGarbage;
    request.into = reinterpret_cast<std::byte*>(&access.contents);
    if (options_.small) {
      request.operation = Operation::read_range;
      request.length = Contents::kSmallSize;
    }
  }
  access.invoked = Clock::now();
  if (workload_.history) workload_.history->record_call(access, clients_.first + access.client);
  send(access);
}

void Generator::send(Access& access) {
  if (pace_ != Pace::kBlocking) return group_->submit(access.client, access.request);
  group_->run(access.client, access.request);
  on_result(access, Clock::now());
}

void Generator::step(Duration timeout) {
  if (!pausing_.empty()) timeout = std::min(timeout, pausing_.front()->resumes - Clock::now());
  done_.clear();
  group_->poll(options_.spin ? 0ns : std::clamp(timeout, 0ns, kLongestWait), done_);
  const Time now = Clock::now();
  for (Request* request : done_) on_result(*static_cast<Access*>(request->user), now);
  while (!pausing_.empty() && pausing_.front()->resumes <= now) {
    Access& access = *pausing_.front();
    pausing_.pop_front();
    resume(access);
  }
}

void Generator::resume(Access& access) {
  const Status status = access.request.status;
  if (worth_resubmitting(access.request)) return send(access);
  if (status == Status::lease_expired && renewed_[access.client] < access.invoked) {
    group_->renew(access.client);
    renewed_[access.client] = Clock::now();
  }
  begin_call(access);
}

void Generator::on_result(Access& access, Time now) {
  const Status status = access.request.status;
  tally_.record_try(status);
  // A client that was paused has used up its patience, and would never renew if its first refusal were final.
  const bool first_lapse = status == Status::lease_expired && renewed_[access.client] < access.intended;
  const bool patient = now - access.intended < options_.patience;
  const bool again = worth_retrying(status) && (patient || first_lapse);
  if (!again || !worth_resubmitting(access.request)) end_call(access, now);
  if (!again) return finish(access, now, answered(access.request));
  access.resumes = now + kRetryPause;
  pausing_.push_back(&access);
}

void Generator::end_call(Access& access, Time now) {
  const Request& request = access.request;
  if (carries_page(access.operation) && !request.in_doubt) {
    workload_.verifier.end_write(access.index, access.write, request.ok());
  }
  if (workload_.sums && access.operation == Operation::fetch_add && !request.ok() && !request.in_doubt)
    workload_.sums->refuse_addition(access.index);
  const Finding finding = answered(request) ? judge(access) : Finding::kRight;
  if (workload_.history) workload_.history->record_return(access, clients_.first + access.client, now);
  if (finding == Finding::kRight) return;
  tally_.record_wrong();
  if (workload_.complaints++ < kMostComplaints) {
    std::ignore = std::fputs(
        fmt::format("wrong: page {} is {}: value {:#x} at version {}, after write {} and version {}\n",
                    request.page, to_string(finding), access.value, request.version, access.floor.number,
                    access.floor.version)
            .c_str(),
        stderr);
  }
}

Finding Generator::judge(Access& access) {
  Verifier& verifier = workload_.verifier;
  const Request& request = access.request;
  if (access.operation == Operation::read) {
    access.value = options_.small ? access.contents.identify_start(request.page)
                                  : access.contents.identify(request.page);
    last_word_ = access.contents.filler[0];
    const Finding finding =
        verifier.judge_read(access.index, access.floor, access.value, additions_in(access.contents.counter));
    if (finding != Finding::kRight && !options_.foreign) return finding;
  }
  if (workload_.sums && !options_.foreign && !carries_page(access.operation)) {
    const bool adds = access.operation == Operation::fetch_add;
    const uint64_t found = additions_in(adds ? request.previous : access.contents.counter);
    if (!workload_.sums->is_right(access.index, found, found + (adds ? 1 : 0), request.version))
      return Finding::kGarbled;
  }
  return verifier.judge_version(access.index, access.floor, request);
}

void Generator::finish(Access& access, Time now, bool succeeded) {
  trace::put(trace::kEnd, (access.operation != Operation::read ? 1 : 0) + (holding_of(access.index) != Holding::kNone ? 2 : 0),
             page_key(access.request.region, access.request.page), uint32_t((now - access.intended).count()));
  tally_.record({.intended = access.intended - start_,
                 .ended = now - start_,
                 .holding = holding_of(access.index),
                 .read = access.operation == Operation::read,
                 .succeeded = succeeded});
  --depths_[access.client];
  idle_.push_back(&access);
  if (over(now)) return;
  const uint32_t client = access.client;
  if (pace_ == Pace::kClosed || pace_ == Pace::kFill) start_next(client, now);
  if (pace_ == Pace::kBatches && depths_[client] == 0) {
    for (uint32_t i = 0; i < options_.batch; ++i) start_next(client, now);
  }
}

}  // namespace pagepool::bench
