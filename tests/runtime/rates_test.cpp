#include <gtest/gtest.h>

#include "pagepool/pagepool.hpp"
#include "runtime/units.h"

namespace pagepool {
namespace {

TEST(Rates, TellBitsFromBytes) {
  for (const char* text : {"400MB/s", "400MB", "400 MBps", "400000000", "0.4GB/S", "400000kB/s", "3200Mb/s",
                           "3.2Gbit/s", "3.2gbit", "3.2 Gbps"})
    EXPECT_EQ(parse_rate(text), 400'000'000) << text;
  EXPECT_EQ(parse_rate("8Mib/s"), 1U << 20U);
  EXPECT_EQ(parse_rate("1MiB/s"), 1U << 20U);
  EXPECT_EQ(parse_rate("0"), 0);
}

TEST(Rates, ThatCouldBeEitherAreRefused) {
  for (const char* text :
       {"400mb/s", "400mbps", "400kb/s", "400M", "400M/s", "400MB/min", "/s", "", "-1MB/s"})
    EXPECT_THROW(std::ignore = parse_rate(text), Error) << text;
}

TEST(Sizes, InBitsAreRefused) {
  for (const char* text : {"8Gb", "8Gib", "8Gbit", "8 mbits"})
    EXPECT_THROW(std::ignore = parse_size(text), Error) << text;
  EXPECT_EQ(parse_size("8gb"), 8'000'000'000);
}

TEST(Quantities, NeverRoundToTheZeroThatMeansNoLimit) {
  EXPECT_THROW(std::ignore = parse_rate("0.4"), Error);
  EXPECT_THROW(std::ignore = parse_rate("1bit/s"), Error);
  EXPECT_THROW(std::ignore = parse_size("0.4"), Error);
  EXPECT_THROW(std::ignore = parse_duration("0.4ns"), Error);
}

}  // namespace
}  // namespace pagepool
