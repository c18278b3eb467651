#include "client/checkpoint/part_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

namespace pagepool::checkpoints {
namespace {

template <typename Value>
MutableBytes bytes_of(Value& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

MutableBytes stored_bytes(Block& block) { return bytes_of(block).first((1 + block.count) * kPageSize); }

uint32_t checksum_of(Block& block, uint32_t previous) {
  return crc32c(stored_bytes(block).subspan(sizeof block.checksum), previous);
}

}  // namespace

PartWriter::PartWriter(const Path& folder, uint64_t id, uint32_t number)
    : path_(part_path(folder, id, number)),
      file_(open_file(path_, O_WRONLY | O_CREAT | O_APPEND, 0666)),
      id_(id),
      part_{.checksum = number} {
  if (::flock(file_.get(), LOCK_EX | LOCK_NB) == 0) return;
  if (errno != EWOULDBLOCK) throw_errno("cannot lock " + path_.string());
  throw Error(Status::exists,
              fmt::format("another process is saving part {} to {}", number, folder.string()));
}

void PartWriter::resume(const Part& saved) {
  if (saved.written > 0 && size_of_file(file_, path_) >= bytes_in(saved)) part_ = saved;
  resize_file(file_, bytes_in(part_), path_);
}

void PartWriter::append(Block& block) {
  std::ranges::fill(std::span(block.entries).subspan(block.count), Block::Entry{});
  block.checkpoint = id_;
  block.checksum = checksum_of(block, part_.checksum);
  write_fully(file_, stored_bytes(block), path_);
  // Only a hint, which keeps the disk busy from the start. sync() reports any error.
  ::sync_file_range(file_.get(), static_cast<off_t>(bytes_in(part_)), 0, SYNC_FILE_RANGE_WRITE);
  part_.written += block.count;
  for (const Block::Entry& entry : block.listed()) part_.versions += entry.version;
  part_.end = block.listed().back().page + 1;
  part_.checksum = block.checksum;
}

PartReader::PartReader(const Path& folder, const Manifest& manifest, uint32_t number)
    : path_(part_path(folder, manifest.id, number)),
      id_(manifest.id),
      number_(number),
      part_(manifest.parts.at(number - 1)) {
  if (::access(path_.c_str(), F_OK) != 0 && errno == ENOENT) refuse_file(path_, "is missing");
  file_ = open_file(path_, O_RDONLY);
  const uint64_t size = size_of_file(file_, path_);
  uint64_t id = id_;
  if (size >= kPageSize) read_at(offsetof(Block, checkpoint), bytes_of(id));
  if (id != id_) refuse_file(path_, "belongs to another checkpoint, or is damaged");
  if (size != bytes_in(part_)) {
    refuse_file(path_, fmt::format("has {} bytes, and should have {}", size, bytes_in(part_)));
  }
}

void PartReader::read_at(uint64_t offset, MutableBytes into) const {
  seek_file(file_, offset, path_);
  if (read_fully(file_, into, path_) != into.size()) refuse_file(path_, "is cut short");
}

void PartReader::peek(uint64_t index, Block& block) const {
  read_at(index * sizeof block, bytes_of(block).first(kPageSize));
  if (block.count != std::min<uint64_t>(part_.written - index * Block::kPages, Block::kPages)) {
    refuse_file(path_, fmt::format("is damaged in the MiB from byte {}", index * sizeof block));
  }
}

void PartReader::read(uint64_t index, Block& block) const {
  uint32_t previous = number_;
  if (index > 0) read_at((index - 1) * sizeof block, bytes_of(previous));
  peek(index, block);
  read_at(index * sizeof block + kPageSize, stored_bytes(block).subspan(kPageSize));
  const bool is_last = index + 1 == blocks_in(part_);
  if (block.checksum != checksum_of(block, previous) || block.checkpoint != id_ ||
      (is_last && block.checksum != part_.checksum)) {
    refuse_file(path_, fmt::format("is damaged in the MiB from byte {}", index * sizeof block));
  }
}

}  // namespace pagepool::checkpoints
