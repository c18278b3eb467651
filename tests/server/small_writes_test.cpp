#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>

#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Version kFirst{Epoch{1}, 1};
constexpr Version kSecondVersion{Epoch{1}, 2};

std::vector<std::byte> step(Operation operation, uint32_t offset, uint64_t word) {
  std::vector<std::byte> steps;
  Step{operation, offset, std::as_bytes(std::span(&word, 1))}.append_to(steps);
  return steps;
}

std::vector<std::byte> patched(std::vector<std::byte> page, Bytes patches) {
  apply_patches(patches, page);
  return page;
}

/// Flips a bit near the start of a frame, as a reader reaches the next of the system's pages.
class FlipBehindReader {
 public:
  static constexpr size_t kBoundary = 448;  ///< Where in the frame that page must begin.

  FlipBehindReader(Bytes frame, size_t offset) {
    victim = const_cast<std::byte*>(&frame[offset]);
    trap = const_cast<std::byte*>(&frame[kBoundary]);
    struct sigaction action {};
    action.sa_handler = [](int /*signal*/) {
      mprotect(trap, kPageSize, PROT_READ | PROT_WRITE);
      *victim ^= std::byte{1};
    };
    sigaction(SIGSEGV, &action, &before_);
    POOL_CHECK(mprotect(trap, kPageSize, PROT_NONE) == 0,
               "the frame does not straddle two of the system's pages");
  }
  ~FlipBehindReader() {
    mprotect(trap, kPageSize, PROT_READ | PROT_WRITE);
    sigaction(SIGSEGV, &before_, nullptr);
  }
  FlipBehindReader(const FlipBehindReader&) = delete;
  FlipBehindReader& operator=(const FlipBehindReader&) = delete;

 private:
  static inline std::byte* victim = nullptr;
  static inline std::byte* trap = nullptr;
  struct sigaction before_ {};
};

class SmallWrites : public ShardStage {
 protected:
  [[nodiscard]] StoredPage stored() const { return shard_.context()->copies.pages.find(kPage).value(); }
  void flip_bit(size_t offset) { const_cast<std::byte&>(stored().data[offset]) ^= std::byte{1}; }
};

class SmallWritesAtPrimary : public SmallWrites {
 protected:
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    client_ = connect_client(1);
    write(client_, 1, 1, 0);
    confirm_writes(kSecond);
    ASSERT_EQ(answer(client_).version, 1);
  }

  void add(LinkId client, uint64_t sequence, uint64_t addend) {
    Access message = access(Operation::fetch_add, 1);
    message.sequence = sequence;
    tell(client, message, step(Operation::fetch_add, 8, addend));
  }

  /// The version and the word of each answer.
  std::vector<std::pair<uint64_t, uint64_t>> found(LinkId client) {
    std::vector<std::pair<uint64_t, uint64_t>> results;
    for (const auto& [message, payload] : network_.take<Answer>(client)) {
      EXPECT_EQ(payload.size(), kWordSize);
      std::memcpy(&results.emplace_back(message.version, 0).second, payload.data(), payload.size());
    }
    return results;
  }

  LinkId client_{};
};

TEST_F(SmallWritesAtPrimary, OneSeesTheUnfinishedOneAheadOfItAndAResendGetsTheSameResult) {
  const LinkId other = connect_client(2);
  add(client_, 2, 5);
  add(other, 1, 7);
  EXPECT_THAT(found(client_), IsEmpty());
  confirm_writes(kSecond);
  EXPECT_THAT(found(client_), ElementsAre(std::pair(2, 0)));
  EXPECT_THAT(found(other), ElementsAre(std::pair(3, 5)));

  add(other, 1, 7);
  EXPECT_THAT(found(other), ElementsAre(std::pair(3, 5)));
  EXPECT_EQ(stored().data[8], std::byte{12});
  EXPECT_TRUE(stored().intact());
}

TEST_F(SmallWritesAtPrimary, AResendIsRecognisedAnywhereInItsPagesQueue) {
  const LinkId second = connect_client(2);
  const LinkId third = connect_client(3);
  add(client_, 2, 1);
  add(second, 1, 10);
  add(third, 1, 100);
  add(second, 2, 1000);
  const auto writes = network_.take<Replicate>(partner(kSecond));
  ASSERT_EQ(writes.size(), 4);
  for (const auto& [write, patches] : writes) {
    add(client_, 2, 1);
    add(third, 1, 100);
    add(second, 2, 1000);
    EXPECT_THAT(network_.take<Replicate>(partner(kSecond)), IsEmpty());
    tell(partner(kSecond), Replicated{write.id, kPage, write.epoch});
  }
  EXPECT_EQ(stored().stamp.version.count, 5);
}

TEST_F(SmallWritesAtPrimary, ABackupThatLacksThePageGetsItWholeAndThenTheLaterPatches) {
  add(client_, 2, 5);
  add(connect_client(2), 1, 7);
  const auto first = network_.take<Replicate>(partner(kSecond));
  ASSERT_EQ(first.size(), 2);
  EXPECT_EQ(first[0].message.base, kFirst);
  EXPECT_EQ(first[0].payload, step(Operation::write_range, 8, 5));

  tell(partner(kSecond), Replicated{first[0].message.id, kPage, Epoch{1}, true});
  const auto again = network_.take<Replicate>(partner(kSecond));
  ASSERT_EQ(again.size(), 2);
  EXPECT_EQ(again[0].payload, patched(filled(0), first[0].payload));
  EXPECT_EQ(again[1].payload, first[1].payload);
  EXPECT_TRUE(is_unanswered(client_));
}

TEST_F(SmallWritesAtPrimary, NothingIsMadeFromDamagedBytesUntilTheyAreMended) {
  flip_bit(8);
  add(client_, 2, 5);
  EXPECT_THAT(network_.take<Replicate>(partner(kSecond)), IsEmpty());
  EXPECT_EQ(network_.take_one<Pull>(partner(kSecond)).purpose, Purpose::kMend);

  const PageHeader good{kPage, kFirst, page_checksum(kPage, filled(0))};
  tell(connect_peer(kSecond), Pages{1, Purpose::kMend, Epoch{1}, kSecond, only(kPage), {good}}, filled(0));
  confirm_writes(kSecond);
  EXPECT_THAT(found(client_), ElementsAre(std::pair(2, 0)));
}

TEST_F(SmallWritesAtPrimary, ABitThatFlipsBackToItsOldValueIsStillDamage) {
  add(client_, 2, 0x0101'0101'0101'0100);
  confirm_writes(kSecond);
  std::vector<std::byte> page(stored().data.begin(), stored().data.end());
  page[8] = std::byte{1};
  Access whole = access(Operation::write, 1);
  whole.sequence = 3;
  whole.checksum = page_checksum(kPage, page);
  tell(client_, whole, page);
  confirm_writes(kSecond);
  flip_bit(8);
  add(client_, 4, 1);
  EXPECT_THAT(network_.take<Replicate>(partner(kSecond)), IsEmpty());
}

TEST_F(SmallWritesAtPrimary, DamageBetweenTheOrderAndTheFinishStaysVisible) {
  add(client_, 2, 5);
  flip_bit(3000);
  confirm_writes(kSecond);
  EXPECT_EQ(stored().stamp.version, kSecondVersion);
  EXPECT_FALSE(stored().intact());
}

/// The parameter says whether the page has the checksums of its sectors already.
class FlipDuringTheCheck : public SmallWritesAtPrimary, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (static_cast<size_t>(getpagesize()) != kPageSize) GTEST_SKIP() << "the trap needs pages of 4 KiB";
    blocks_.offset = kPageSize - FlipBehindReader::kBoundary;
    SmallWritesAtPrimary::SetUp();
    read(client_, 1);
    grant_leases(kSecond);
    if (GetParam()) read_word();
    ASSERT_EQ(network_.take<Answer>(client_).size(), GetParam() ? 2 : 1);
  }

  void read_word() {
    Access message = access(Operation::read_range, 1);
    message.offset = 8;
    message.operand = kWordSize;
    tell(client_, message);
  }
  void mend() {
    ASSERT_FALSE(stored().intact());
    const PageHeader good{kPage, kFirst, page_checksum(kPage, filled(0))};
    tell(connect_peer(kSecond), Pages{1, Purpose::kMend, Epoch{1}, kSecond, only(kPage), {good}}, filled(0));
  }
};

TEST_P(FlipDuringTheCheck, DoesNotReachAReadOfARange) {
  {
    const FlipBehindReader flip(stored().data, 8);
    read_word();
  }
  mend();
  EXPECT_THAT(found(client_), ElementsAre(std::pair(1, 0)));
}

TEST_P(FlipDuringTheCheck, DoesNotReachAnAdditionsResultOrItsPage) {
  {
    const FlipBehindReader flip(stored().data, 8);
    add(client_, 2, 4);
  }
  mend();
  confirm_writes(kSecond);
  EXPECT_THAT(found(client_), ElementsAre(std::pair(2, 0)));
  EXPECT_TRUE(stored().intact());
  EXPECT_EQ(stored().data[8], std::byte{4});
}

INSTANTIATE_TEST_SUITE_P(Sectors, FlipDuringTheCheck, testing::Bool());

class SmallWritesAtBackup : public SmallWrites {
 protected:
  void SetUp() override {
    start(pair(kSecond, kSelf, 1));
    primary_ = connect_peer(kSecond);
  }

  /// Sends the write that makes `count`, and returns what the backup asks or confirms.
  std::string replicate(uint64_t count, Form form) { return replicate(primary_, count, form); }
  std::string replicate(LinkId link, uint64_t count, Form form) {
    const std::vector<std::byte> patch = step(Operation::write_range, 8, count);
    const std::vector<std::byte> page = patched(filled(1), patch);
    const Replicate message{count,
                            1,
                            epoch_,
                            {Epoch{1}, count},
                            page_checksum(kPage, page),
                            {kPage, ClientId{count}, 1, count},
                            form,
                            {Epoch{1}, count - 1}};
    tell(link, message, form == Form::kPatches ? patch : page);
    const auto answers = network_.take<Replicated>(link);
    if (answers.empty()) return "nothing";
    return answers.at(0).message.needs_page ? "needs page" : "acknowledged";
  }

  LinkId primary_{};
  Epoch epoch_{1};
};

TEST_F(SmallWritesAtBackup, NoWriteOvertakesOneWhosePatchesDidNotFit) {
  EXPECT_EQ(replicate(1, Form::kPage), "acknowledged");
  EXPECT_EQ(replicate(3, Form::kPatches), "needs page");
  EXPECT_EQ(replicate(4, Form::kPage), "nothing");
  EXPECT_EQ(stored().stamp.version, kFirst);

  EXPECT_EQ(replicate(3, Form::kPage), "acknowledged");
  EXPECT_EQ(replicate(4, Form::kPatches), "acknowledged");
  EXPECT_EQ(replicate(3, Form::kPatches), "acknowledged");
  EXPECT_EQ(stored().data[8], std::byte{4});
  EXPECT_TRUE(stored().intact());
}

TEST_F(SmallWritesAtBackup, AResendOfAnEarlierWriteLeavesTheGapOpen) {
  EXPECT_EQ(replicate(1, Form::kPage), "acknowledged");
  flip_bit(9);
  EXPECT_EQ(replicate(2, Form::kPatches), "needs page");
  EXPECT_EQ(replicate(1, Form::kPage), "acknowledged");
  EXPECT_EQ(replicate(3, Form::kPage), "nothing");
  EXPECT_EQ(stored().stamp.version, kFirst);
}

// Write 3 was dropped behind the gap, and its resend on the new link has yet to come.
TEST_F(SmallWritesAtBackup, AnOldLinkDeliversNothingOnceANewOneHasBroughtAWrite) {
  EXPECT_EQ(replicate(1, Form::kPage), "acknowledged");
  flip_bit(9);
  EXPECT_EQ(replicate(2, Form::kPatches), "needs page");
  EXPECT_EQ(replicate(3, Form::kPage), "nothing");

  const LinkId newer = connect_peer(kSecond);
  EXPECT_EQ(replicate(newer, 2, Form::kPage), "acknowledged");
  EXPECT_FALSE(network_.is_open(primary_));
  EXPECT_EQ(replicate(primary_, 4, Form::kPage), "nothing");
  EXPECT_EQ(stored().stamp.version, kSecondVersion);
  EXPECT_EQ(replicate(newer, 3, Form::kPage), "acknowledged");
}

TEST_F(SmallWritesAtBackup, DamageUnderAPatchMakesItAskForThePage) {
  EXPECT_EQ(replicate(1, Form::kPage), "acknowledged");
  flip_bit(9);
  EXPECT_EQ(replicate(2, Form::kPatches), "needs page");
}

TEST_F(SmallWritesAtBackup, DamageElsewhereThatItKnowsOfMakesItAskForThePage) {
  EXPECT_EQ(replicate(1, Form::kPage), "acknowledged");
  flip_bit(3000);
  pass(kStageSettings.heartbeat);
  ASSERT_EQ(network_.noted("damaged_page_found"), 1);
  EXPECT_EQ(replicate(2, Form::kPatches), "needs page");
}

TEST_F(SmallWritesAtBackup, APartialBackupPatchesNoDamagedPage) {
  Placement filling = pair(kSecond, kNoShard, 2);
  filling.incoming = kSelf;
  filling.lineage = {.former = kThird, .survivor = kSecond, .partial_backups = {kSelf}};
  change(kRun, filling, kThird);
  epoch_ = Epoch{2};
  EXPECT_EQ(replicate(1, Form::kPage), "acknowledged");
  EXPECT_EQ(replicate(2, Form::kPatches), "acknowledged");
  flip_bit(3000);
  EXPECT_EQ(replicate(3, Form::kPatches), "needs page");
}

TEST_F(SmallWritesAtBackup, DamageElsewhereInABusyPageIsFoundBeforeLong) {
  EXPECT_EQ(replicate(1, Form::kPage), "acknowledged");
  flip_bit(3000);
  uint64_t count = 2;
  for (; count < 100 && replicate(count, Form::kPatches) == "acknowledged"; ++count)
    EXPECT_FALSE(stored().intact());
  EXPECT_EQ(count, 64);
  EXPECT_EQ(replicate(count, Form::kPage), "acknowledged");
  EXPECT_TRUE(stored().intact());
}

}  // namespace
}  // namespace pagepool
