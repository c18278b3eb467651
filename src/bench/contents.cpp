#include "bench/contents.h"

#include <array>

#include "base/mix.h"

namespace pagepool::bench {
namespace {

constexpr auto kNoise = [] {
  std::array<uint64_t, Contents::kFillerWords> noise{};
  for (size_t i = 0; i < noise.size(); ++i) noise[i] = mix_bits(i + 1);
  return noise;
}();

/// Keyed noise takes two vector instructions a word, and differs in every word between any two writes.
class Filler {
 public:
  Filler(uint64_t page, ValueId value)
      : addend_(mix_bits(mix_bits(page) + value)), mask_(mix_bits(addend_)) {}
  uint64_t operator[](size_t word) const { return (kNoise[word] + addend_) ^ mask_; }

 private:
  uint64_t addend_;
  uint64_t mask_;
};

template <size_t FillerWords>
ValueId identify_by(const Contents& contents, uint64_t page) {
  uint64_t difference = 0;
  if (contents.value == kZeros) {
    for (size_t i = 0; i < FillerWords; ++i) difference |= contents.filler[i];
  } else {
    const Filler words(page, contents.value);
    for (size_t i = 0; i < FillerWords; ++i) difference |= contents.filler[i] ^ words[i];
  }
  return difference == 0 ? contents.value : kGarbage;
}

}  // namespace

void Contents::generate(uint64_t page, ValueId written) {
  counter = 0;
  value = written;
  const Filler words(page, written);
  for (size_t i = 0; i < kFillerWords; ++i) filler[i] = words[i];
}

ValueId Contents::identify(uint64_t page) const { return identify_by<kFillerWords>(*this, page); }

ValueId Contents::identify_start(uint64_t page) const { return identify_by<kSmallSize / 8 - 2>(*this, page); }

}  // namespace pagepool::bench
