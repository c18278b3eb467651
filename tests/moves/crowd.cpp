#include "tests/moves/crowd.h"

#include "base/check.h"
#include "runtime/system.h"

namespace pagepool {
namespace {

constexpr size_t kBusyAtOnce = 8;

}  // namespace

Crowd::Crowd(const std::string& config, const std::string& region, size_t hosts, Register& hot) : hot_(hot) {
  for (size_t count = 0; count < hosts; ++count) {
    Member& member = members_.emplace_back(Options{.config = config, .context = context_});
    region_ = member.client.open_region(region);
    for (const uint64_t page : {kHotPage, kCounterPage}) {
      Request read = Request::read(region_, page, member.page);
      read.timeout = 30s;
      POOL_CHECK(member.client.run(read) == Status::ok, "a first read gave {}", to_string(read.status));
    }
  }
}

void Crowd::begin(Member& member) {
  if (&member == &members_.front()) {
    member.page = Register::page_for(++hot_.issued);
    member.request = Request::write(region_, kHotPage, member.page);
  } else if (turn_ % 11 < 2) {
    member.request = Request::fetch_add(region_, kCounterPage, 0, 1);
  } else {
    const uint64_t cold = 2 + turn_ % (region_.pages - 2);
    member.request = Request::read(region_, turn_ % 11 < 7 ? kHotPage : cold, member.page);
  }
  member.busy = true;
  ++busy_;
  submit(member);
}

void Crowd::submit(Member& member) {
  member.floor = hot_.floor;
  member.strays = strays_over_;
  const size_t started = member.client.submit({&member.request, 1}, [this, &member](Request& /*request*/) {
    if (std::this_thread::get_id() == thread_) {
      strays_over_ = strays_;
    } else {
      ++strays_;
    }
    const std::lock_guard held(mutex_);
    done_.push_back(&member);
  });
  POOL_CHECK(started == 1, "an idle client had no room");
  member.submitted = clock_now();
}

// A slow machine can make any call late by the clock. The library is at fault only if a whole poll began
// after the deadline and left the call unfinished, while no other thread was running completions.
void Crowd::collect() {
  const Instant previous_poll = std::exchange(last_poll_, clock_now());
  context_->poll(1ms);
  std::unique_lock held(mutex_);
  const std::vector<Member*> done = std::exchange(done_, {});
  held.unlock();
  for (Member* member : done) {
    if (previous_poll > member->submitted + 100ms && member->strays == strays_) ++findings_.late_calls;
    judge(*member);
  }
}

void Crowd::judge(Member& member) {
  const Request& request = member.request;
  if (request.resolvable() || request.status == Status::retry || request.status == Status::unavailable) {
    ++findings_.retries;
    return submit(member);
  }
  member.busy = false;
  --busy_;
  if (!request.ok()) {
    ++findings_.hard_failures;
  } else if (request.operation == Operation::write) {
    if (request.version != hot_.issued) ++findings_.forked_writes;
    hot_.raise(hot_.issued);
  } else if (request.operation == Operation::fetch_add) {
    if (!findings_.counted.insert(request.previous).second) ++findings_.forked_writes;
  } else if (request.page == kHotPage) {
    ++findings_.hot_reads;
    if (!hot_.accept(member.floor, request.version, member.page)) ++findings_.wrong_reads;
  } else if (member.page != Register::page_for(request.page)) {
    ++findings_.wrong_reads;
  }
}

void Crowd::step() {
  if (!members_.front().busy) begin(members_.front());
  while (busy_ < kBusyAtOnce) {
    Member& member = members_[1 + ++turn_ % (members_.size() - 1)];
    if (!member.busy) begin(member);
  }
  collect();
}

void Crowd::finish() {
  while (busy_ > 0) collect();
}

}  // namespace pagepool
