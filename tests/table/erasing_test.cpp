#include "base/mix.h"
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

constexpr uint64_t kCalls = 14;

struct Killed {};

std::vector<LongKey> keys_of_call(uint64_t call) {
  std::vector<LongKey> keys(call % 3 == 2 ? 50 : 110);
  for (uint64_t seed = call * 1000; LongKey & key : keys) key[0] = mix_bits(++seed) % 400;
  return keys;
}

/// Additions, with erasures and filters between them. None would give the same if it were made twice or late.
void edit(HashTable::Writer writer, uint64_t flush_every) {
  for (uint64_t call = writer.position(); call < kCalls; ++call) {
    if (call % 6 == 5) {
      writer.retain({.at_most = 2}, call + 1);
    } else if (call % 3 == 2) {
      writer.erase(keys_of_call(call), call + 1);
    } else {
      writer.add(keys_of_call(call), call + 1);
    }
    if ((call + 1) % flush_every == 0) writer.flush();
  }
  writer.finish();
}

Counts counts_after(uint64_t calls) {
  Counts counts;
  for (uint64_t call = 0; call < calls; ++call) {
    if (call % 6 == 5) {
      std::erase_if(counts, [](const auto& entry) { return entry.second > 2; });
    } else {
      for (const LongKey& key : keys_of_call(call)) call % 3 == 2 ? counts.erase(key[0]) : ++counts[key[0]];
    }
  }
  return counts;
}

std::vector<LongKey> keys_between(uint64_t first, uint64_t end, uint64_t step = 1) {
  std::vector<LongKey> keys;
  for (uint64_t key = first; key < end; key += step) keys.push_back({key});
  return keys;
}

/// A look-up goes by the order of a bucket's lines, which a scan does not.
Counts looked_up_in(const HashTable& table, const std::vector<LongKey>& keys) {
  std::vector<uint64_t> values(keys.size());
  table.look_up_stored(keys, values);
  Counts counts;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (values[i] != 0) counts[keys[i][0]] = values[i];
  }
  return counts;
}

void strike_an_editor_at_every_step(const std::function<void(const HashTable&)>& strike) {
  for (uint64_t step = 1, steps = 1; steps >= step - 1; ++step) {
    FakeRegion region;
    make_tiny_table(region);
    const HashTable others = open_in(region);
    steps = 0;
    try {
      const HashTable victim = open_in(region, [&] {
        if (++steps == step) strike(others);
        return false;
      });
      edit(victim.writer(0), 4);
      victim.seal();
    } catch (const Killed&) {  // Its successor comes next.
    } catch (const Error& error) {
      ASSERT_THAT(error.status(), testing::AnyOf(Status::conflict, Status::sealed)) << "at step " << step;
    }
    const Counts so_far = counts_after(others.writer(0).position());
    ASSERT_TRUE(looked_up_in(others, keys_between(0, 400)) == so_far) << "at step " << step;
    edit(others.writer(0), 1);
    ASSERT_TRUE(counts_in(others) == counts_after(kCalls)) << "at step " << step;
    const hashing::Header header = hashing::Storage(pages_of(region)).header();
    ASSERT_TRUE(header.round >= 3 && header.depth() >= 1) << "too little happened";
  }
}

TEST(TableErasing, ATaskIsKilledAtEveryStep) {
  strike_an_editor_at_every_step([](const HashTable& /*others*/) { throw Killed(); });
}

TEST(TableErasing, ATaskIsPausedAtEveryStepAndWakesAfterItsSuccessor) {
  strike_an_editor_at_every_step([](const HashTable& others) { edit(others.writer(0), 3); });
}

TEST(TableErasing, ALookUpFindsAKeyThatMovesBackBetweenTwoOfItsReads) {
  constexpr uint64_t kKeys = 150;
  FakeRegion start;
  make_tiny_table(start);
  store(open_in(start).writer(0), keys_between(0, kKeys), 1);
  open_in(start).merge();
  ASSERT_EQ(hashing::Storage(pages_of(start)).header().depth(), 0) << "the buckets are not crowded";
  const std::vector<LongKey> staying = keys_between(1, kKeys, 2);
  for (uint64_t step = 1, steps = 1; steps >= step - 1; ++step) {
    FakeRegion region = start;
    steps = 0;
    const HashTable reader = open_in(region, [&] {
      if (++steps != step) return false;
      HashTable::Writer writer = open_in(region).writer(0);
      writer.erase(keys_between(0, kKeys, 2), writer.position() + 1);
      writer.flush();
      open_in(region).merge();
      return false;
    });
    ASSERT_EQ(looked_up_in(reader, staying).size(), staying.size()) << "at step " << step;
  }
}

TEST(TableErasing, EveryOtherKeyIsFoundAsAFullBucketEmpties) {
  constexpr uint64_t kKeys = 150;
  FakeRegion region;
  make_tiny_table(region);
  const HashTable table = open_in(region);
  HashTable::Writer writer = table.writer(0);
  writer.add(keys_between(0, kKeys), 1);
  for (uint64_t key = 0; key < kKeys; ++key) {
    writer.erase(keys_between(key, key + 1), key + 2);
    writer.flush();
    const Counts left = looked_up_in(table, keys_between(0, kKeys));
    ASSERT_EQ(left.size(), kKeys - key - 1);
    ASSERT_FALSE(left.contains(key));
  }
}

TEST(TableErasing, ItsRoomIsUsedAgain) {
  FakeRegion region;
  make_tiny_table(region);
  const HashTable table = open_in(region);
  HashTable::Writer writer = table.writer(0);
  for (uint64_t first = 0; first < 10'000; first += 100) {
    writer.add(keys_between(first, first + 100), first + 1);
    first % 200 == 0 ? writer.erase(keys_between(first, first + 100), first + 2)
                     : writer.retain({.at_least = 2}, first + 2);
  }
  writer.finish();
  EXPECT_EQ(table.count_keys(), 0);
  EXPECT_EQ(hashing::Storage(pages_of(region)).header().depth(), 0);
}

TEST(TableErasing, SetsAndValuesTakeItBetweenInsertions) {
  for (const size_t size : {0, 8}) {
    FakeRegion region;
    const HashTable table = HashTable::create(
        pages_of(region), kInput, {.value_size = static_cast<uint32_t>(size), .counts = false, .writers = 1});
    HashTable::Writer writer = table.writer(0);
    using Words = std::vector<uint64_t>;
    writer.insert(Words{1, 2}, std::as_bytes(std::span<const uint64_t>(Words{10, 20})).first(2 * size), 1);
    writer.erase(Words{1, 3, 2}, 2);
    writer.insert(Words{3, 2}, std::as_bytes(std::span<const uint64_t>(Words{31, 21})).first(2 * size), 3);
    EXPECT_EQ(status_of([&] { writer.retain({}, 4); }), Status::invalid);
    writer.finish();
    Words values(size == 0 ? 0 : 3);
    std::array<bool, 3> found{};
    table.look_up(Words{1, 2, 3}, std::as_writable_bytes(std::span(values)), found);
    EXPECT_THAT(found, testing::ElementsAre(false, true, true));
    EXPECT_EQ(values, (size == 0 ? Words{} : Words{0, 21, 31}));
  }
}

}  // namespace
}  // namespace pagepool
