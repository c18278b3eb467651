#pragma once

#include <fmt/core.h>
#include <zlib.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace pagepool::assembler {

/// Names sequences by their content, whatever files they came in.
class Fingerprint {
 public:
  void add(std::string_view bases) {
    for (const std::string_view part : {bases, std::string_view("\n")})
      crc_ = crc32_z(crc_, reinterpret_cast<const Bytef*>(part.data()), part.size());
    bases_ += bases.size();
  }
  [[nodiscard]] std::string text() const { return fmt::format("{} bases with CRC {:08x}", bases_, crc_); }

 private:
  uint64_t bases_ = 0;
  uLong crc_ = 0;
};

}  // namespace pagepool::assembler
