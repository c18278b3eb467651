#include "cli/raw_stamp.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <sstream>
#include <vector>

#include "pagepool/pagepool.hpp"
#include "protocol/ids.h"

namespace pagepool {
namespace {

constexpr const char* kStampAttribute = "user.pagepool.stamp";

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
    sum_ += uint64_t{1} + page_checksum((offset + done) / kPageSize, page);
    if (first_end_ != 0) continue;
    first_end_ = offset + done + page.size();
    first_sum_ = sum_;
  }
}

void RawStamp::attach_to(const Descriptor& file) {
  std::tie(size_, written_ns_) = size_and_time_of(file);
  const std::string text = fmt::format("{} {} {} {} {}", size_, written_ns_, sum_, first_end_, first_sum_);
  std::ignore = ::fsetxattr(file.get(), kStampAttribute, text.data(), text.size(), 0);
}

void RawStamp::check(const Descriptor& file, const std::filesystem::path& path, bool may_be_cut) {
  std::array<char, 128> text{};
  std::ignore = ::fgetxattr(file.get(), kStampAttribute, text.data(), text.size() - 1);
  RawStamp given;
  std::istringstream in(text.data());
  if (!(in >> given.size_ >> given.written_ns_ >> given.sum_ >> given.first_end_ >> given.first_sum_)) return;
  const auto [size, written_ns] = size_and_time_of(file);
  if (size < given.size_ && !may_be_cut &&
      (size < given.first_end_ ||
       stamp_of_start(file, path, given.first_end_ != 0 ? given.first_end_ : size).sum_ ==
           given.first_sum_)) {
    throw Error(
        Status::corrupt,
        fmt::format("{} has only {} of the {} bytes that `get` wrote. Nothing was copied. If it was cut "
                    "on purpose, say `--tail keep` or `--tail zero`",
                    path.string(), size, given.size_));
  }
  if (size != given.size_ || written_ns != given.written_ns_) return;
  if (stamp_of_start(file, path, size).sum_ == given.sum_) return;
  throw Error(
      Status::corrupt,
      fmt::format("{} is damaged: it has the time at which `get` wrote it, but other bytes. Nothing was "
                  "copied. To take it as it is, pipe it to `put NAME -`",
                  path.string()));
}

}  // namespace pagepool
