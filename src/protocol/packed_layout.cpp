#include "protocol/packed_layout.h"

namespace pagepool {
namespace {

constexpr size_t kNumbersOfRun = 4;
constexpr uint64_t kConditions = 4;
static_assert(raw(Condition::kLost) < kConditions);

}  // namespace

void LayoutPacker::add(Range range, const Location& location) {
  if (numbers_.empty()) numbers_.push_back(range.first);
  numbers_.insert(numbers_.end(),
                  {range.size() ^ last_.range.size(), raw(location.epoch) ^ raw(last_.location.epoch),
                   raw(location.primary), raw(location.backup) * kConditions + raw(location.condition)});
  last_ = {range, location};
}

bool unpack_layout(RegionReply& reply) {
  const std::vector<uint64_t> numbers = std::exchange(reply.packed_layout, {});
  if (numbers.empty()) return true;
  if (numbers.size() % kNumbersOfRun != 1 || !reply.layout.empty()) return false;
  reply.layout.reserve(numbers.size() / kNumbersOfRun);
  LocatedRun run{.range = {numbers[0], numbers[0]}};
  for (size_t at = 1; at < numbers.size(); at += kNumbersOfRun) {
    run = {{run.range.end, run.range.end + (numbers[at] ^ run.range.size())},
           {Epoch{numbers[at + 1] ^ raw(run.location.epoch)}, static_cast<ShardId>(numbers[at + 2]),
            static_cast<ShardId>(numbers[at + 3] / kConditions),
            static_cast<Condition>(numbers[at + 3] % kConditions)}};
    reply.layout.push_back(run);
  }
  return true;
}

}  // namespace pagepool
