#include "base/bytes.h"

#include <isa-l/crc.h>

namespace pagepool {

uint32_t crc32c(Bytes bytes, uint32_t seed) {
  auto* data = const_cast<unsigned char*>(reinterpret_cast<const unsigned char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~seed);
}

}  // namespace pagepool
