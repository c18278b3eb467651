#include "share.h"

#include <fmt/core.h>
#include <isa-l/crc.h>

namespace pagepool::assembler {

Share Share::read(const std::vector<std::string>& paths, uint32_t rank, uint32_t ranks,
                  const SequenceVisitor& visit) {
  Share share;
  uint64_t reads = 0;
  uint64_t size = 0;
  uint32_t crc = 0;
  for_each_sequence(paths, [&](std::string_view bases) {
    for (const std::string_view part : {bases, std::string_view("\n")})
      crc = crc32_gzip_refl(crc, reinterpret_cast<const uint8_t*>(part.data()), part.size());
    size += bases.size();
    visit(bases);
    if (reads++ % ranks == rank) share.reads.emplace_back(bases);
  });
  share.input = fmt::format("{} bases with CRC {:08x}", size, crc);
  return share;
}

}  // namespace pagepool::assembler
