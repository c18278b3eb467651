#include "work_queue.h"

#include <array>

namespace pagepool::assembler {
namespace {

/// The words before it are not zero once their chunks are finished.
constexpr uint64_t kTicketWord = kMaxChunks;

}  // namespace

std::optional<uint64_t> WorkQueue::take() {
  const uint64_t ticket = increment(kTicketWord);
  return ticket < chunks_ ? std::optional(ticket) : std::nullopt;
}

void WorkQueue::finish(uint64_t chunk) { increment(chunk); }

std::vector<uint64_t> WorkQueue::unfinished() {
  std::array<uint64_t, kTicketWord + 1> words{};
  memory_.load(Job::kQueuePage, std::span<uint64_t>(words));
  std::vector<uint64_t> found;
  for (uint64_t chunk = 0; chunk < chunks_; ++chunk) {
    if (words.at(chunk) == 0) found.push_back(chunk);
  }
  return found;
}

uint64_t WorkQueue::increment(uint64_t word) { return memory_.add(Job::kQueuePage, word, 1); }

}  // namespace pagepool::assembler
