#include "server/store/write_records.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "server/store/copies.h"
#include "tests/server/heap_blocks.h"

namespace pagepool {
namespace {

uint64_t sequence_from(const WriteRecords& records, PageKey key, uint64_t client, uint64_t sequence) {
  return records.find_from(key, ClientId{client}, sequence).value_or(WriteRecord{}).sequence;
}

class WriteRecordsTest : public testing::Test {
 protected:
  void keep(const WriteRecord& record) { ASSERT_TRUE(copies.keep(record)); }
  void keep_as_backup(const WriteRecord& record) {
    ASSERT_TRUE(copies.keep(record, Copies::Keeper::kBackup));
  }

  HeapBlocks blocks;
  FramePool frames{blocks, 1};
  Copies copies{frames, ShardId{1}};
  WriteRecords& records = copies.records;
};

TEST_F(WriteRecordsTest, RetriesOnAHotTableLookAtEachRecordOnce) {
  constexpr uint64_t kPages = 256;
  constexpr uint64_t kClients = 16;
  for (uint64_t client = 1; client <= kClients; ++client) {
    for (PageKey key = 0; key < kPages; ++key) {
      keep({key, ClientId{client}, key + 1});
      ASSERT_EQ(sequence_from(records, key / 2, client, 1), key / 2 + 1);
    }
  }
  EXPECT_LE(records.searched(), kPages * kClients);
}

TEST_F(WriteRecordsTest, ThinningLeavesEachClientsLatestOfAPageAndGoesInSlices) {
  constexpr uint64_t kWrites = 1000;
  for (uint64_t write = 1; write <= kWrites; ++write) {
    keep({5, ClientId{1}, write});
    keep({5, ClientId{2}, kWrites + 1 - write});
  }
  keep({6, ClientId{1}, 7});
  ASSERT_TRUE(records.sweep([](const WriteRecord& /*record*/) { return false; })) << "it is left half swept";
  for (size_t before = records.size(); records.thin_out({5, 6}); before = records.size())
    ASSERT_LE(before - records.size(), kItemsInSlice);
  EXPECT_LE(records.size(), 4 * kItemsInSlice);
  EXPECT_EQ(sequence_from(records, 5, 1, 1), kWrites);
  EXPECT_EQ(sequence_from(records, 5, 2, 1), kWrites);
  EXPECT_EQ(sequence_from(records, 6, 1, 1), 7);
}

TEST_F(WriteRecordsTest, TheLatestIsFoundInWhateverOrderTheyCameAndWent) {
  keep({1, ClientId{1}, 3});
  keep({2, ClientId{1}, 7});
  EXPECT_EQ(sequence_from(records, 2, 1, 1), 7);
  keep({2, ClientId{1}, 5});
  EXPECT_EQ(sequence_from(records, 2, 1, 1), 7);
  EXPECT_EQ(sequence_from(records, 1, 1, 4), 0);

  records.erase(only(1));
  keep({3, ClientId{1}, 9});
  EXPECT_EQ(sequence_from(records, 1, 1, 1), 0);
  EXPECT_EQ(sequence_from(records, 2, 1, 1), 7);
  EXPECT_EQ(sequence_from(records, 3, 1, 1), 9);
}

TEST_F(WriteRecordsTest, WhatABackupKeptIsFoundAfterAnyLaterChangeOfRoles) {
  keep_as_backup({1, ClientId{1}, 3});
  records.on_roles_changed();
  keep_as_backup({2, ClientId{1}, 4});
  EXPECT_EQ(sequence_from(records, 1, 1, 3), 3);
  EXPECT_EQ(sequence_from(records, 2, 1, 4), 0);
  records.on_roles_changed();
  EXPECT_EQ(sequence_from(records, 2, 1, 4), 4);
}

TEST_F(WriteRecordsTest, NoneThatIsWantedIsLostWhateverComesInTheMiddleOfASweep) {
  using Id = std::tuple<PageKey, uint64_t, uint64_t>;  // With the client and the sequence number.
  const auto id_of = [](const WriteRecord& kept) { return Id{kept.key, raw(kept.client), kept.sequence}; };
  std::mt19937_64 random(1);
  std::set<Id> wanted;
  const auto is_spent = [&](const WriteRecord& record) { return !wanted.contains(id_of(record)); };
  uint64_t slices_within_passes = 0;
  for (uint64_t step = 1; step <= 100'000; ++step) {
    const PageKey key = random() % 5 * 500;
    const uint64_t client = 1 + random() % 50;
    const auto first = wanted.lower_bound({key, client, 0});
    const auto end = wanted.lower_bound({key, client + 1, 0});
    const uint64_t latest = first == end ? 0 : std::get<2>(*std::prev(end));
    const uint64_t choice = random() % 1000;
    if (choice < 350) {
      const WriteRecord record{key, ClientId{client}, random() % 1000 * 1'000'000 + step};
      keep(record);
      wanted.insert(id_of(record));
    } else if (choice < 650 && first != end) {
      wanted.erase(random() % 2 == 0 ? first : std::prev(end));
    } else if (choice >= 650 && choice < 700) {
      slices_within_passes += records.sweep(is_spent) ? 1 : 0;
    } else if (step % 10'000 == 0) {
      records.erase(only(key));
      wanted.erase(wanted.lower_bound({key, 0, 0}), wanted.lower_bound({key + 1, 0, 0}));
      ASSERT_EQ(sequence_from(records, key, client, 1), 0);
    } else if (step / 1000 % 2 == 0) {
      // A later one that is spent may still be found.
      ASSERT_GE(sequence_from(records, key, client, 1), latest) << "at step " << step;
    }
  }
  EXPECT_GT(slices_within_passes, 1000);

  for (int pass = 0; pass < 2; ++pass) {
    while (records.sweep(is_spent)) {
    }
  }
  EXPECT_EQ(records.size(), wanted.size());
  for (const auto& [key, client, sequence] : wanted) {
    const auto found = records.find_from(key, ClientId{client}, sequence);
    ASSERT_TRUE(found && !is_spent(*found));
  }
}

}  // namespace
}  // namespace pagepool
