#pragma once

#include <algorithm>
#include <random>
#include <string>

namespace pagepool::assembler {

inline std::string random_genome(size_t length, unsigned seed) {
  std::mt19937 random(seed);
  std::string genome(length, 'A');
  for (char& base : genome) base = std::string_view("ACGT")[random() % 4];
  return genome;
}

/// Of the two strands, the one that comes first in the alphabet.
inline std::string first_strand(const std::string& bases) {
  std::string other(bases.rbegin(), bases.rend());
  for (char& base : other) base = std::string_view("TGCA")[std::string_view("ACGT").find(base)];
  return std::min(bases, other);
}

}  // namespace pagepool::assembler
