#include "client/checkpoint/pages_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/check.h"

namespace pagepool::checkpoints {
namespace {

uint32_t checksum_of(const Block& block, uint32_t previous) {
  const Bytes stored = std::as_bytes(std::span(&block, 1)).first(bytes_for(block.count));
  return crc32c(stored.subspan(sizeof block.checksum), previous);
}

Path existing(Path path) {
  if (is_absent(path)) refuse_file(path, "is missing");
  return path;
}

}  // namespace

PagesWriter::PagesWriter(const Path& path, uint64_t id, uint32_t number, uint64_t pages)
    : file_(path, O_WRONLY), id_(id), facts_{.checksum = number} {
  // Writes that lengthen a file go one at a time. A file system that cannot do this is only slower.
  const int refused = ::fallocate(file_.descriptor().get(), 0, 0, static_cast<off_t>(bytes_for(pages)));
  if (refused != 0 && (errno == ENOSPC || errno == EDQUOT)) throw_errno("cannot write " + path.string());
}

void PagesWriter::append(BlockPointer& block) {
  // A reader finds a page's block by arithmetic.
  POOL_CHECK(facts_.written % Block::kPages == 0 && block->count > 0, "a block of {} pages follows {} pages",
             block->count, facts_.written);
  const uint64_t index = blocks_for(facts_.written);
  const size_t bytes = bytes_for(block->count);
  std::ranges::fill(std::span(block->entries).subspan(block->count), Block::Entry{});
  block->checkpoint = id_;
  facts_.written += block->count;
  for (const Block::Entry& entry : block->listed()) facts_.versions += entry.version;

  // The file's threads work out the checksums, because this one is busy receiving pages.
  const auto checksum = std::make_shared<std::promise<uint32_t>>();
  auto seal = [checksum, previous = checksum_, first = facts_.checksum](Block& full) {
    full.checksum = checksum_of(full, previous.valid() ? previous.get() : first);
    checksum->set_value(full.checksum);
  };
  checksum_ = checksum->get_future();
  file_.start(index, std::exchange(block, file_.is_full() ? file_.collect() : make_block()), bytes,
              std::move(seal));
}

FileFacts PagesWriter::finish() {
  while (!file_.is_idle()) std::ignore = file_.collect();
  return {facts_.written, facts_.versions};
}

PagesReader::PagesReader(Path path, const Manifest& manifest, uint32_t number)
    : file_(existing(std::move(path)), O_RDONLY),
      id_(manifest.id),
      number_(number),
      facts_(manifest.files.at(number - 1)) {
  for (const SavedRegion& region : manifest.regions()) {
    if (!region.files.contains(number - 1)) continue;
    for (size_t earlier = region.files.first; earlier + 1 < number; ++earlier)
      first_ = std::max(first_, manifest.files[earlier].end);
  }
  const uint64_t size = size_of_file(file_.descriptor(), file_.path());
  if (size >= kPageSize) {
    file_.transfer(0, *peeked_, kPageSize);
    if (peeked_->checkpoint != id_) refuse_file(file_.path(), "belongs to another checkpoint, or is damaged");
  }
  if (size != bytes_for(facts_.written)) {
    refuse_file(file_.path(),
                fmt::format("has {} bytes, and should have {}", size, bytes_for(facts_.written)));
  }
}

uint64_t PagesReader::pages_in(uint64_t index) const {
  return std::min<uint64_t>(facts_.written - index * Block::kPages, Block::kPages);
}

void PagesReader::refuse_block(uint64_t index) const {
  refuse_file(file_.path(), fmt::format("is damaged in the MiB from byte {}", index * sizeof(Block)));
}

const Block& PagesReader::peek(uint64_t index) {
  file_.transfer(index, *peeked_, kPageSize);
  if (peeked_->count != pages_in(index)) refuse_block(index);
  return *peeked_;
}

Range PagesReader::room_for(uint64_t index) {
  Range room{first_, facts_.end};
  if (index > 0) room.first = std::max(room.first, peek(index - 1).listed().back().page + 1);
  if (index + 1 < blocks_for(facts_.written))
    room.end = std::min(room.end, peek(index + 1).listed().front().page);
  return room;
}

FileFacts PagesReader::check_against_plan(const std::function<void()>& between) {
  if (facts_.written == 0) return {.checksum = number_};
  ::posix_fadvise(file_.descriptor().get(), 0, 0, POSIX_FADV_DONTNEED);  // It is the disk that is in doubt.
  uint64_t left = blocks_for(facts_.written);
  facts_.checksum = peek(left - 1).checksum;
  facts_.end = kMaxRegionPages;
  read({0, left}, [&](const BlockPointer& block) {
    if (--left > 0) return between();
    facts_.end = block->listed().back().page + 1;
  });
  return facts_;
}

void PagesReader::read(Range blocks, const Conveyor::Done& take) {
  if (blocks.empty()) return;
  POOL_CHECK(blocks.end <= blocks_for(facts_.written), "{} has no block {}", file_.path().string(),
             blocks.end - 1);
  uint32_t checksum = blocks.first == 0 ? number_ : peek(blocks.first - 1).checksum;
  uint64_t next = blocks.first;
  uint64_t versions = 0;
  const auto start_next = [&](BlockPointer block) {
    file_.start(next, std::move(block), bytes_for(pages_in(next)));
    ++next;
  };
  while (next < blocks.end && !file_.is_full()) start_next(make_block());
  for (uint64_t index = blocks.first; index < blocks.end; ++index) {
    BlockPointer block = file_.collect();
    if (block->count != pages_in(index) || block->checkpoint != id_) refuse_block(index);
    checksum = checksum_of(*block, checksum);
    const bool is_last = index + 1 == blocks_for(facts_.written);
    if (block->checksum != checksum || (is_last && checksum != facts_.checksum)) refuse_block(index);
    for (const Block::Entry& entry : block->listed()) versions += entry.version;
    const uint64_t end = block->listed().back().page + 1;
    if (end > facts_.end || (is_last && blocks.first == 0 && versions != facts_.versions))
      refuse_file(file_.path(), "does not hold the pages that the manifest describes");
    take(block);
    if (next < blocks.end) start_next(std::move(block));
  }
}

}  // namespace pagepool::checkpoints
