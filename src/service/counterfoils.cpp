#include "service/counterfoils.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "pagepool/request.hpp"
#include "service/server_size.h"

namespace pagepool {
namespace {

/// What the kernel says of a file. Times are only compared for equality, so no clock need be right.
struct Likeness {
  uint64_t inode = 0;
  Duration written{};  ///< A copy can be given the same.
  Duration changed{};  ///< No copy can, but a new owner, mode or label moves it too.

  bool operator==(const Likeness&) const = default;
};

Likeness likeness_of(const Descriptor& file) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) throw_errno("cannot look at the memory's counterfoils");
  const auto since_1970 = [](timespec time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; };
  return {status.st_ino, since_1970(status.st_mtim), since_1970(status.st_ctim)};
}

}  // namespace

struct Counterfoils::Content {
  struct alignas(128) Line {
    uint64_t counterfoil = 0;
  };

  std::array<Line, kMostServerShards> lines;
  Likeness original;
  /// This lies past the end of the file, in its last page. No copy has it, and truncating clears it.
  uint64_t is_uncut = 0;
};

Counterfoils::Counterfoils(Descriptor file) : file_(std::move(file)) {
  constexpr size_t kSize = offsetof(Content, is_uncut);
  static_assert(kSize % kPageSize != 0);
  if (size_of_file(file_, kCounterfoilsFile) < kSize && fallocate(file_.get(), 0, 0, kSize) != 0)
    throw_errno("cannot get the memory for counterfoils");
  void* mapped = mmap(nullptr, sizeof(Content), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  if (mapped == MAP_FAILED) throw_errno("cannot map the memory's counterfoils");
  content_ = static_cast<Content*>(mapped);
  mlock(content_, sizeof(Content));
  const Likeness now = likeness_of(file_);
  const Likeness& original = content_->original;
  is_put_back_ = !are_clear() && (now.inode != original.inode || now.written != original.written ||
                                  (now.changed != original.changed && content_->is_uncut == 0));
}

Counterfoils::~Counterfoils() { munmap(content_, sizeof(Content)); }

bool Counterfoils::is_put_back() const {
  const std::scoped_lock lock(mutex_);
  return is_put_back_;
}

std::optional<std::string> Counterfoils::expected_time() const {
  const Likeness& original = content_->original;
  if (!is_put_back() || likeness_of(file_).inode != original.inode || content_->is_uncut == 0)
    return std::nullopt;
  return fmt::format("@{}.{:09}", original.written / 1s, original.written % 1s / 1ns);
}

void Counterfoils::clear_if_put_back() const {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_put_back_, false)) content_->lines = {};
  vouch();
}

void Counterfoils::renew() const {
  const std::scoped_lock lock(mutex_);
  if (!is_put_back_) vouch();
}

// It reads first, since a store that faults would count as a write to the file.
void Counterfoils::vouch() const {
  if (content_->original == likeness_of(file_)) return;
  content_->is_uncut = 1;
  content_->original = likeness_of(file_);
}

uint64_t& Counterfoils::of(uint32_t shard) const { return content_->lines.at(shard).counterfoil; }

bool Counterfoils::are_clear() const {
  return std::ranges::all_of(content_->lines,
                             [](const Content::Line& line) { return line.counterfoil == 0; });
}

}  // namespace pagepool
