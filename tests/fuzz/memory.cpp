// A shard's memory is changed, killed in mid-change and damaged, and a new process recovers it.
#include "server/store/recovery.h"
#include "tests/fuzz/script.h"
#include "tests/sim/pool/blocks.h"

namespace pagepool::fuzz {
namespace {

constexpr ShardId kOwner{1};
constexpr PageKey kKeys = 8;

struct Process {
  explicit Process(BlockSource& blocks) : frames(blocks, 1000) {}

  FramePool frames;
  RetainedCopies retained;
  Recovered found = recover_memory(frames, retained, {});
};

void change(Script& script, Copies& copies, uint64_t id) {
  const PageKey key = script.byte() % kKeys;
  const StoredPage page = copies.pages.find(key).value_or(StoredPage::unwritten(key));
  const Version next{Epoch{1}, page.stamp.version.count + 1};
  UnfinishedWrite write{
      id, {key, ClientId{id}, 1, next.count, Findings(script.byte() % 16, id)}, {next}, page.stamp.version};
  const uint8_t kind = script.byte() % 5;
  if (kind < 2) Step{Operation::write_range, 0, page.data.first(1U + script.byte())}.append_to(write.patches);
  if (kind == 0) std::ignore = copies.patch(write.base, write.stamp, write.patches, write.record);
  if (kind == 1) std::ignore = copies.drafts.add(kOwner, write, {});
  if (kind == 2) std::ignore = copies.drafts.add(kOwner, write, page.data);
  if (kind == 3) std::ignore = copies.put(key, write.stamp, page.data, {&write.record, 1});
  if (kind == 4) copies.notes.set_former({key, kKeys}, ShardId{script.byte() % 3U});
}

/// Its pages' versions and its records once every write is adopted. Empty if the memory is not used.
std::string recover(BlockSource& blocks, const std::vector<uint64_t>& writes) {
  Process process(blocks);
  process.retained.follow({kEverything, {.lineage = {.former = kOwner, .adopted_writes = writes}}});
  const auto loan = process.retained.lend(kOwner, kEverything, kNoShard);
  if (!loan) return "";
  std::string text = "found";
  for (const auto& [key, version] : loan->copies.lock()->pages.versions_in(kEverything))
    text += fmt::format(" {}@{}", key, version.count);
  Pages chunk;
  loan->copies.lock()->records.append_to(chunk.records, kEverything);
  return text + codec::encode(chunk);
}

void run(Script script) {
  sim::Blocks blocks;
  std::optional<sim::Blocks> left;
  std::vector<uint64_t> writes;
  Process first(blocks);
  Copies copies(first.frames, kOwner);
  copies.notes.set_standing({});
  blocks.between_stores = [&, stores = script.byte() * script.byte()]() mutable {
    if (--stores == 0) left.emplace(&blocks);
  };
  for (int count = script.byte() % 64; count > 0; --count)
    change(script, copies, writes.emplace_back(writes.size() + 1));
  if (!left) left.emplace(&blocks);

  sim::Blocks damaged(&*left);
  std::vector<MutableBytes> parts{damaged.root().first(offsetof(Root, redo) + offsetof(RedoSlot, bytes) + 16),
                                  damaged.root().subspan(sizeof(Root))};
  for (std::byte* block : damaged.inherit()) parts.emplace_back(block, 64 * sizeof(Stamp));
  while (!script.ended()) {
    const MutableBytes part = parts[script.byte() % parts.size()];
    const size_t line = script.byte();
    std::byte& hit = part[(line * 64 + script.byte()) % part.size()];
    hit ^= std::byte{script.byte()};
  }
  // A change of which nothing was made yet may be left out. If any of it was, this memory is not used.
  sim::Blocks disarmed(&*left);
  MemoryMap(disarmed.root()).root().redo.change.shape = {};
  const std::string found = recover(damaged, writes);
  POOL_CHECK(found.empty() || found == recover(*left, writes) || found == recover(disarmed, writes),
             "damaged memory is used");
}

}  // namespace
}  // namespace pagepool::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pagepool::fuzz::run({data, size});
  return 0;
}
