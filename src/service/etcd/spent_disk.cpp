#include "service/etcd/spent_disk.h"

#include <fmt/core.h>

#include "service/etcd/log_end.h"

namespace pagepool {

// It is judged under its new name, so that a disk which is mounted just now is not deleted unread.
void give_up_disk(const EtcdCluster& cluster, const MemberFolders& folders, const TableCheck& successor,
                  uint64_t successors_cluster) {
  if (!exists(folders.voter)) return;
  std::error_code ignored;  // A full disk must still be emptied.
  if (exists(folders.voter / "member", ignored)) create_directory(folders.used, ignored);
  const auto aside = folders.voter.parent_path() / fmt::format("set-aside-{:x}", random_value<uint32_t>());
  rename(folders.voter, aside);
  const TableCheck own = check_table_on_disk(aside, cluster.pool);
  if (own.is_empty() || (successor.has_all_of(own) && read_stored_log(aside).cluster == successors_cluster)) {
    remove_all(aside);
    return;
  }
  cluster.log(
      fmt::format("the old data may hold what the others lack, so it is kept in {}. Remove that once "
                  "the pool has all its regions",
                  aside.string()));
}

}  // namespace pagepool
