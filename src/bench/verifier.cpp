#include "bench/verifier.h"

#include <array>
#include <utility>

#include "protocol/operations.h"

namespace pagepool::bench {
namespace {

template <typename Number>
void raise_to(std::atomic<Number>& mark, Number value) {
  Number seen = mark.load();
  while (seen < value && !mark.compare_exchange_weak(seen, value)) {
  }
}

}  // namespace

const char* to_string(Finding finding) {
  constexpr std::array kNames{"right", "garbled", "zeroed", "stale", "invented"};
  return kNames.at(static_cast<size_t>(finding));
}

Verifier::Floor Verifier::floor(uint64_t index) const { return {pages_[index].floor, pages_[index].version}; }

Verifier::Write Verifier::begin_write(uint64_t index) {
  const std::lock_guard lock(lock_of(index));
  Page& page = pages_[index];
  const uint32_t number = ++page.issued;
  if (page.older_open == 0) {
    page.older_open = std::exchange(page.newer_open, 0);
    page.older_first = page.older_open > 0 ? page.newer_first : number;
    page.newer_first = number;
  }
  ++page.newer_open;
  return {value_id(writer_, number), page.older_first};
}

void Verifier::end_write(uint64_t index, Write write, bool landed) {
  const std::lock_guard lock(lock_of(index));
  Page& page = pages_[index];
  --(number_of(write.value) >= page.newer_first ? page.newer_open : page.older_open);
  if (landed) raise_to(page.floor, write.oldest_open);
}

Finding Verifier::judge_read(uint64_t index, Floor floor, ValueId value, uint64_t counter) const {
  if (value == kGarbage || counter > (rules_.adds ? kMostAdditions : 0)) return Finding::kGarbled;
  const bool overwritten = floor.number > 0;
  if (value == kZeros) {
    const bool written = rules_.filled || overwritten || (floor.version > 0 && counter == 0);
    return written ? Finding::kZeroed : Finding::kRight;
  }
  if (writer_of(value) != writer_)
    return rules_.sole_writer && overwritten ? Finding::kStale : Finding::kRight;
  if (number_of(value) > pages_[index].issued) return Finding::kInvented;
  return number_of(value) < floor.number ? Finding::kStale : Finding::kRight;
}

Finding Verifier::judge_version(uint64_t index, Floor floor, const Request& result) {
  if (!rules_.versions) return Finding::kRight;
  raise_to(pages_[index].version, result.version);
  const bool wrote = result.ok() && is_write(result.operation);
  if (result.version < floor.version + (wrote ? 1 : 0)) return Finding::kStale;
  const bool conditional = wrote && result.operation == Operation::write_if;
  return conditional && result.version != result.operand + 1 ? Finding::kStale : Finding::kRight;
}

}  // namespace pagepool::bench
