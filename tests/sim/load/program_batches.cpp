// A program's batches: several writes to one page, which it runs again, whole or in parts, until they end.
#include "base/check.h"
#include "load/program.h"

namespace pagepool::sim {
namespace {

constexpr uint32_t kMostRuns = 8;

}  // namespace

void Program::start_batch(PageKey key, uint32_t small_percent) {
  const auto batch = std::make_shared<Batch>();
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
  for (const Handle open : part) {
    Request& request = open->call.request;
    const bool reruns = request.in_doubt && !random_.percent(5);
    if (!reruns) {
      // This gives it other contents, so one that is in doubt has changed and is a new write.
      if (request.in_doubt) given_up_.insert(open->call.key());
      open->began = referee_.begin(*client_, open->call);
    }
    request.timeout = timeout;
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

void Program::end_run(const std::shared_ptr<Batch>& batch) {
  std::erase_if(batch->unfinished, [&](Handle open) {
    const Request& request = open->call.request;
    if (!is_final(request.status) && batch->runs < kMostRuns) return false;
    forget(open);
    return true;
  });
  if (!batch->unfinished.empty()) later(random_.spread(100us, 200ms), [this, batch] { run_batch(batch); });
}

}  // namespace pagepool::sim
