#include "protocol/codec/packed.h"

namespace pagepool::codec::packed {
namespace {

/// Reads eight bytes for each word, whatever its size, so `in` must have kMostOverhead and eight more.
/// Returns how many it took, which is more than there can be if a size is impossible.
size_t take_with_slack(const std::byte* in, size_t count, Words& words) {
  std::array<uint64_t, 2> sizes{};
  std::memcpy(sizes.data(), in, sizeof sizes);
  size_t taken = (count + 1) / 2;
  for (size_t first = 0; first < count; first += 16) {
    uint64_t left = sizes[first / 16];
    if (count - first < 16) left &= (uint64_t{1} << (4 * (count - first))) - 1;
    // Most words are as before, and cost nothing here.
    while (left != 0) {
      const unsigned place = std::countr_zero(left) / 4;
      const uint64_t size = (left >> (4 * place)) & 15U;
      if (size > sizeof(uint64_t)) return SIZE_MAX;
      left ^= size << (4 * place);
      uint64_t difference = 0;
      std::memcpy(&difference, in + taken, sizeof difference);
      words[first + place] ^= difference & (UINT64_MAX >> (64 - 8 * size));
      taken += size;
    }
  }
  return taken;
}

}  // namespace

bool take_words(Bytes& in, size_t count, Words& words) {
  constexpr size_t kSlack = kMostOverhead + sizeof(uint64_t);
  size_t taken = 0;
  if (in.size() >= kSlack) {
    taken = take_with_slack(in.data(), count, words);
  } else {
    std::array<std::byte, kSlack> padded{};
    copy_bytes(padded, in);
    taken = take_with_slack(padded.data(), count, words);
  }
  if (taken > in.size()) return false;
  in = in.subspan(taken);
  return true;
}

}  // namespace pagepool::codec::packed
