// The format is that of etcd's wal package: records, each a 64-bit length and a protobuf message.
#include "service/etcd/log_end.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <set>
#include <string>
#include <system_error>

#include "base/bytes.h"

namespace pagepool {
namespace {

enum RecordType : uint64_t { kEntry = 2, kState = 3, kChecksum = 4, kSnapshot = 5 };

/// As much of a protobuf message as the log's need: numbers in fields 1 to 3, and one field of bytes.
struct Fields {
  std::array<uint64_t, 4> number{};
  std::string_view bytes;
};

uint64_t take_varint(std::string_view& in) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64 && !in.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(in.front());
    in.remove_prefix(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) break;
  }
  return value;
}

Fields parse(std::string_view in) {
  Fields fields;
  while (!in.empty()) {
    const uint64_t tag = take_varint(in);
    const uint64_t value = take_varint(in);
    if (tag % 8 == 2) {
      fields.bytes = in.substr(0, value);
      in.remove_prefix(fields.bytes.size());
    } else if (tag / 8 < fields.number.size()) {
      fields.number.at(tag / 8) = value;
    }
  }
  return fields;
}

/// Empty at the zeros that follow the last record.
std::optional<std::string> next_record(std::istream& file) {
  constexpr uint64_t kLargest = 10U << 20U;
  uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  const uint64_t size = header << 8U >> 8U;
  if (!file || size == 0 || size > kLargest) return std::nullopt;
  std::string record(size, '\0');
  if (!file.read(record.data(), static_cast<std::streamsize>(size))) return std::nullopt;
  file.ignore(static_cast<std::streamsize>((header >> 56U) & 7U));
  return record;
}

void scan(const std::filesystem::path& path, StoredLog& log) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  uint32_t checksum = 0;
  while (const auto bytes = next_record(file)) {
    const Fields record = parse(*bytes);
    const uint64_t type = record.number[1];
    const auto stored = static_cast<uint32_t>(record.number[2]);
    checksum = type == kChecksum ? stored : crc32c(std::as_bytes(std::span(record.bytes)), checksum);
    if (checksum != stored) return;  // A torn write, which etcd will cut off too.
    const Fields data = parse(record.bytes);
    if (type == kState) log.committed = data.number[3];
    if (type == kEntry) log.end = {.term = data.number[2], .index = data.number[3]};
    if (type == kSnapshot) log.end = std::max(log.end, {.term = data.number[2], .index = data.number[1]});
  }
}

}  // namespace

StoredLog read_stored_log(const std::filesystem::path& data_dir) {
  const auto folder = data_dir / "member" / "wal";
  if (!std::filesystem::exists(folder)) return {};
  std::set<std::filesystem::path> segments;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == ".wal") segments.insert(entry.path());
  }
  // The newest segment may have no entry yet.
  while (segments.size() > 2) segments.erase(segments.begin());
  StoredLog log;
  for (const auto& segment : segments) scan(segment, log);
  return log;
}

}  // namespace pagepool
