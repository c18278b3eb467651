#include "checks/page_history.h"

#include <gtest/gtest.h>

#include <cstring>
#include <deque>

namespace pagepool::sim {
namespace {

using Page = std::array<std::byte, kPageSize>;

/// Plays a server by hand, so that a test can make it lie.
class PageHistoryTest : public testing::Test {
 protected:
  struct Call {
    Request request;
    Page page{};
    PageHistory::Call began;
  };

  Call& begin(Operation operation, uint64_t client = 1, uint64_t expected = 0) {
    Call& call = calls_.emplace_back(Call{{.operation = operation, .operand = expected}});
    call.request.into = call.page.data();
    call.began = history_.begin(client, call.request, call.page);
    return call;
  }

  Call& finish(Call& call, Status status, uint64_t version = 0) {
    call.request.status = status;
    call.request.in_doubt = status == Status::in_doubt;
    call.request.version = version;
    history_.finish(call.began, call.request);
    return call;
  }

  Call& write(Status status, uint64_t version = 0, uint64_t client = 1) {
    return finish(begin(Operation::write, client), status, version);
  }

  void read(const Page& page, uint64_t version) {
    Call& call = begin(Operation::read);
    call.page = page;
    finish(call, Status::ok, version);
  }

  static Page plus(Page page, const Call& addition) {
    uint64_t word = 0;
    std::memcpy(&word, &page.at(addition.request.offset), sizeof word);
    word += addition.request.operand;
    std::memcpy(&page.at(addition.request.offset), &word, sizeof word);
    return page;
  }

  PageHistory history_{page_key(1, 0)};
  std::deque<Call> calls_;
};

TEST_F(PageHistoryTest, AcceptsAWriteInDoubtThatLandsLate) {
  read({}, 0);
  Call& doubt = write(Status::in_doubt);
  const Call& other = write(Status::ok, 1, 2);
  read(other.page, 1);
  read(doubt.page, 2);
  finish(doubt, Status::ok, 2);
  EXPECT_EQ(history_.version(), 2);
}

TEST_F(PageHistoryTest, CatchesAStaleRead) {
  const Call& first = write(Status::ok, 1);
  write(Status::ok, 2);
  EXPECT_DEATH(read(first.page, 1), "goes back");
  EXPECT_DEATH(read(first.page, 2), "belongs within");
  EXPECT_DEATH(read({}, 2), "belongs within");
}

TEST_F(PageHistoryTest, CatchesARefusedWriteThatIsRead) {
  const Call& refused = write(Status::retry);
  EXPECT_DEATH(read(refused.page, 1), "was refused");
}

TEST_F(PageHistoryTest, CatchesAFailureThatLandsOverANewerWriteOfItsClient) {
  Call& older = write(Status::retry);
  write(Status::ok, 1, 2);
  older.began = history_.begin_again(older.began);
  EXPECT_DEATH(finish(older, Status::ambiguous), "no newer one was sent");
  finish(older, Status::retry);
  write(Status::ok, 2);
  older.began = history_.begin_again(older.began);
  history_.review();
  finish(older, Status::ok, 3);
  EXPECT_DEATH(history_.review(), "which its client made later");
}

TEST_F(PageHistoryTest, CatchesARefusalOfAWriteThatWasRead) {
  Call& doubt = write(Status::in_doubt);
  read(doubt.page, 1);
  EXPECT_DEATH(finish(doubt, Status::retry), "has been seen");
}

TEST_F(PageHistoryTest, CatchesAnAbandonedWriteThatLandsAfterTheNext) {
  const Call& abandoned = write(Status::in_doubt);
  write(Status::ok, 1);
  EXPECT_DEATH(read(abandoned.page, 2), "belongs within");
}

TEST_F(PageHistoryTest, CatchesAVersionThatNoWriteMade) {
  write(Status::retry);
  EXPECT_DEATH(write(Status::ok, 2), "no write can have made version 1");
}

TEST_F(PageHistoryTest, CatchesTwoWritesWithOneVersion) {
  Call& rival = begin(Operation::write, 2);
  write(Status::ok, 1);
  EXPECT_DEATH(finish(rival, Status::ok, 1), "both made version 1");
}

TEST_F(PageHistoryTest, CatchesAWrongOutcomeOfAConditionalWrite) {
  write(Status::ok, 1);
  EXPECT_DEATH(finish(begin(Operation::write_if, 1, 0), Status::ok, 2), "belongs within");
  EXPECT_DEATH(finish(begin(Operation::write_if, 1, 1), Status::conflict, 1), "at the expected version");
}

TEST_F(PageHistoryTest, CatchesAnAdditionThatIsDoubledOrLost) {
  const Call& addition = finish(begin(Operation::fetch_add), Status::ok, 1);
  read(plus({}, addition), 1);
  write(Status::in_doubt);
  EXPECT_DEATH(read(plus(plus({}, addition), addition), 2), "twice");
  EXPECT_DEATH(finish(begin(Operation::fetch_add), Status::ok, 2), "missed version 1");
}

TEST_F(PageHistoryTest, CatchesAFlippedBit) {
  Page page = write(Status::ok, 1).page;
  page.back() ^= std::byte{1};
  EXPECT_DEATH(read(page, 1), "torn or damaged");
}

TEST_F(PageHistoryTest, CatchesAWriteThatLandsAfterItsClientIsFenced) {
  const Call& doubt = write(Status::in_doubt);
  history_.fence(1);
  read({}, 0);
  EXPECT_DEATH(read(doubt.page, 1), "belongs within");
}

}  // namespace
}  // namespace pagepool::sim
