/* A client asks the leader to vouch for its lease, once the only shard that knew of it has been evicted.
 *
 * The client never reads its own clock, so it may be paused at will. The evicted shard goes on renewing. A leader's
 * clock stands still only if another then takes over, and that one's clock is set differently. The leader's word must
 * be from a time at which a lease from a member could still run.
 */

#define NONE 255
#define MAX(a, b) (a > b -> a : b)

byte now, clock, true_end, member_until;
bit deposed, evicted;

byte stamp, lease_end; /* The client's, on the first leader's clock. */
bit knows_eviction;
byte asked = NONE, asked_at;

active proctype world() {
end:
  do
  :: d_step { now < TICKS -> now++; clock++ }
  :: d_step { now < TICKS -> now++; deposed = true }
  :: d_step { !evicted -> evicted = true; member_until = now }
  od
}

active proctype client() {
end:
  do
  :: d_step { stamp = clock; knows_eviction = knows_eviction || (evicted && !deposed) }
  :: d_step { !knows_eviction && asked == NONE -> asked = stamp; asked_at = (evicted -> member_until : now) }
  :: d_step { !knows_eviction && asked != NONE ->
#ifdef WITHOUT_STAMP_BEFORE_REQUEST
       asked = stamp;
#endif
       lease_end = MAX(lease_end, asked + LEASE); true_end = MAX(true_end, asked_at + LEASE); asked = NONE }
#ifdef WITHOUT_PROVING_LEADERSHIP
  :: d_step { clock < lease_end -> assert(now < true_end) }
#else
  :: d_step { !deposed && clock < lease_end -> assert(now < true_end) }
#endif
#ifdef WITHOUT_SAME_TERM
  :: d_step { deposed && now < lease_end + 1 -> assert(now < true_end) }
#endif
  od
}
