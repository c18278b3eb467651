#include "cli/raw_stamp.h"

#include <fmt/core.h>
#include <isa-l/crc64.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "pagepool/pagepool.hpp"
#include "protocol/ids.h"

namespace pagepool {
namespace {

constexpr const char* kStampAttribute = "user.pagepool.stamp";

struct Attribute {
  uint64_t size = 0;
  int64_t written_ns = 0;
  uint64_t sum = 0;
};

/// There a write through a mapping need not change the file's time.
bool is_in_memory(const Descriptor& file) {
  struct statfs facts {};
  if (::fstatfs(file.get(), &facts) != 0) throw_errno("cannot tell where the file is");
  return facts.f_type == TMPFS_MAGIC;
}

/// Its size, and when it was last written.
std::pair<uint64_t, int64_t> size_and_time_of(const Descriptor& file) {
  struct stat facts {};
  if (::fstat(file.get(), &facts) != 0) throw_errno("cannot tell the file's size");
  return {facts.st_size, (std::chrono::seconds(facts.st_mtim.tv_sec) / 1ns) + facts.st_mtim.tv_nsec};
}

RawStamp stamp_of(const Descriptor& file, const std::filesystem::path& path, uint64_t size) {
  RawStamp found;
  std::vector<std::byte> block(256 * kPageSize);
  for (uint64_t done = 0; done < size; done += block.size()) {
    const MutableBytes room = std::span(block).first(std::min<uint64_t>(block.size(), size - done));
    found.add(done, room.first(read_fully(file, room, path)));
  }
  seek_file(file, 0, path);
  return found;
}

}  // namespace

void RawStamp::add(uint64_t offset, Bytes bytes) {
  for (size_t done = 0; done < bytes.size(); done += kPageSize) {
    const Bytes page = bytes.subspan(done, std::min<size_t>(kPageSize, bytes.size() - done));
    if (page[0] == std::byte{} && std::equal(page.begin() + 1, page.end(), page.begin())) continue;
    sum_ = crc64_jones_norm(sum_ ^ (offset + done + 1), reinterpret_cast<const unsigned char*>(page.data()),
                            page.size());
  }
}

void RawStamp::attach_to(const Descriptor& file, uint64_t size) const {
  const auto [found, written_ns] = size_and_time_of(file);
  std::ignore = ::fremovexattr(file.get(), kStampAttribute);
  if (found != size) return;
  const Attribute stored{size, is_in_memory(file) ? INT64_MIN : written_ns, sum_};
  std::ignore = ::fsetxattr(file.get(), kStampAttribute, &stored, sizeof stored, 0);
}

void RawStamp::check(const Descriptor& file, const std::filesystem::path& path) {
  std::vector<std::byte> stored(XATTR_SIZE_MAX);  // Release 0.5.0 stored more behind it.
  if (::fgetxattr(file.get(), kStampAttribute, stored.data(), stored.size()) <= 0) return;
  Attribute given;
  std::memcpy(&given, stored.data(), sizeof given);
  const auto [size, written_ns] = size_and_time_of(file);
  if (written_ns != given.written_ns || is_in_memory(file)) return;
  if (size == given.size && stamp_of(file, path, size).sum_ == given.sum) return;
  throw Error(
      Status::corrupt,
      fmt::format("{} is damaged: it has the time at which `get` wrote it, but other bytes. Nothing was "
                  "copied. To take it as it is, pipe it to `put NAME -`",
                  path.string()));
}

}  // namespace pagepool
