// A program's batches: several writes to one page, which it runs again, whole or in parts, until they end.
#include "base/check.h"
#include "load/program.h"

namespace pagepool::sim {
namespace {

constexpr uint32_t kMostRuns = 8;
/// Often less than a question to the directory takes.
constexpr std::chrono::microseconds kHastyTimeout = 2ms;

}  // namespace

void Program::start_batch(PageKey key, uint32_t small_percent, bool is_hasty) {
  const auto batch = std::make_shared<Batch>(Batch{.is_hasty = is_hasty});
  for (uint64_t count = 3 + random_.below(4); count > 0; --count) {
    const bool adds = random_.percent(small_percent) && referee_.history(key).has_room_for_addition();
    batch->unfinished.push_back(prepare(key, adds ? choose_small_write() : Operation::write));
  }
  run_batch(batch);
}

std::vector<Program::Member> Program::choose_members(Batch& batch) {
  std::span<const Handle> part = batch.unfinished;
  const bool is_first = batch.runs++ == 0;
  if (!is_first && random_.percent(50)) {
    part = part.subspan(random_.below(part.size()));
    part = part.first(1 + random_.below(part.size()));
  }
  const size_t size = part.size();
  std::vector<Member> members;
  std::vector<Handle> changed;
  for (const Handle open : part) {
    PageHistory& history = referee_.history(open->call.key());
    const bool is_in_doubt = open->call.request.in_doubt;
    if (is_first || random_.percent(is_in_doubt ? 5 : 20)) {
      changed.push_back(open);
      continue;
    }
    members.push_back({open, is_in_doubt, history.has_newer_write(open->began)});
    if (is_in_doubt) continue;
    open->began = history.begin_again(open->began);
    open->call.began = pool_.world().now();
  }
  // Each of these is given other contents, which makes it a new write and the newest.
  for (const Handle open : changed) {
    if (open->call.request.in_doubt) given_up_.insert(open->call.key());
    open->began = referee_.begin(*client_, open->call);
    members.push_back({.open = open, .is_alone = size == 1});
    std::erase(batch.unfinished, open);
    batch.unfinished.push_back(open);
  }
  return members;
}

void Program::run_batch(const std::shared_ptr<Batch>& batch) {
  batch->in_order = choose_members(*batch);
  batch->running = batch->in_order.size();
  const std::chrono::microseconds timeout = draw_timeout();
  std::vector<PageCall*> calls;
  for (const Member& member : batch->in_order) {
    member.open->call.request.timeout = std::exchange(batch->is_hasty, false) ? kHastyTimeout : timeout;
    calls.push_back(&member.open->call);
  }
  client_->line_up(std::move(calls), [this, batch](size_t index) {
    const Member& member = batch->in_order[index];
    const Request& result = member.open->call.request;
    POOL_CHECK(
        member.was_in_doubt || member.is_alone || result.status != Status::in_doubt || result.resolvable(),
        "{} leaves a batch's write in a doubt that no rerun can end", client_->name());
    judge(member.open);
    if (--batch->running == 0) end_run(batch);
  });
}

void Program::check_order(const Batch& batch) const {
  bool may_land_later = false;
  for (const auto& [open, was_in_doubt, may_be_refused, is_alone] : batch.in_order) {
    const Request& request = open->call.request;
    POOL_CHECK(!may_land_later || was_in_doubt || !request.ok(),
               "{} lets a batch's write pass one that failed", client_->name());
    may_land_later = may_land_later ||
                     (request.in_doubt ? request.resolvable() : !is_final(request.status) && !may_be_refused);
  }
}

void Program::end_run(const std::shared_ptr<Batch>& batch) {
  check_order(*batch);
  std::erase_if(batch->unfinished, [&](Handle open) {
    const Request& request = open->call.request;
    if (!is_final(request.status) && batch->runs < kMostRuns) return false;
    forget(open);
    return true;
  });
  if (!batch->unfinished.empty()) later(random_.spread(100us, 200ms), [this, batch] { run_batch(batch); });
}

}  // namespace pagepool::sim
