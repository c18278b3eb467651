#include "runtime/cache_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <memory>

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

MappedMemory::MappedMemory(size_t size, int protection, int file) : shared_(file >= 0) {
  void* const start = mmap(nullptr, size, protection, file < 0 ? kOwnZeros : MAP_SHARED, file, 0);
  if (start == MAP_FAILED) return;
  bytes_ = {static_cast<std::byte*>(start), size};
  // The first touch of a huge page takes milliseconds, on the thread that must keep every call's deadline.
  madvise(start, size, MADV_NOHUGEPAGE);
  madvise(start, size, MADV_DONTFORK);
  madvise(start, size, MADV_DONTDUMP);
}

MappedMemory::~MappedMemory() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

void MappedMemory::blank() {
  if (!bytes_.empty())
    std::ignore = mmap(bytes_.data(), bytes_.size(), PROT_READ, kOwnZeros | MAP_FIXED, -1, 0);
}

void MappedMemory::release(MutableBytes part) const {
  // The system's pages may be larger than ours, and it would round the size up.
  const auto unit = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  void* first = part.data();
  size_t size = part.size();
  if (std::align(unit, unit, first, size) != nullptr)
    madvise(first, size - size % unit, shared_ ? MADV_REMOVE : MADV_DONTNEED);
}

LentCache::LentCache(size_t size)
    : file_(make_file(size)), memory_(size, PROT_READ | PROT_WRITE, file_.get()) {
  if (memory_.bytes().empty() || fchmod(file_.get(), S_IRUSR) != 0 ||
      fcntl(file_.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    throw_errno("cannot map the cache");
  }
  // Our mapping stays writable. F_SEAL_FUTURE_WRITE would need Linux 5.1, and would forbid release().
  file_ = open_file(fmt::format("/proc/self/fd/{}", file_.get()), O_RDONLY);
}

void ClientCache::follow(Descriptor file) {
  struct stat status {};
  if (file) fstat(file.get(), &status);
  if (std::exchange(inode_, status.st_ino) == status.st_ino) return;
  file_ = std::move(file);
  if (std::exchange(is_mapped_, false) && !is_own_) mappings_.back().blank();
}

const MappedMemory& ClientCache::memory(size_t own_size) {
  if (is_mapped_) return mappings_.back();
  if (!file_ && own_size == 0) return none_;
  if (is_own_) mappings_.back().blank();
  const Descriptor file = std::move(file_);
  struct stat status {};
  is_own_ = !file || fstat(file.get(), &status) != 0 ||
            mappings_.emplace_back(status.st_size, PROT_READ, file.get()).bytes().empty();
  if (is_own_) mappings_.emplace_back(own_size, PROT_READ | PROT_WRITE, -1);
  is_mapped_ = true;
  return mappings_.back();
}

}  // namespace pagepool
