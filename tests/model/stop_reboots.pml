/* Three machines are parked. Before the power cut their processes are restarted, and the machines are rebooted one
 * after another. Each reboot begins once the leader has heard the last one's server, and then any other.
 *
 * The stop, whose end frees the disks, ends only after the cut.
 */

#define N 3
#define ALL(a) (a[0] && a[1] && a[2])

bit is_read_back[N], is_stored_as_back[N], is_early[N], is_heard[N] = true, is_settled = true, is_cut;
byte rebooted;

inline start(from_disk) { is_read_back[n] = from_disk; is_early[n] = false; is_heard[n] = false }

#ifdef WITHOUT_KEEPING_PARKED_MEMORY
#define READS_BACK true
#else
#define READS_BACK is_read_back[n]
#endif

active [N] proctype machine() {
  byte n = _pid, i;
end:
  do
  :: d_step { !is_read_back[n] -> start(READS_BACK) }
  :: d_step { is_settled && ALL(is_heard) -> start(true); is_settled = false; rebooted = n }
  :: d_step { is_read_back[n] && !is_early[n] -> is_stored_as_back[n] = true; is_heard[n] = true }
  :: d_step { !is_read_back[n] || is_early[n] ->
       is_heard[n] = true; is_settled = is_settled || (n != rebooted && is_heard[rebooted]);
#ifndef WITHOUT_COUNTING_EARLY_BOOTS
       for (i : 0 .. N - 1) {
         is_early[i] = is_early[i] || (is_stored_as_back[i] && is_heard[i]); is_stored_as_back[i] = false
       }
       i = 0
#endif
     }
  od
}

active proctype room() {
  byte n;
end:
  do
  :: d_step { is_cut = true; for (n : 0 .. N - 1) { start(true) }; n = 0 }
  :: assert(!(ALL(is_stored_as_back) && ALL(is_heard)) || is_cut)
  od
}
