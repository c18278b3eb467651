#include "runtime/cache_files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace pagepool {
namespace {

constexpr int kOwnZeros = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

Descriptor make_file(size_t size) {
  Descriptor file(memfd_create("pagepool-cache", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file) throw_errno("cannot make the cache");
  resize_file(file, size, "the cache");
  return file;
}

}  // namespace

MappedMemory::MappedMemory(size_t size, int protection, int file) {
  void* const start = mmap(nullptr, size, protection, file < 0 ? kOwnZeros : MAP_SHARED, file, 0);
  if (start == MAP_FAILED) return;
  bytes_ = {static_cast<std::byte*>(start), size};
  // The first touch of a huge page takes milliseconds, on the thread that must keep every call's deadline.
  madvise(start, size, MADV_NOHUGEPAGE);
  madvise(start, size, MADV_DONTFORK);
}

MappedMemory::~MappedMemory() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

void MappedMemory::blank() {
  if (!bytes_.empty())
    std::ignore = mmap(bytes_.data(), bytes_.size(), PROT_READ, kOwnZeros | MAP_FIXED, -1, 0);
}

LentCache::LentCache(size_t size)
    : file_(make_file(size)), memory_(size, PROT_READ | PROT_WRITE, file_.get()) {
  // The mapping that exists stays writable, and no later one can be.
  constexpr int kSeals = F_SEAL_FUTURE_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
  if (bytes().empty() || fcntl(file_.get(), F_ADD_SEALS, kSeals) != 0) throw_errno("cannot map the cache");
}

void BorrowedCache::map(const Descriptor& file) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || std::exchange(inode_, status.st_ino) == status.st_ino) return;
  if (!mappings_.empty()) mappings_.back().blank();
  mappings_.emplace_back(status.st_size, PROT_READ, file.get());
}

}  // namespace pagepool
