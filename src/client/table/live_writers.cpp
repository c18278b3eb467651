#include "client/table/live_writers.h"

#include <pthread.h>

#include <cstdlib>
#include <set>

#include "client/table/writer.h"

namespace pagepool::hashing {
namespace {

using LiveWriters = std::set<HashTable::Writer::Impl*>;

LiveWriters* live_writers = nullptr;  // Never destroyed: writers may outlive main().
std::mutex writers_mutex;
[[maybe_unused]] const int kWritersAtFork = pthread_atfork(
    [] { writers_mutex.lock(); }, [] { writers_mutex.unlock(); }, [] { writers_mutex.unlock(); });

// A task that fails will be run again, and should not first wait for a pool that may be away.
void finish_live_writers(int status, void* /*unused*/) {
  if (status != EXIT_SUCCESS) return;
  const std::lock_guard held(writers_mutex);
  for (HashTable::Writer::Impl* writer : *live_writers) writer->finish_at_exit();
}

}  // namespace

void add_live_writer(HashTable::Writer::Impl& writer) {
  const std::lock_guard held(writers_mutex);
  if (live_writers == nullptr) {
    auto first = std::make_unique<LiveWriters>();
    if (on_exit(finish_live_writers, nullptr) != 0) throw std::bad_alloc();
    live_writers = first.release();
  }
  live_writers->insert(&writer);
}

void remove_live_writer(HashTable::Writer::Impl& writer) {
  const std::lock_guard held(writers_mutex);
  live_writers->erase(&writer);
}

}  // namespace pagepool::hashing
