#include "directory/ledger/format.h"

#include <fmt/core.h>

namespace pagepool {
namespace {

struct Envelope {
  uint16_t version = 0;
  uint32_t checksum = 0;
};

Bytes bytes_of(std::string_view text) { return std::as_bytes(std::span(text)); }

std::string seal(const std::string& body) {
  return codec::encode(Envelope{kFormatVersion, crc32c(bytes_of(body))}) + body;
}

std::optional<Bytes> unseal(std::string_view value) {
  Bytes body = bytes_of(value);
  Envelope envelope;
  if (!codec::take(body, envelope) || envelope.version != kFormatVersion ||
      envelope.checksum != crc32c(body)) {
    return std::nullopt;
  }
  return body;
}

}  // namespace

StoreKeys::StoreKeys(PoolId pool) : prefix_(fmt::format("pagepool/{:08x}/", raw(pool))) {}

std::string StoreKeys::log(uint64_t after) const { return fmt::format("{}log/{:016x}", prefix_, after); }

std::string StoreKeys::chunk(uint64_t snapshot, uint32_t number) const {
  return fmt::format("{}snapshot/{:016x}/{:08x}", prefix_, snapshot, number);
}

std::string encode_head(const Head& head) { return seal(codec::encode(head)); }

std::string encode_entry(Position after, std::string_view changes) {
  return seal(codec::encode(after).append(changes));
}

std::optional<Head> decode_head(std::string_view value) {
  const auto body = unseal(value);
  return body ? codec::decode<Head>(*body) : std::nullopt;
}

std::optional<LogEntry> decode_entry(std::string_view value) {
  auto body = unseal(value);
  LogEntry entry;
  if (!body || !codec::take(*body, entry.after)) return std::nullopt;
  while (!body->empty()) {
    if (!codec::take(*body, entry.changes.emplace_back())) return std::nullopt;
  }
  return entry;
}

std::string why_unreadable(const KeyValue& stored) {
  Bytes value = bytes_of(stored.value);
  Envelope envelope;
  if (codec::take(value, envelope) && envelope.version > kFormatVersion) {
    return fmt::format("{} in etcd has format version {}, and this program reads only up to {}: upgrade it",
                       stored.key, envelope.version, kFormatVersion);
  }
  return fmt::format("{} in etcd is damaged", stored.key);
}

}  // namespace pagepool
