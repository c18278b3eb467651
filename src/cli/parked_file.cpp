#include "cli/parked_file.h"

#include <fcntl.h>

#include "pagepool/request.hpp"
#include "protocol/codec.h"

namespace pagepool {
namespace {

enum class Piece : uint64_t {
  kNone = 0,
  kOnly = 0x31'64'65'6b'72'61'70'70,     // "pparked1"
  kLast = 0x32'64'65'6b'72'61'70'70,     // "pparked2"
  kEarlier = 0x2d'64'65'6b'72'61'70'70,  // "pparked-"
};

struct Trailer {
  uint32_t index_bytes = 0;
  uint32_t index_checksum = 0;
  Piece piece{};
};

/// Release 0.4.0 wrote one piece of any size, which may have more items than the codec takes at once.
std::optional<ParkedIndex> decode_index(Bytes encoded, uint64_t most_items) try {
  using codec::numbered::Reader;
  ParkedIndex index;
  protozero::pbf_reader files(reinterpret_cast<const char*>(encoded.data()), encoded.size());
  for (auto vintages = files; vintages.next(2, protozero::pbf_wire_type::length_delimited);) {
    Reader reader(codec::numbered::UnknownFields::kSkip);
    const protozero::data_view one = vintages.get_view();
    if (most_items-- == 0 || !reader.message({one.data(), one.size()}, index.vintages.emplace_back()))
      return std::nullopt;
  }
  while (files.next(1, protozero::pbf_wire_type::length_delimited)) {
    if (most_items-- == 0) return std::nullopt;
    ParkedFile& file = index.files.emplace_back();
    for (protozero::pbf_reader fields = files.get_message(); fields;) {
      const protozero::data_view rest = fields.data();
      fields.next();
      fields.skip();
      Reader reader(codec::numbered::UnknownFields::kSkip);
      if (most_items-- == 0 || !reader.message({rest.data(), rest.size() - fields.length()}, file))
        return std::nullopt;
    }
  }
  return index;
} catch (const protozero::exception&) {
  return std::nullopt;
}

// A stretch takes its memory before it is read.
bool is_well_formed(const ParkedFile& file) {
  return file.name.find('/') == std::string::npos &&
         std::ranges::all_of(file.stretches,
                             [](const ParkedStretch& each) { return each.bytes <= kStretchBytes; });
}

bool read_before(const Descriptor& disk, uint64_t end, MutableBytes room) {
  while (!room.empty() && room.size() <= end) {
    const ssize_t count = pread(disk.get(), room.data(), room.size(), static_cast<off_t>(end - room.size()));
    if (count <= 0) break;
    room = room.subspan(count);
  }
  return room.empty();
}

ParkedIndex read_index(const Descriptor& disk, uint64_t end, const Trailer& trailer) {
  constexpr uint64_t kMostBesideStretches = 1024;
  std::vector<std::byte> encoded(std::min<uint64_t>(trailer.index_bytes, end));
  const bool is_sound = read_before(disk, end, encoded) && crc32c(encoded) == trailer.index_checksum;
  auto index = is_sound ? decode_index(encoded, end / kPageSize + kMostBesideStretches) : std::nullopt;
  if (!index || !std::ranges::all_of(index->files, is_well_formed))
    throw DamagedParking("its index is damaged");
  return std::move(*index);
}

}  // namespace

uint64_t end_piece(const std::filesystem::path& path, const ParkedIndex& index, uint64_t start, uint64_t end,
                   bool is_last) {
  const std::string text = codec::encode(index);
  const Bytes encoded = std::as_bytes(std::span(text));
  Trailer trailer{static_cast<uint32_t>(encoded.size()), crc32c(encoded),
                  start == 0 ? Piece::kOnly : Piece::kLast};
  const uint64_t bytes = encoded.size() + sizeof trailer;
  if (!is_last) {
    trailer.piece = Piece::kEarlier;
    end += kPageSize - bytes % kPageSize;  // Stretches start at whole pages.
  }
  const Descriptor disk = open_file(path, O_WRONLY);
  seek_file(disk, end, path);
  write_fully(disk, encoded, path);
  write_fully(disk, std::as_bytes(std::span(&trailer, 1)), path);
  return end + bytes;
}

void read_pieces(const std::filesystem::path& path, const std::function<void(ParkedIndex&)>& take) {
  const Descriptor disk = open_file(path, O_RDONLY);
  const uint64_t size = size_of_file(disk, path);
  for (uint64_t end = size; end > 0 || end == size;) {
    Trailer trailer;
    const bool is_read = read_before(disk, end, std::as_writable_bytes(std::span(&trailer, 1)));
    const bool is_only = end == size && trailer.piece == Piece::kOnly;
    if (!is_read || (!is_only && trailer.piece != (end == size ? Piece::kLast : Piece::kEarlier)))
      throw DamagedParking("it does not end as parked memory does");
    end -= sizeof trailer;
    ParkedIndex index = read_index(disk, end, trailer);
    take(index);
    if (is_only) return;
    for (const ParkedFile& file : index.files) {
      if (!file.stretches.empty()) end = std::min(end, file.stretches.front().place);
    }
  }
}

}  // namespace pagepool
