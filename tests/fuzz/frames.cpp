// Raw bytes to the frame parser and to the decoder of every message.
#include "base/check.h"
#include "tests/sim/world/describe.h"

namespace pagepool::fuzz {
namespace {

constexpr PoolId kPool{1};
constexpr size_t kMaxFrame = 1 << 16;

/// Whatever decodes must come out the same after another trip through the codec.
void decode(const Frame& frame) {
  sim::dispatch_any(frame, [&]<typename Message>(const Message& message) {
    const std::string encoded = codec::encode(message);
    const auto again = codec::decode<Message>(std::as_bytes(std::span(encoded)));
    POOL_CHECK(again && codec::encode(*again) == encoded, "a message of type {} changes in the codec",
               raw(frame.type));
    // Only by the fields that an older sender leaves out may page traffic be longer than it came.
    if constexpr (codec::Fixed<Message>) {
      POOL_CHECK(frame.packed || encoded.size() <= frame.fields.size() + codec::encode(Message{}).size(),
                 "a message of type {} grows in the codec", raw(frame.type));
    }
  });
}

void run(Bytes input) {
  if (const ParsedFrame parsed = parse_frame(input, kPool, kMaxFrame); parsed.frame) {
    POOL_CHECK(parsed.size <= input.size(), "a frame runs past the stream");
    decode(*parsed.frame);
  }
  if (input.size() < 2 || input.size() > kMaxFrame / 2) return;

  // Chance would not find a checksum, so the same bytes are also sealed as a frame.
  const Bytes body = input.subspan(2);
  const size_t payload_size = std::min(body.size(), std::to_integer<size_t>(input[1]));
  std::vector<std::byte> sealed(sizeof(FrameHeader) + body.size());
  std::ranges::copy(body, sealed.begin() + sizeof(FrameHeader));
  seal_frame(sealed.data(), kPool, MessageType{std::to_integer<uint16_t>(input[0])},
             body.size() - payload_size, payload_size);
  const ParsedFrame whole = parse_frame(sealed, kPool, kMaxFrame);
  POOL_CHECK(whole.frame && whole.size == sealed.size(), "a sealed frame is refused: {}", whole.error);
  decode(*whole.frame);
  decode({whole.frame->type, whole.frame->fields, {}, true});
  const ParsedFrame part = parse_frame(Bytes(sealed).first(sealed.size() - 1), kPool, kMaxFrame);
  POOL_CHECK(!part.frame && part.error.empty(), "a frame that is not all here is not waited for");
}

}  // namespace
}  // namespace pagepool::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pagepool::fuzz::run(std::as_bytes(std::span(data, size)));
  return 0;
}
