#include "service/counterfoils.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace pagepool {
namespace {

Descriptor new_file() { return Descriptor(memfd_create("counterfoils", MFD_CLOEXEC)); }

struct stat status_of(const Descriptor& file) {
  struct stat status {};
  EXPECT_EQ(fstat(file.get(), &status), 0);
  return status;
}

/// A server's file was copied while its counterfoil was 1. It went on to 2, and ended.
class CopiedCounterfoils : public testing::Test {
 protected:
  CopiedCounterfoils() {
    const Counterfoils running(Descriptor(dup(file_.get())));
    running.clear_if_put_back();
    running.of(0) = 1;
    copy_.resize(read_fully(file_, copy_, "counterfoils"));
    const struct stat copied = status_of(file_);
    times_ = {copied.st_atim, copied.st_mtim};
    running.of(0) = 2;
    // Files' times move in ticks.
    while (status_of(new_file()).st_ctim.tv_nsec == copied.st_ctim.tv_nsec) sched_yield();
  }

  void write_copy() {
    seek_file(file_, 0, "counterfoils");
    write_fully(file_, copy_, "counterfoils");
  }
  void write_copy_with_its_times() {
    write_copy();
    ASSERT_EQ(futimens(file_.get(), times_.data()), 0);
  }
  uint64_t found_by_next_process() {
    const Counterfoils next(Descriptor(dup(file_.get())));
    next.clear_if_put_back();
    return next.of(0);
  }

  Descriptor file_ = new_file();
  std::vector<std::byte> copy_ = std::vector<std::byte>(1U << 16U);
  std::array<timespec, 2> times_{};
};

TEST_F(CopiedCounterfoils, TheOriginalStillCountsEvenWithAnotherMode) {
  EXPECT_EQ(found_by_next_process(), 2);
  ASSERT_EQ(fchmod(file_.get(), 0640), 0);
  EXPECT_EQ(found_by_next_process(), 2);
}

TEST_F(CopiedCounterfoils, ATouchedOriginalCountsOnceItHasItsTimeAgain) {
  ASSERT_EQ(futimens(file_.get(), nullptr), 0);
  for (int start = 0; start < 2; ++start) {
    const Counterfoils waiting(Descriptor(dup(file_.get())));
    waiting.renew();
    EXPECT_TRUE(waiting.is_put_back());
    const std::string time = waiting.expected_time().value();
    times_[1] = {std::stol(time.substr(1)), std::stol(time.substr(time.find('.') + 1))};
  }
  ASSERT_EQ(futimens(file_.get(), times_.data()), 0);
  EXPECT_EQ(found_by_next_process(), 2);
}

TEST_F(CopiedCounterfoils, DoNotCountInANewFile) {
  file_ = new_file();
  write_copy_with_its_times();
  EXPECT_EQ(found_by_next_process(), 0);
}

TEST_F(CopiedCounterfoils, DoNotCountIfWrittenOverTheOriginal) {
  write_copy();
  EXPECT_EQ(found_by_next_process(), 0);
}

TEST_F(CopiedCounterfoils, DoNotCountIfPutBackAsByCpWithTheirTimes) {
  resize_file(file_, 0, "counterfoils");
  write_copy_with_its_times();
  EXPECT_EQ(found_by_next_process(), 0);
}

TEST_F(CopiedCounterfoils, DoNotCountIfPutBackAsByRsyncInPlace) {
  write_copy();
  resize_file(file_, copy_.size(), "counterfoils");
  ASSERT_EQ(futimens(file_.get(), times_.data()), 0);
  EXPECT_EQ(found_by_next_process(), 0);
}

}  // namespace
}  // namespace pagepool
