#include "directory/log/format.h"

#include <fmt/core.h>

#include "directory/log/version_1.h"

namespace pagepool {
namespace {

struct Envelope {
  uint16_t version = 0;
  uint32_t checksum = 0;
};

Bytes bytes_of(std::string_view text) { return std::as_bytes(std::span(text)); }

std::string seal(const std::string& body) {
  return codec::positional::encode(Envelope{kFormatVersion, crc32c(bytes_of(body))}) + body;
}

struct Unsealed {
  uint16_t version = 0;  ///< Zero if the value is damaged.
  Bytes body;
};

Unsealed unseal(std::string_view value) {
  Bytes body = bytes_of(value);
  Envelope envelope;
  if (!codec::positional::take(body, envelope) || envelope.checksum != crc32c(body)) return {};
  return {envelope.version, body};
}

template <typename Body>
std::optional<Body> decode(std::string_view value, std::optional<std::string> (*from_version_1)(Bytes)) {
  const auto read = [](Bytes body) {
    return codec::numbered::decode<Body>(body, codec::numbered::UnknownFields::kRefuse);
  };
  const auto [version, body] = unseal(value);
  if (version == kFormatVersion) return read(body);
  const auto converted = version == 1 ? from_version_1(body) : std::nullopt;
  return converted ? read(bytes_of(*converted)) : std::nullopt;
}

}  // namespace

StoreKeys::StoreKeys(PoolId pool) : prefix_(fmt::format("pagepool/{:08x}/", raw(pool))) {}

std::string StoreKeys::log(uint64_t after) const { return fmt::format("{}log/{:016x}", prefix_, after); }

std::string StoreKeys::chunk(uint64_t snapshot, uint32_t number) const {
  return fmt::format("{}snapshot/{:016x}/{:08x}", prefix_, snapshot, number);
}

std::string encode_head(const Head& head) { return seal(codec::encode(head)); }

std::string encode_change(const Change& change) { return codec::encode(LogEntry{.changes = {change}}); }

std::string encode_entry(Position after, std::string_view changes) {
  return seal(codec::encode(LogEntry{after}).append(changes));
}

std::optional<Head> decode_head(std::string_view value) {
  return decode<Head>(value, version_1::convert_head);
}

std::optional<LogEntry> decode_entry(std::string_view value) {
  return decode<LogEntry>(value, version_1::convert_entry);
}

bool has_unknown_field(std::string_view head) {
  return unseal(head).version == kFormatVersion && !decode_head(head);
}

std::string why_unreadable(const KeyValue& stored) {
  const uint16_t version = unseal(stored.value).version;
  if (version > kFormatVersion) {
    return fmt::format("{} in etcd has format version {}, and this program reads only up to {}: upgrade it",
                       stored.key, version, kFormatVersion);
  }
  if (version == kFormatVersion) {
    return fmt::format("{} in etcd holds a change or a field that this program does not know: upgrade it",
                       stored.key);
  }
  return fmt::format("{} in etcd is damaged", stored.key);
}

}  // namespace pagepool
