#include "tests/faults/recorder/recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <thread>
#include <utility>

namespace pagepool::recorder {
namespace {

using namespace std::chrono_literals;

/// How often a write in doubt is submitted again. The rest are abandoned.
constexpr double kResubmitShare = 0.9;
/// A return that is later than this after its deadline is noted.
constexpr auto kNotablyLate = 10ms;

bool only_reads(const Request& request) {
  return request.operation == Operation::read || request.operation == Operation::read_range;
}

bool is_addition(const Request& request) {
  return request.operation == Operation::fetch_add || request.operation == Operation::compare_swap;
}

/// With `insist`, the requests that end unsent are run again until 95% have been sent.
void send_all(Client& client, std::span<Request> batch, bool insist) {
  for (const size_t few = batch.size() / 20; batch.size() > few;) {
    client.run(batch);
    const auto unsent = std::partition(batch.begin(), batch.end(), [&](const Request& request) {
      return !insist || request.status != Status::retry;
    });
    batch = {unsent, batch.end()};
  }
}

}  // namespace

Recorder::Recorder(Workload workload)
    : workload_(std::move(workload)),
      history_(workload_.history),
      random_(workload_.writer),
      slots_(workload_.batch ? 0 : workload_.depth),
      expired_(workload_.clients) {
  history_.exceptions(std::ios::failbit | std::ios::badbit);
  history_ << fmt::format("# pagepool-history 1 writer={} machine=local wall_offset_ns=0", workload_.writer)
           << std::endl;
  for (Slot& slot : slots_) idle_.push_back(&slot);
  for (uint32_t client = 0; client < workload_.clients; ++client) {
    clients_.push_back(
        std::make_unique<Client>(Options{.name = fmt::format("h{}.{}", workload_.writer, client),
                                         .timeout = workload_.timeout_ms * 1ms,
                                         .max_in_flight = workload_.depth,
                                         .context = workload_.batch ? nullptr : context_}));
    if (workload_.cache_bytes) clients_.back()->limit_cache(*workload_.cache_bytes);
    region_ = clients_.back()->open_region(workload_.region);
  }
  versions_.resize(region_.pages);
  counters_.resize(region_.pages);
}

void Recorder::run(const std::atomic<bool>& stop) {
  const std::chrono::nanoseconds interval = std::chrono::nanoseconds(1s) / workload_.rate;
  const auto stopping = [&] { return stop || (workload_.once && calls_ == region_.pages); };
  std::chrono::nanoseconds next = monotonic_now();
  while (!stopping() || idle_.size() < slots_.size()) {
    const std::chrono::nanoseconds now = monotonic_now();
    for (next = std::max(next, now - 10ms); next <= now && !idle_.empty() && !stopping(); next += interval) {
      Slot& slot = *idle_.back();
      idle_.pop_back();
      begin(slot, random_() % workload_.clients);
      submit(slot);
    }
    const std::chrono::nanoseconds poll = monotonic_now();
    context_->poll(1ms);
    collect(stop);
    previous_poll_ = poll;
    if (workload_.renew && !stop) renew_expired();
    history_.flush();
  }
}

void Recorder::run_batches(const std::atomic<bool>& start, const std::atomic<bool>& stop) {
  constexpr uint64_t kPagesPerLanding = 64;
  const auto value_of = [&](uint64_t page) { return (uint64_t{workload_.writer} << 40U) | (page + 1); };
  const Words unused{};
  std::deque<Words> pages;
  std::vector<std::vector<Request>> batches(workload_.clients);
  for (uint64_t page = 0; page < region_.pages; ++page) {
    const bool lands = page % kPagesPerLanding == 0;
    const Request::ConstPage bytes =
        std::as_bytes(std::span(lands ? pages.emplace_back(contents(page, value_of(page), 0)) : unused));
    batches[page % workload_.clients].push_back(lands ? Request::write(region_, page, bytes)
                                                      : Request::write_if(region_, page, bytes, INT32_MAX));
  }
  history_ << "# ready" << std::endl;
  while (!start && !stop) std::this_thread::sleep_for(1ms);

  Slot slot{.invoked = monotonic_now()};
  const auto record_all = [&](std::string_view kind) {
    for (slot.client = 0; slot.client < workload_.clients; ++slot.client) {
      for (const Request& request : batches[slot.client]) {
        slot.request = request;
        slot.id = request.page + 1;
        slot.words[1] = value_of(request.page);
        record(kind, slot, kind == "call" ? "-" : to_string(request.status));
      }
    }
  };
  record_all("call");
  history_.flush();
  std::vector<std::jthread> threads;
  for (uint32_t client = 0; client < workload_.clients; ++client)
    threads.emplace_back([&, client] { send_all(*clients_[client], batches[client], workload_.insist); });
  threads.clear();
  slot.returned = monotonic_now();
  record_all("return");
  history_ << "# done" << std::endl;
  while (!stop) std::this_thread::sleep_for(10ms);
}

void Recorder::run_small_batches(const std::atomic<bool>& stop) {
  const std::span<Slot> slots =
      std::span(slots_).first(std::min<size_t>(workload_.small_batch, slots_.size()));
  std::vector<Request> batch;
  while (!stop) {
    const uint32_t client = random_() % workload_.clients;
    batch.clear();
    for (Slot& slot : slots) {
      begin(slot, client);
      batch.push_back(slot.request);
    }
    do {
      clients_[client]->run_unfinished(batch);
    } while (!stop && std::ranges::any_of(batch, &Request::resolvable));
    for (const Request& request : batch) {
      Slot& slot = *static_cast<Slot*>(request.user);
      slot.request = request;
      slot.returned = monotonic_now();
      on_return(slot);
    }
    if (workload_.renew) renew_expired();
    history_.flush();
    std::this_thread::sleep_for(std::chrono::nanoseconds(1s) * slots.size() / workload_.rate);
  }
}

uint64_t Recorder::choose_page() {
  if (workload_.once) return calls_;
  const std::vector<uint64_t>& hot = workload_.hot_pages;
  return !hot.empty() && chance(workload_.hot_share) ? hot[random_() % hot.size()]
                                                     : random_() % region_.pages;
}

Request Recorder::choose_request(Slot& slot) {
  const uint64_t page = choose_page();
  const Request::Page bytes = std::as_writable_bytes(std::span(slot.words));
  slot.words.fill(kMark);
  const bool is_small = workload_.small_batch > 0 || (!workload_.once && chance(0.3));
  if (chance(workload_.reads)) {
    return is_small ? Request::read_range(region_, page, 0, bytes.first(16 + random_() % 1000))
                    : Request::read(region_, page, bytes);
  }
  if (is_small && chance(0.95)) return choose_addition(slot, page);
  slot.words = contents(page, (uint64_t{workload_.writer} << 40U) | slot.id, 0);
  if (is_small) return Request::write_range(region_, page, 0, bytes);
  if (!workload_.once && chance(0.3)) return Request::write_if(region_, page, bytes, versions_.at(page));
  return Request::write(region_, page, bytes);
}

Request Recorder::choose_addition(Slot& slot, uint64_t page) {
  const uint64_t counter = counters_.at(page)++;
  if (chance(0.7)) return Request::fetch_add(region_, page, 0, 1);
  slot.swap = {counter, counter + 1};
  return Request::compare_swap(region_, page, 0, slot.swap);
}

void Recorder::begin(Slot& slot, uint32_t client) {
  slot.id = calls_ + 1;
  slot.client = client;
  slot.request = choose_request(slot);
  slot.request.user = &slot;
  ++calls_;
  slot.returned = {};
  slot.invoked = monotonic_now();
  if (!only_reads(slot.request)) {
    // In the file before it is sent, so that it survives a kill.
    record("call", slot, "-");
    history_.flush();
  }
}

void Recorder::submit(Slot& slot) {
  slot.due = monotonic_now() + workload_.timeout_ms * 1ms;
  slot.stalled_before = stalls_.recent_total();
  slot.strays_before = strays_over_;
  const size_t started = clients_[slot.client]->submit({&slot.request, 1}, [this](Request& request) {
    Slot& done = *static_cast<Slot*>(request.user);
    done.returned = monotonic_now();
    if (std::this_thread::get_id() == thread_) {
      strays_over_ = strays_;
    } else {
      ++strays_;
    }
    const std::scoped_lock lock(mutex_);
    returned_.push_back(&done);
  });
  if (started != 1) throw std::runtime_error("the library refused a request below max_in_flight");
  slot.submitted = monotonic_now();
}

void Recorder::collect(bool stopping) {
  std::vector<Slot*> returned;
  {
    const std::scoped_lock lock(mutex_);
    returned.swap(returned_);
  }
  for (Slot* slot : returned) {
    const Request& request = slot->request;
    on_return(*slot);
    note_if_late(*slot);
    note_if_passed_over(*slot);
    if (request.resolvable() && !stopping && chance(kResubmitShare)) {
      submit(*slot);
    } else {
      idle_.push_back(slot);
    }
  }
}

void Recorder::on_return(const Slot& slot) {
  const Request& request = slot.request;
  record("return", slot, to_string(request.status));
  if (request.status == Status::lease_expired) expired_[slot.client] = true;
  if (!request.finished()) return;
  versions_.at(request.page) = request.version;
  counters_.at(request.page) =
      is_addition(request) ? request.previous + (request.ok() ? 1 : 0) : slot.words[0];
}

void Recorder::note_if_late(const Slot& slot) {
  if (slot.returned - slot.due < kNotablyLate) return;
  const std::chrono::nanoseconds late = slot.returned - slot.due - (stalls_.total() - slot.stalled_before);
  if (late >= kNotablyLate) history_ << fmt::format("# late {} {}\n", slot.id, late.count());
}

// A slow machine can make any call late by the clock. The library is surely at fault if a whole poll began
// after the deadline and left the call unfinished, while no other thread was running completions.
void Recorder::note_if_passed_over(const Slot& slot) {
  if (previous_poll_ > slot.submitted + workload_.timeout_ms * 1ms && slot.strays_before == strays_)
    history_ << fmt::format("# passed over {}\n", slot.id);
}

void Recorder::renew_expired() {
  for (uint32_t client = 0; client < workload_.clients; ++client) {
    if (!expired_[client]) continue;
    history_ << fmt::format("# renew {} {}", client, monotonic_now().count()) << std::endl;
    try {
      clients_[client]->renew();
    } catch (const Error& error) {
      // The next refusal brings another try.
      fmt::print(stderr, "renew: {}\n", error.what());
    }
    expired_[client] = false;
  }
}

void Recorder::record(std::string_view kind, const Slot& slot, std::string_view status) {
  constexpr std::array kOperations{"read",    "write",      "write_if",    "fetch_add",   "scan",
                                   "restore", "read_range", "write_range", "compare_swap"};
  const Request& request = slot.request;
  const bool adds = is_addition(request);
  const size_t size = request.operation == Operation::read_range ? request.length : kPageSize;
  const uint64_t value = adds                  ? 0
                         : only_reads(request) ? value_in(slot.words, size, request.page)
                                               : slot.words[1];
  const uint64_t expected =
      request.operation == Operation::compare_swap ? slot.swap.expected : request.operand;
  history_ << fmt::format("{} {} {} {} {} {} {} {} {} {} {:d} {} {}\n", kind, slot.id, slot.client,
                          kOperations.at(static_cast<size_t>(request.operation)), request.page, value,
                          expected, adds ? request.previous : slot.words[0], request.version, status,
                          request.in_doubt, slot.invoked.count(), slot.returned.count());
}

}  // namespace pagepool::recorder
