// Batches that are far larger than a client's places, and so do not start in their own order.
#include "base/mix.h"
#include "tests/client/connected.h"

namespace pagepool {
namespace {

class LargeBatches : public Connected {
 protected:
  static constexpr size_t kRequests = 6000;

  void SetUp() override {
    for (size_t index = 0; index < kRequests; ++index)
      batch_.push_back(Request::fetch_add(region, mix_bits(index) % kPages, 0, 1));
  }

  void expect_each_page_in_order() const {
    std::array<uint64_t, kPages> sums{};
    for (const Request& request : batch_) ASSERT_EQ(request.previous, sums[request.page]++);
  }

  Client wide_{{.config = pool.config(), .timeout = 30s, .max_in_flight = 256}};
  Region opened_ = wide_.open_region("table");
  std::vector<Request> batch_;
};

TEST_F(LargeBatches, KeepTheOrderOfEachPage) {
  ASSERT_TRUE(wide_.run(batch_));
  expect_each_page_in_order();
}

TEST_F(LargeBatches, AFailureHoldsBackOnlyTheLaterRequestsOfItsPage) {
  constexpr size_t kFailing = kRequests / 4;
  batch_[kFailing].timeout = -1s;
  ASSERT_FALSE(wide_.run(batch_));
  for (size_t index = 0; index < kRequests; ++index) {
    const bool is_behind = index > kFailing && batch_[index].page == batch_[kFailing].page;
    ASSERT_EQ(batch_[index].status, index == kFailing ? Status::invalid
                                    : is_behind       ? Status::retry
                                                      : Status::ok);
  }
  batch_[kFailing].timeout = {};
  ASSERT_TRUE(wide_.run_unfinished(batch_));
  expect_each_page_in_order();
}

}  // namespace
}  // namespace pagepool
