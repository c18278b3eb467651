// The format is that of etcd's wal package: records, each a 64-bit length and a protobuf message.
#include "service/etcd/log_end.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <set>
#include <string>
#include <system_error>
#include <tuple>

#include "base/bytes.h"
#include "runtime/system.h"

namespace pagepool {
namespace {

enum RecordType : uint64_t { kMetadata = 1, kEntry = 2, kState = 3, kChecksum = 4, kSnapshot = 5 };
constexpr uint64_t kNormalEntry = 0;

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

/// The log, and what it takes to add to it.
struct LogScan {
  StoredLog log;
  uint64_t term = 0;
  uint64_t vote = 0;
  std::filesystem::path segment;                       ///< The last one.
  uint64_t sound_bytes = 0;                            ///< Of that segment.
  uint32_t checksum = 0;                               ///< Of all up to there.
  bool skips_records = false;                          ///< More follows a record that is not sound.
  std::map<uint64_t, std::string>* entries = nullptr;  ///< If set, it gets their data by index.
};

void scan_segment(const std::filesystem::path& path, LogScan& scan) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  scan.segment = path;
  scan.sound_bytes = 0;
  StoredLog& log = scan.log;
  while (const auto bytes = next_record(file)) {
    const Fields record = parse(*bytes);
    const uint64_t type = record.number[1];
    const auto stored = static_cast<uint32_t>(record.number[2]);
    if (type != kChecksum && crc32c(std::as_bytes(std::span(record.bytes)), scan.checksum) != stored) {
      scan.skips_records |= next_record(file).has_value();
      return;  // At the end it is a torn write, which etcd will cut off too.
    }
    scan.checksum = stored;
    scan.sound_bytes = file.tellg();
    const Fields data = parse(record.bytes);
    const auto [unused, first, second, third] = data.number;
    if (type == kMetadata) std::tie(log.member, log.cluster) = std::tuple(first, second);
    if (type == kState) std::tie(scan.term, scan.vote, log.committed) = std::tuple(first, second, third);
    if (type == kEntry) log.end = {.term = second, .index = third};
    if (type == kEntry && scan.entries != nullptr) {
      scan.entries->erase(scan.entries->lower_bound(third), scan.entries->end());
      if (first == kNormalEntry) scan.entries->emplace(third, data.bytes);
    }
    if (type == kSnapshot) log.end = std::max(log.end, {.term = second, .index = first});
  }
}

LogScan scan_log(const std::filesystem::path& data_dir, std::map<uint64_t, std::string>* entries = nullptr) {
  const auto folder = data_dir / "member" / "wal";
  if (!std::filesystem::exists(folder)) return {};
  std::set<std::filesystem::path> segments;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == ".wal") segments.insert(entry.path());
  }
  // The newest segment may have no entry yet.
  while (segments.size() > 2) segments.erase(segments.begin());
  LogScan scan{.entries = entries};
  for (const auto& segment : segments) scan_segment(segment, scan);
  return scan;
}

/// The values of one field, which holds bytes or a message.
std::vector<std::string> all_of(const std::string& message, uint32_t field) {
  std::vector<std::string> values;
  for (protozero::pbf_reader reader(message); reader.next(field, protozero::pbf_wire_type::length_delimited);)
    values.push_back(reader.get_string());
  return values;
}

std::string one_of(const std::string& message, uint32_t field) {
  std::vector<std::string> values = all_of(message, field);
  return values.empty() ? std::string() : std::move(values.back());
}

/// The numbers are those of etcd's InternalRaftRequest, TxnRequest, Compare and RequestOp.
std::optional<StoreTransaction> transaction_in(const std::string& entry) try {
  const std::string request = one_of(entry, 6);
  const std::string condition = one_of(request, 1);
  if (condition.empty()) return std::nullopt;
  StoreTransaction transaction{one_of(condition, 3)};
  for (std::string& value : all_of(condition, 7)) transaction.expected = std::move(value);
  for (const std::string& step : all_of(request, 2)) {
    for (const std::string& put : all_of(step, 2))
      transaction.puts.push_back({one_of(put, 1), one_of(put, 2)});
    for (const std::string& keys : all_of(step, 3))
      transaction.deletes.push_back({one_of(keys, 1), one_of(keys, 2)});
  }
  return transaction;
} catch (const protozero::exception&) {
  return std::nullopt;
}

/// With its length before it, and padded to whole words. The length's top byte tells of the padding.
std::string framed(RecordType type, const std::string& data, uint32_t checksum_before) {
  std::string record;
  protozero::pbf_writer writer(record);
  writer.add_uint64(1, type);
  writer.add_uint32(2, crc32c(std::as_bytes(std::span(data)), checksum_before));
  writer.add_bytes(3, data);
  const uint64_t padding = -record.size() % 8;
  const uint64_t header = record.size() | (padding > 0 ? (0x80U | padding) << 56U : 0);
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) + record +
         std::string(padding, '\0');
}

}  // namespace

StoredLog read_stored_log(const std::filesystem::path& data_dir) { return scan_log(data_dir).log; }

std::vector<StoreTransaction> logged_transactions(const std::filesystem::path& data_dir) {
  std::map<uint64_t, std::string> entries;
  const uint64_t committed = scan_log(data_dir, &entries).log.committed;
  std::vector<StoreTransaction> transactions;
  for (auto next = entries.begin(); next != entries.end() && next->first <= committed;
       next = entries.erase(next)) {
    if (auto transaction = transaction_in(next->second)) transactions.push_back(std::move(*transaction));
  }
  return transactions;
}

void commit_whole_log(const std::filesystem::path& data_dir) {
  const LogScan scan = scan_log(data_dir);
  // Whether that is a torn write or damage is for etcd to say.
  if (scan.skips_records || scan.log.committed >= scan.log.end.index) return;
  std::string state;
  protozero::pbf_writer writer(state);
  writer.add_uint64(1, std::max(scan.term, scan.log.end.term));
  writer.add_uint64(2, scan.vote);
  writer.add_uint64(3, scan.log.end.index);
  const std::string record = framed(kState, state, scan.checksum);
  resize_file(scan.segment, scan.sound_bytes);
  const Descriptor file = open_file(scan.segment, O_WRONLY | O_APPEND | O_SYNC);
  write_fully(file, std::as_bytes(std::span(record)), scan.segment);
}

}  // namespace pagepool
