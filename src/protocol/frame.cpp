#include "protocol/frame.h"

#include <cstring>

namespace pagepool {
namespace {

uint32_t frame_checksum(const std::byte* start, size_t fields_size) {
  return crc32c(Bytes(start, sizeof(FrameHeader) + fields_size).subspan(sizeof(FrameHeader::checksum)));
}

}  // namespace

ParsedFrame parse_frame(Bytes stream, PoolId pool, size_t max_size) {
  FrameHeader header{};
  if (stream.size() < sizeof header) return {.size = sizeof header};
  std::memcpy(&header, stream.data(), sizeof header);
  if (header.version == 1 && header.pool == pool) return {.error = kFrameOfFirstRelease};
  if (header.version != kProtocolVersion && header.version != 1)
    return {.error = "not this version of the pagepool protocol"};
  if (header.pool != pool) return {.error = "a frame of another pool"};
  const size_t size = sizeof header + header.fields_size + header.payload_size;
  if (size > max_size) return {.error = "an oversized frame"};
  if (stream.size() < size) return {.size = size};
  if (header.checksum != frame_checksum(stream.data(), header.fields_size)) {
    return {.error = "a frame with a bad checksum"};
  }
  const Bytes body = stream.subspan(sizeof header, size - sizeof header);
  const auto type = static_cast<uint16_t>(header.type);
  return {.size = size,
          .frame = Frame{MessageType(type & ~kPackedBit), body.first(header.fields_size),
                         body.last(header.payload_size), (type & kPackedBit) != 0, header.checksum}};
}

bool starts_undamaged(Bytes stream) {
  FrameHeader header{};
  if (stream.size() < sizeof header) return false;
  std::memcpy(&header, stream.data(), sizeof header);
  return stream.size() - sizeof header >= header.fields_size &&
         header.checksum == frame_checksum(stream.data(), header.fields_size);
}

void seal_frame(std::byte* start, PoolId pool, MessageType type, size_t fields_size, size_t payload_size) {
  FrameHeader header{0,
                     pool,
                     kProtocolVersion,
                     type,
                     static_cast<uint32_t>(fields_size),
                     static_cast<uint32_t>(payload_size)};
  std::memcpy(start, &header, sizeof header);
  header.checksum = frame_checksum(start, fields_size);
  std::memcpy(start, &header.checksum, sizeof header.checksum);
}

}  // namespace pagepool
