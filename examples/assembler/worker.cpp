#include "worker.h"

#include <thread>

#include "table.h"
#include "work_queue.h"

namespace pagepool::assembler {

void work(Memory& memory, std::chrono::milliseconds rest, uint64_t most_chunks) {
  const Job job = Job::find(memory);
  WorkQueue queue(memory, job.chunks());
  for (; most_chunks > 0; --most_chunks) {
    const auto chunk = queue.take();
    if (!chunk) return;
    if (count_chunk(memory, job, *chunk)) queue.finish(*chunk);
    std::this_thread::sleep_for(rest);
  }
}

uint64_t finish_leftovers(Memory& memory) {
  const Job job = Job::find(memory);
  const std::vector<uint64_t> leftovers = WorkQueue(memory, job.chunks()).unfinished();
  for (const uint64_t chunk : leftovers) {
    // A worker that took its ticket long ago may take the chunk back, but only once.
    while (!count_chunk(memory, job, chunk)) continue;
  }
  return leftovers.size();
}

}  // namespace pagepool::assembler
