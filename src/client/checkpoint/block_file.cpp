#include "client/checkpoint/block_file.h"

#include <fcntl.h>

#include "client/checkpoint/manifest.h"

namespace pagepool::checkpoints {

BlockFile::BlockFile(Path path, int flags)
    : path_(std::move(path)), file_(open_file(path_, flags, 0666)), writes_((flags & O_ACCMODE) != O_RDONLY) {
  ::fcntl(file_.get(), F_SETFL, O_DIRECT);  // A file system that refuses is only slower.
}

void BlockFile::transfer(uint64_t index, Block& block, size_t bytes) const {
  for (size_t done = 0; done < bytes;) {
    std::byte* memory = reinterpret_cast<std::byte*>(&block) + done;
    const auto offset = static_cast<off_t>(index * sizeof block + done);
    const ssize_t count = writes_ ? ::pwrite(file_.get(), memory, bytes - done, offset)
                                  : ::pread(file_.get(), memory, bytes - done, offset);
    if (count == 0) refuse_file(path_, "is cut short");
    if (count < 0 && errno != EINTR)
      throw_errno((writes_ ? "cannot write " : "cannot read ") + path_.string());
    if (count > 0) done += count;
  }
}

void BlockFile::start(uint64_t index, BlockPointer block, size_t bytes) {
  under_way_.push_back(
      std::async(std::launch::async, [this, index, bytes, held = std::move(block)]() mutable {
        transfer(index, *held, bytes);
        return std::move(held);
      }));
}

BlockPointer BlockFile::collect() {
  std::future<BlockPointer> oldest = std::move(under_way_.front());
  under_way_.pop_front();
  return oldest.get();
}

}  // namespace pagepool::checkpoints
