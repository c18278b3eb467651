#include "runtime/memory_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

namespace pagepool {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1.

struct stat status_of(const Descriptor& file) {
  struct stat status {};
  fstat(file.get(), &status);
  return status;
}

// The kernel leaves such a page in a tmpfs, where it would end every later process too. They find zeros
// instead, which fail a checksum or the digest.
void drop_poisoned_page(int signal, siginfo_t* info, void* /*context*/) {
  if (info->si_code == BUS_MCEERR_AR || info->si_code == BUS_MCEERR_AO) {
    const size_t size = size_t{1} << static_cast<unsigned>(info->si_addr_lsb);
    auto* page = static_cast<std::byte*>(info->si_addr) - reinterpret_cast<uintptr_t>(info->si_addr) % size;
    syscall(SYS_munlock, page, size);  // A sanitizer's munlock() does nothing.
    madvise(page, size, MADV_REMOVE);
  }
  std::ignore = raise(signal);
}

}  // namespace

MemoryFile::MemoryFile(Descriptor file) : file_(std::move(file)) {
  struct sigaction action {};
  action.sa_sigaction = drop_poisoned_page;
  action.sa_flags = static_cast<int>(SA_SIGINFO | SA_RESETHAND);
  sigaction(SIGBUS, &action, nullptr);
}

MemoryFile::~MemoryFile() {
  for (const Part& arena : arenas_) munmap(arena.bytes.data(), arena.bytes.size());
}

MutableBytes MemoryFile::map_more(size_t blocks) {
  const off_t offset = arenas_.empty() ? 0 : arenas_.back().offset + std::ssize(arenas_.back().bytes);
  const auto rest = static_cast<size_t>(status_of(file_).st_size - offset);
  const size_t size = std::max(blocks, rest / kBlockSize) * kBlockSize;
  // A huge page must be aligned alike in the file and in memory.
  auto* room = static_cast<std::byte*>(
      mmap(nullptr, size + kBlockSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  if (room == MAP_FAILED) return {};
  const size_t skipped = kBlockSize - reinterpret_cast<uintptr_t>(room) % kBlockSize;
  std::byte* arena = room + skipped;
  if (ftruncate(file_.get(), offset + static_cast<off_t>(size)) != 0 ||
      mmap(arena, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file_.get(), offset) == MAP_FAILED) {
    munmap(room, size + kBlockSize);
    return {};
  }
  munmap(room, skipped);
  if (skipped < kBlockSize) munmap(arena + size, kBlockSize - skipped);
  madvise(arena, size, MADV_HUGEPAGE);
  // A core dump with the pages in it would take minutes, while clients wait for the process to die.
  madvise(arena, size, MADV_DONTDUMP);
  // It keeps the pages out of swap, if the process may lock so much. The server's unit lets it.
  mlock2(arena, size, MLOCK_ONFAULT);
  arenas_.push_back({{arena, size}, offset});
  return arenas_.back().bytes;
}

MemoryFile::Part MemoryFile::part_at(MutableBytes bytes) const {
  const Part& arena = *std::ranges::find_if(arenas_, [&](const Part& each) {
    return each.bytes.data() <= bytes.data() && bytes.data() <= &each.bytes.back();
  });
  return {bytes, arena.offset + (bytes.data() - arena.bytes.data())};
}

bool MemoryFile::is_touched(Part part) const {
  return lseek(file_.get(), part.offset, SEEK_DATA) == part.offset;
}

bool MemoryFile::fill(Part part) const {
  return TEMP_FAILURE_RETRY(fallocate(file_.get(), 0, part.offset, std::ssize(part.bytes))) == 0;
}

bool MemoryFile::prepare(Part block) const {
  // A tmpfs that was mounted without huge pages still makes one on request, if it has a page to start from.
  // That is not the first, so that a block which is_touched() has been filled.
  const Part last{block.bytes.last(kPageSize), block.offset + off_t{kBlockSize - kPageSize}};
  if (status_of(file_).st_blksize < blksize_t{kBlockSize} && fill(last))
    madvise(block.bytes.data(), kBlockSize, kCollapse);
  if (!fill(block)) {
    empty(block);
    return false;
  }
  // Not MADV_POPULATE_WRITE, which holds the whole address space's lock, for milliseconds in a VM. From
  // Linux 6.4 a fault locks only its own mapping, so a shard's malloc() does not wait for it.
  volatile std::byte* bytes = block.bytes.data();
  for (size_t offset = 0; offset < kBlockSize; offset += kPageSize) bytes[offset] = std::byte{};
  return true;
}

void MemoryFile::empty(Part part) const {
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, part.offset, std::ssize(part.bytes));
}

}  // namespace pagepool
