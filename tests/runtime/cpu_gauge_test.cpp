#include "runtime/cpu_gauge.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

/// A loop whose thread is stopped for the first part of each period.
class GaugedThread {
 public:
  GaugedThread() {
    gauge_.start([this] { return cpu_time_; });
  }

  CpuShares work(Duration span) { return run(span, 200us, false); }
  CpuShares idle(Duration span) { return run(span, 20us, true); }
  CpuShares poll(Duration span) {
    for (const Instant end = now_ + span; now_ < end;) {
      pass_to(now_ + 100us);
      cpu_time_ += 100us;
      gauge_.on_turn(now_, now_);
    }
    return gauge_.shares();
  }
  void throttle(Duration stopped, Duration period) { std::tie(stopped_, period_) = {stopped, period}; }
  CpuShares pause(Duration span) {
    const Instant began = std::exchange(now_, now_ + span);
    gauge_.on_turn(began, now_);
    return gauge_.shares();
  }

 private:
  CpuShares run(Duration span, Duration turn, bool sleeps) {
    for (const Instant end = now_ + span; now_ < end;) {
      if (sleeps) pass_to(std::max(now_, gauge_.due()));
      const Instant began = now_;
      pass_to(now_ + turn);
      cpu_time_ += turn;
      gauge_.on_turn(began, now_);
    }
    return gauge_.shares();
  }
  void pass_to(Instant time) {
    now_ = time + std::max(stopped_ - time.time_since_epoch() % period_, Duration{});
  }

  CpuGauge gauge_;
  Instant now_{1h};
  Duration cpu_time_{};
  Duration stopped_{};
  Duration period_ = 1s;
};

TEST(CpuGauge, AThreadThatIsNeverStoppedIsDeniedNothing) {
  GaugedThread thread;
  EXPECT_EQ(thread.work(5s).denied, 0);
  EXPECT_EQ(thread.work(5s).used, 100);
  EXPECT_EQ(thread.idle(5s).denied, 0);
  EXPECT_EQ(thread.idle(5s).used, 0);
}

TEST(CpuGauge, ABusyThreadSoonKnowsThatItHasLostHalf) {
  for (const Duration period : {2ms, 10ms, 50ms, 100ms}) {
    GaugedThread thread;
    thread.work(1s);
    thread.throttle(period / 2, period);
    EXPECT_GE(thread.work(500ms).denied, 30) << period.count();
    EXPECT_NEAR(thread.work(5s).denied, 50, 15) << period.count();
  }
}

TEST(CpuGauge, AnIdleThreadFindsOutToo) {
  for (const Duration period : {10ms, 25ms, 50ms, 100ms}) {
    GaugedThread thread;
    thread.throttle(period / 2, period);
    thread.idle(10s);
    double sum = 0;
    for (int reading = 0; reading < 100; ++reading) sum += thread.idle(1s).denied;
    EXPECT_NEAR(sum / 100, 50, 15) << period.count();
    thread.throttle({}, period);
    EXPECT_LE(thread.idle(15s).denied, 1) << period.count();
  }
}

TEST(CpuGauge, OneThatPollsBetweenItsTurnsFindsOutSoon) {
  for (const Duration period : {10ms, 100ms}) {
    GaugedThread thread;
    thread.poll(1s);
    thread.throttle(period / 2, period);
    EXPECT_GE(thread.poll(700ms).denied, 30) << period.count();
  }
}

TEST(CpuGauge, OnePauseCountsForLittle) {
  GaugedThread thread;
  thread.work(1s);
  EXPECT_LE(thread.pause(1min).denied, 20);
}

}  // namespace
}  // namespace pagepool
