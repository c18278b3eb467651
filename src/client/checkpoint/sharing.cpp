#include "client/checkpoint/sharing.h"

#include <sys/stat.h>

#include "runtime/system.h"

namespace pagepool::checkpoints {

Sharing::Sharing(const Path& folder) {
  struct stat facts {};
  if (::stat(folder.c_str(), &facts) != 0) throw_errno("cannot read " + folder.string());
  // Being able to list a folder is no sign: mkdir gives that to a group that may have every user in it.
  const bool is_for_own_group = (facts.st_mode & S_IWGRP) != 0 && facts.st_gid == ::getegid();
  if ((facts.st_mode & S_ISGID) != 0 || is_for_own_group) group_ = facts.st_mode & S_IRWXG;
}

mode_t Sharing::file_mode() const { return S_IRUSR | S_IWUSR | (group_ & S_IRGRP); }

void Sharing::make_subfolder(const Path& path) const {
  if (::mkdir(path.c_str(), S_IRWXU | group_) != 0) {
    if (errno != EEXIST) throw_errno("cannot make " + path.string());
    return;
  }
  // Whoever may replace a checkpoint must be able to remove it, which the usual umask forbids.
  struct stat facts {};
  if ((group_ & S_IWGRP) != 0 && ::stat(path.c_str(), &facts) == 0 && (facts.st_mode & S_IRGRP) != 0)
    std::ignore = ::chmod(path.c_str(), facts.st_mode | S_IWGRP);
}

}  // namespace pagepool::checkpoints
