#include "base/range_map.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace pagepool {
namespace {

TEST(RangeMap, AgreesWithAnArrayAndKeepsTheFewestEntries) {
  constexpr uint64_t kKeys = 40;
  std::mt19937_64 random(1);
  RangeMap<int> map;
  std::array<int, kKeys> model{};
  for (int step = 0; step < 20000; ++step) {
    const Range range{random() % kKeys, random() % (kKeys + 1)};
    const int value = static_cast<int>(random() % 3);
    value == 0 ? map.erase(range) : map.assign(range, value);
    for (uint64_t key = range.first; key < range.end; ++key) model[key] = value;

    size_t runs = 0;
    uint64_t unset = 0;
    for (uint64_t key = 0; key < kKeys; ++key) {
      const auto* entry = map.find(key);
      ASSERT_EQ(entry != nullptr ? entry->value : 0, model[key]);
      if (model[key] == 0) ++unset;
      if (model[key] != 0 && (key == 0 || model[key - 1] != model[key])) ++runs;
    }
    ASSERT_EQ(map.size(), runs);
    for (const Range gap : map.gaps({0, kKeys})) unset -= gap.size();
    ASSERT_EQ(unset, 0U);
  }
}

}  // namespace
}  // namespace pagepool
