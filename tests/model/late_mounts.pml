/* A stopped pool's table is on an etcd member's disk, and its page in a server's parked file. Either disk may be mounted
 * at any moment, even under a running process. Meanwhile the other members may found an empty pool, or go on from an
 * old table, and either may admit the server.
 *
 * A table or a file is destroyed only for a later one of the same history.
 */

mtype = { nothing, real, stale, fresh };
mtype quorum = nothing, admitted_by = nothing;
bit is_table_mounted, is_file_mounted, has_table = true, has_file = true, saw_table, guard_runs;

#ifdef WITHOUT_READING_BEFORE_DELETING
#define FINDS_TABLE saw_table
#else
#define FINDS_TABLE is_table_mounted
#endif

#ifdef WITHOUT_COMPARING_HISTORIES
#define COVERS(pool) (pool == real || pool == stale)
#else
#define COVERS(pool) (pool == real)
#endif

#ifdef WITHOUT_JUDGING_THE_FILE
#define MAY_DELETE (admitted_by != nothing)
#else
#define MAY_DELETE COVERS(admitted_by)
#endif

active proctype room() {
end:
  do
  :: is_table_mounted = true
  :: is_file_mounted = true
  :: d_step { quorum == nothing -> quorum = real }
  :: d_step { quorum == nothing -> quorum = stale }
  :: d_step { quorum == nothing -> quorum = fresh }
  :: d_step { guard_runs = true; saw_table = is_table_mounted }
  /* It gives up its disk. One that it sets aside is still had. */
  :: d_step { guard_runs && quorum != nothing && is_table_mounted ->
       has_table = has_table && FINDS_TABLE && !COVERS(quorum) }
  :: admitted_by = quorum
  :: d_step { is_file_mounted && MAY_DELETE -> has_file = false }
  :: assert(quorum == real || (has_table && has_file))
  od
}
