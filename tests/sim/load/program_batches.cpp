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

void Program::run_batch(const std::shared_ptr<Batch>& batch) {
  std::span<const Handle> part = batch->unfinished;
  if (batch->runs++ > 0 && random_.percent(50)) {
    part = part.subspan(random_.below(part.size()));
    part = part.first(1 + random_.below(part.size()));
  }
  const std::chrono::microseconds timeout = draw_timeout();
  batch->failed.clear();
  batch->running = part.size();
  batch->in_order.clear();
  for (const Handle open : part) {
    Request& request = open->call.request;
    const bool reruns = request.in_doubt && !random_.percent(5);
    if (!reruns) {
      // This gives it other contents, so one that is in doubt has changed and is a new write.
      if (request.in_doubt) given_up_.insert(open->call.key());
      open->began = referee_.begin(*client_, open->call);
    }
    request.timeout = std::exchange(batch->is_hasty, false) ? kHastyTimeout : timeout;
    batch->in_order.emplace_back(&request, reruns);
    const auto done = [this, batch, open, reruns] {
      const Request& result = open->call.request;
      POOL_CHECK(reruns || result.status != Status::in_doubt || result.resolvable(),
                 "{} leaves a batch's write in a doubt that no rerun can end", client_->name());
      judge(open);
      if (--batch->running == 0) end_run(batch);
    };
    client_->submit(open->call, done, &batch->failed);
  }
}

void Program::check_order(const Batch& batch) const {
  bool may_land_later = false;
  for (const auto& [request, reruns] : batch.in_order) {
    POOL_CHECK(!may_land_later || reruns || !request->ok(), "{} lets a batch's write pass one that failed",
               client_->name());
    may_land_later =
        may_land_later || (request->in_doubt ? request->resolvable() : !is_final(request->status));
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
