#include "cli/raw_stamp.h"

#include <fmt/core.h>
#include <isa-l/crc64.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>

#include "pagepool/pagepool.hpp"
#include "protocol/ids.h"

namespace pagepool {
namespace {

constexpr const char* kStampAttribute = "user.pagepool.stamp";

/// It is stored up to its last mark.
struct Attribute {
  uint64_t size = 0;
  int64_t written_ns = 0;
  uint64_t sum = 0;
  std::array<uint32_t, 720> marks{};  ///< Enough for any size.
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

RawStamp stamp_of_start(const Descriptor& file, const std::filesystem::path& path, uint64_t size) {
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
    sum_ ^= offset + done + 1;
    for (Bytes rest = page; !rest.empty();) {
      const size_t count = std::min<uint64_t>(rest.size(), next_mark_ - summed_);
      sum_ = crc64_jones_norm(sum_, reinterpret_cast<const unsigned char*>(rest.data()), count);
      rest = rest.subspan(count);
      summed_ += count;
      if (summed_ < next_mark_) continue;
      marks_.push_back(static_cast<uint32_t>(sum_));
      next_mark_ += next_mark_ / 16 + 1;
    }
  }
}

void RawStamp::attach_to(const Descriptor& file, uint64_t size) const {
  const auto [found, written_ns] = size_and_time_of(file);
  std::ignore = ::fremovexattr(file.get(), kStampAttribute);
  if (found != size) return;
  Attribute stored{size, is_in_memory(file) ? INT64_MIN : written_ns, sum_};
  std::ranges::copy(marks_, stored.marks.begin());
  std::ignore = ::fsetxattr(file.get(), kStampAttribute, &stored,
                            offsetof(Attribute, marks) + std::span(marks_).size_bytes(), 0);
}

void RawStamp::check(const Descriptor& file, const std::filesystem::path& path, bool may_be_cut) {
  Attribute given;
  if (::fgetxattr(file.get(), kStampAttribute, &given, sizeof given) <= 0) return;
  const auto [size, written_ns] = size_and_time_of(file);
  if (size < given.size && !may_be_cut) {
    const std::vector<uint32_t> marks = stamp_of_start(file, path, size).marks_;
    if (!std::equal(marks.begin(), marks.end(), given.marks.begin())) return;
    throw Error(
        Status::corrupt,
        fmt::format("{} has only {} of the {} bytes that `get` wrote. Nothing was copied. If it was cut "
                    "on purpose, say `--tail keep` or `--tail zero`",
                    path.string(), size, given.size));
  }
  if (written_ns != given.written_ns || is_in_memory(file)) return;
  if (size == given.size && stamp_of_start(file, path, size).sum_ == given.sum) return;
  throw Error(
      Status::corrupt,
      fmt::format("{} is damaged: it has the time at which `get` wrote it, but other bytes. Nothing was "
                  "copied. To take it as it is, pipe it to `put NAME -`",
                  path.string()));
}

}  // namespace pagepool
