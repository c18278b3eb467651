#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

namespace pagepool::assembler {

/// Up to 31 bases, two bits each, the first base highest. So k-mers order as their letters do.
using Kmer = uint64_t;

inline constexpr std::string_view kBases = "ACGT";
/// Stands between reads, and for any base that is not known. No k-mer spans it.
inline constexpr char kGap = 'N';
inline constexpr unsigned kEndBits = 4;

/// A k-mer read along one strand, together with its reverse complement.
struct Strand {
  Kmer forward = 0;
  Kmer reverse = 0;

  static Strand of(Kmer kmer, unsigned k) {
    // Complements the bases and reverses their order: the bytes, and then the four bases in each.
    uint64_t bits = __builtin_bswap64(~kmer);
    bits = ((bits >> 4U) & 0x0f0f0f0f0f0f0f0fU) | ((bits & 0x0f0f0f0f0f0f0f0fU) << 4U);
    bits = ((bits >> 2U) & 0x3333333333333333U) | ((bits & 0x3333333333333333U) << 2U);
    return {kmer, bits >> (64 - 2 * k)};
  }

  [[nodiscard]] Strand followed_by(uint64_t base, unsigned k) const {
    return {((forward << 2U) | base) & ((Kmer{1} << (2 * k)) - 1),
            (reverse >> 2U) | ((3 - base) << (2 * k - 2))};
  }
  [[nodiscard]] Strand flipped() const { return {reverse, forward}; }
  /// The one name that both strands share.
  [[nodiscard]] Kmer canonical() const { return std::min(forward, reverse); }
  /// Another, for the table: its middle, and then its first and last base in the low kEndBits. So the four
  /// k-mers that can follow another differ only there.
  [[nodiscard]] uint64_t key(unsigned k) const {
    const auto rearranged = [k](Kmer kmer) {
      const Kmer middle = (kmer >> 2U) & ((Kmer{1} << (2 * k - 4)) - 1);
      return middle << kEndBits | (kmer >> (2 * k - 2)) << 2U | (kmer & 3U);
    };
    return std::min(rearranged(forward), rearranged(reverse));
  }
  static Strand of_key(uint64_t key, unsigned k) {
    return of(((key >> 2U) & 3U) << (2 * k - 2) | (key >> kEndBits) << 2U | (key & 3U), k);
  }
};

[[nodiscard]] inline std::string spell(Kmer kmer, unsigned k) {
  std::string letters(k, 'A');
  for (unsigned left = k; left > 0; --left, kmer >>= 2U) letters[left - 1] = kBases[kmer & 3U];
  return letters;
}

[[nodiscard]] inline std::string reverse_complement(std::string bases) {
  std::ranges::reverse(bases);
  for (char& base : bases) base = kBases[3 - kBases.find(base)];
  return bases;
}

/// The same in every process, unlike the hashes of the standard library and Abseil.
[[nodiscard]] inline uint64_t hash(Kmer kmer) {
  kmer = (kmer ^ (kmer >> 30U)) * 0xbf58476d1ce4e5b9U;
  kmer = (kmer ^ (kmer >> 27U)) * 0x94d049bb133111ebU;
  return kmer ^ (kmer >> 31U);
}

/// Calls `visit` with each k-mer of `bases`, which holds only kBases and kGap.
template <typename Visit>
void for_each_kmer(std::string_view bases, unsigned k, const Visit& visit) {
  Strand strand;
  uint64_t since_gap = 0;
  for (const char letter : bases) {
    // Bits 1 and 2 of the letters A, C, G and T count 0 to 3 in Gray code.
    const uint64_t gray = (static_cast<uint64_t>(letter) >> 1U) & 3U;
    strand = strand.followed_by(gray ^ (gray >> 1U), k);
    since_gap = letter == kGap ? 0 : since_gap + 1;
    if (since_gap >= k) visit(strand);
  }
}

}  // namespace pagepool::assembler
