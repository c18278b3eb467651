// A frame is a header, a message's encoded fields, and a payload of whole pages. A packed frame has many
// small messages in place of the fields, each with its own payload, so that the header's checksum covers
// those too.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "protocol/codec.h"
#include "protocol/codec/packed.h"

namespace pagepool {

/// Of the header and the handshake. All that follows them changes by format levels instead.
inline constexpr uint16_t kProtocolVersion = 2;

enum class PoolId : uint32_t {};
/// Each message names its own as kType.
enum class MessageType : uint16_t {};
/// Set in the header's type of a packed frame.
inline constexpr uint16_t kPackedBit = 0x8000;

/// A message that may come in a packed frame says `kPackable`.
template <typename Message>
concept Packable = Message::kPackable;

struct FrameHeader {
  uint32_t checksum;  ///< Of the rest of the header and the fields. Pages carry their own from end to end.
  PoolId pool;
  uint16_t version;
  MessageType type;
  uint32_t fields_size;
  uint32_t payload_size;
};
static_assert(sizeof(FrameHeader) == 20);

/// A view into the receiver's buffer, valid only during the call that is given it.
struct Frame {
  MessageType type{};
  Bytes fields;
  Bytes payload;
  bool packed = false;
  uint32_t checksum = 0;  ///< As in its header.
};

inline constexpr std::string_view kFrameOfFirstRelease =
    "the protocol of pagepool 0.1.0, which cannot share a pool with a later release (see the changelog)";

struct ParsedFrame {
  size_t size = 0;  ///< Bytes that the frame takes, as far as known. `frame` is set once that many have come.
  std::optional<Frame> frame;
  std::string_view error;  ///< If not empty, why the stream cannot be read on.
};

/// Looks for one frame of at most `max_size` bytes at the front of `stream`.
[[nodiscard]] ParsedFrame parse_frame(Bytes stream, PoolId pool, size_t max_size);

/// Whether `stream` starts with a header and fields that match their checksum, whatever their pool and
/// version.
[[nodiscard]] bool starts_undamaged(Bytes stream);

/// Writes the header at `start`, in front of the `fields_size` bytes that are already in place.
void seal_frame(std::byte* start, PoolId pool, MessageType type, size_t fields_size, size_t payload_size);

/// Writes `message` into `make_room(size)`, and returns the part of that room which is left for the payload.
template <typename Message, typename MakeRoom>
[[nodiscard]] MutableBytes write_frame(PoolId pool, const Message& message, size_t payload_size,
                                       MakeRoom&& make_room) {
  const auto write = [&](size_t fields_size, auto put_fields) {
    const MutableBytes room = make_room(sizeof(FrameHeader) + fields_size + payload_size);
    put_fields(room.subspan(sizeof(FrameHeader)));
    seal_frame(room.data(), pool, Message::kType, fields_size, payload_size);
    return room.last(payload_size);
  };
  if constexpr (codec::Fixed<Message>) {
    return write(codec::positional::size_of(message),
                 [&](MutableBytes to) { codec::positional::encode_into(message, to.data()); });
  } else {
    const std::string fields = codec::encode(message);
    const Bytes bytes = std::as_bytes(std::span(fields));
    return write(bytes.size(), [bytes](MutableBytes to) { copy_bytes(to, bytes); });
  }
}

/// One whole frame with no payload.
template <typename Message>
[[nodiscard]] std::vector<std::byte> framed(PoolId pool, const Message& message) {
  std::vector<std::byte> bytes;
  std::ignore = write_frame(pool, message, 0, [&](size_t size) {
    bytes.resize(size);
    return MutableBytes(bytes);
  });
  return bytes;
}

using codec::packed::Distance;

/// For a receiver of packs that has nothing to bring into the cache.
struct NoForesight {
  void operator()(Distance /*distance*/, const auto& /*message*/, Bytes /*payload*/) const {}
};

/// Decodes `frame` as whichever of `Messages` it is and calls `handle(message, payload)`, or
/// `handle(message)`, for each message in it. False if it is none of them, or if a packed frame turns out to
/// be malformed. `foresee` is as in codec::packed::for_each(), and must change nothing.
template <typename... Messages, typename Handle, typename Foresee = NoForesight>
[[nodiscard]] bool dispatch(const Frame& frame, Handle&& handle, const Foresee& foresee = {}) {
  const auto attempt = [&]<typename Message>(std::type_identity<Message> /*which*/) {
    if (frame.type != Message::kType) return false;
    const auto deliver = [&](auto& message, [[maybe_unused]] Bytes payload) {
      if constexpr (std::is_invocable_v<Handle&, Message&, Bytes>) {
        handle(message, payload);
      } else {
        handle(message);
      }
    };
    if (frame.packed) {
      if constexpr (Packable<Message>)
        return codec::packed::for_each<Message>(frame.fields, deliver, foresee);
      return false;
    }
    auto message = codec::decode<Message>(frame.fields);
    if (message) deliver(*message, frame.payload);
    return message.has_value();
  };
  return (attempt(std::type_identity<Messages>{}) || ...);
}

}  // namespace pagepool
