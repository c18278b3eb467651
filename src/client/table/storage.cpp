#include "client/table/storage.h"

#include <cstring>

#include "base/mix.h"

namespace pagepool::hashing {
namespace {

/// Zeros mix to zero, so each earlier format keeps its checksum. An adopted table's differs, which stops the
/// tasks of its own release.
uint64_t checksum_of(const Header& header) {
  const uint64_t of_input = header.has_input() ? crc32c(std::as_bytes(std::span(&header.input, 1))) : 0;
  const uint64_t of_edits =
      header.edits != Header::Edits{} ? crc32c(std::as_bytes(std::span(&header.edits, 1))) : 0;
  return crc32c(std::as_bytes(std::span(&header, 1)).first(offsetof(Header, checksum))) ^
         mix_bits(header.seed ^ mix_bits(header.parted_bits ^ mix_bits(of_input ^ mix_bits(of_edits))));
}

}  // namespace

void Storage::run(std::span<Request> batch) const {
  if (batch.empty()) return;
  pages_->run(batch);
  for (std::vector<Request> again;; again.clear()) {
    for (const Request& request : batch) {
      if (!request.finished()) again.push_back(request);
    }
    if (again.empty()) return;
    pages_->run(again);
    for (auto result = again.begin(); Request & request : batch) {
      if (!request.finished()) request = *result++;
    }
  }
}

Request Storage::run(Request request) const {
  run({&request, 1});
  return request;
}

void Storage::read_bytes(uint64_t offset, MutableBytes into) const {
  std::vector<Request> reads = Request::read_bytes({}, offset, into);
  run(reads);
}

SeenHeader Storage::header() const {
  Header header;
  const Request read = run(Request::read_range({}, 0, 0, std::as_writable_bytes(std::span(&header, 1))));
  if (header.is_table() && header.checksum != checksum_of(header))
    throw Error(Status::corrupt, "something else has written the table's header");
  return {header, read.version};
}

bool Storage::replace(const SeenHeader& header) const {
  std::array<std::byte, kPageSize> page{};
  std::memcpy(page.data(), static_cast<const Header*>(&header), sizeof(Header));
  const uint64_t checksum = checksum_of(header);
  std::memcpy(&page[offsetof(Header, checksum)], &checksum, sizeof checksum);
  return run(Request::write_if({}, 0, page, header.version)).ok();
}

void Storage::try_to_double(SeenHeader header, Area Header::*area) const {
  Area& doubled = header.*area;
  const uint64_t start = header.end;
  header.end += doubled.size();
  pages_->grow(header.end);
  doubled.starts.at(++doubled.doublings) = start;
  replace(header);
}

}  // namespace pagepool::hashing
