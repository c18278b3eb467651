#include "client/checkpoint/part_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

namespace pagepool::checkpoints {
namespace {

uint64_t bytes_for(uint64_t pages) { return (pages + blocks_for(pages)) * kPageSize; }

uint32_t checksum_of(const Block& block, uint32_t previous) {
  const Bytes stored = std::as_bytes(std::span(&block, 1)).first(bytes_for(block.count));
  return crc32c(stored.subspan(sizeof block.checksum), previous);
}

Path existing(Path path) {
  if (is_absent(path)) refuse_file(path, "is missing");
  return path;
}

}  // namespace

PartWriter::PartWriter(const Path& folder, uint64_t id, uint32_t number)
    : file_(part_path(folder, id, number), O_WRONLY | O_CREAT), id_(id), part_{.checksum = number} {
  if (::flock(file_.descriptor().get(), LOCK_EX | LOCK_NB) == 0) return;
  if (errno != EWOULDBLOCK) throw_errno("cannot lock " + file_.path().string());
  throw Error(Status::exists,
              fmt::format("another process is saving part {} to {}", number, folder.string()));
}

void PartWriter::resume(const Part& saved) {
  if (saved.written > 0 && size_of_file(file_.descriptor(), file_.path()) >= bytes_for(saved.written))
    part_ = saved;
  resize_file(file_.descriptor(), bytes_for(part_.written), file_.path());
}

// Writes that lengthen a file go one at a time. A full disk also shows now rather than in an hour.
void PartWriter::reserve(uint64_t pages) {
  const int refused = ::fallocate(file_.descriptor().get(), 0, 0, static_cast<off_t>(bytes_for(pages)));
  if (refused == 0 || (errno != ENOSPC && errno != EDQUOT)) return;
  resume(part_);  // Gives back the room that it did get.
  errno = ENOSPC;
  throw_errno("cannot write " + file_.path().string());
}

void PartWriter::append(BlockPointer& block) {
  const uint64_t index = blocks_for(part_.written);
  const size_t bytes = bytes_for(block->count);
  std::ranges::fill(std::span(block->entries).subspan(block->count), Block::Entry{});
  block->checkpoint = id_;
  part_.written += block->count;
  for (const Block::Entry& entry : block->listed()) part_.versions += entry.version;
  part_.end = block->listed().back().page + 1;

  // The file's threads work out the checksums, because this one is busy receiving pages.
  const auto checksum = std::make_shared<std::promise<uint32_t>>();
  auto seal = [checksum, previous = checksum_, first = part_.checksum](Block& full) {
    full.checksum = checksum_of(full, previous.valid() ? previous.get() : first);
    checksum->set_value(full.checksum);
  };
  checksum_ = checksum->get_future();
  file_.start(index, std::exchange(block, file_.is_full() ? file_.collect() : make_block()), bytes,
              std::move(seal));
}

void PartWriter::sync() {
  while (!file_.is_idle()) std::ignore = file_.collect();
  if (checksum_.valid()) part_.checksum = checksum_.get();
  sync_file(file_.descriptor(), file_.path());
}

PartReader::PartReader(const Path& folder, const Manifest& manifest, uint32_t number)
    : file_(existing(part_path(folder, manifest.id, number)), O_RDONLY),
      id_(manifest.id),
      number_(number),
      part_(manifest.parts.at(number - 1)) {
  const uint64_t size = size_of_file(file_.descriptor(), file_.path());
  if (size >= kPageSize) {
    file_.transfer(0, *peeked_, kPageSize);
    if (peeked_->checkpoint != id_) refuse_file(file_.path(), "belongs to another checkpoint, or is damaged");
  }
  if (size != bytes_for(part_.written)) {
    refuse_file(file_.path(),
                fmt::format("has {} bytes, and should have {}", size, bytes_for(part_.written)));
  }
}

uint64_t PartReader::pages_in(uint64_t index) const {
  return std::min<uint64_t>(part_.written - index * Block::kPages, Block::kPages);
}

void PartReader::refuse_block(uint64_t index) const {
  refuse_file(file_.path(), fmt::format("is damaged in the MiB from byte {}", index * sizeof(Block)));
}

const Block& PartReader::peek(uint64_t index) {
  file_.transfer(index, *peeked_, kPageSize);
  if (peeked_->count != pages_in(index)) refuse_block(index);
  return *peeked_;
}

void PartReader::read(Range blocks, const Conveyor::Done& take) {
  if (blocks.empty()) return;
  uint32_t checksum = blocks.first == 0 ? number_ : peek(blocks.first - 1).checksum;
  uint64_t next = blocks.first;
  const auto start_next = [&](BlockPointer block) {
    file_.start(next, std::move(block), bytes_for(pages_in(next)));
    ++next;
  };
  while (next < blocks.end && !file_.is_full()) start_next(make_block());
  for (uint64_t index = blocks.first; index < blocks.end; ++index) {
    BlockPointer block = file_.collect();
    if (block->count != pages_in(index) || block->checkpoint != id_) refuse_block(index);
    checksum = checksum_of(*block, checksum);
    const bool is_last = index + 1 == blocks_for(part_.written);
    if (block->checksum != checksum || (is_last && checksum != part_.checksum)) refuse_block(index);
    take(block);
    if (next < blocks.end) start_next(std::move(block));
  }
}

}  // namespace pagepool::checkpoints
