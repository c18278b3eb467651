/* A region grows while the shards of its first page hear of the table late, or never.
 *
 * Shard 0 is the page's primary and shard 1 its backup. Shard 2 may be a move's target. A read lease ends at some
 * time after its grantor has stopped granting. A save takes the region's size from whichever shard serves that
 * page, so none that does after the growth may have missed it.
 */

#define PRIMARY 0
#define BACKUP 1
#define TARGET 2

/* The table. */
byte index, last_eviction, announced, growths;
bit evicted[3];
bit moving, moved, growing, grown;

/* What each shard has heard and reported. */
bit knows_size[3], hears_moved[3], hears_primary_evicted[3], hears_backup_evicted[3];
byte applied[3], followed[3];

bit lease;        /* The primary holds a read lease from the backup. */
bit handed_over;  /* The primary has asked for the move to be published, and serves no more. */

#define GRANTING (!hears_primary_evicted[BACKUP])

#ifdef WITHOUT_HEARING_OF_EVICTIONS
#define NEEDED announced
#else
#define NEEDED (announced > last_eviction -> announced : last_eviction)
#endif

#ifdef WITHOUT_AWAITING_FIRST_PAGE
#define HAS_HEARD(n) true
#else
#define HAS_HEARD(n) (evicted[n] || followed[n] >= NEEDED)
#endif

#ifdef WITHOUT_AWAITING_TARGET
#define TARGET_HAS_HEARD (!moved || HAS_HEARD(TARGET))
#else
#define TARGET_HAS_HEARD (!moving || HAS_HEARD(TARGET))
#endif

#ifdef WITHOUT_SERVED_FIRST_PAGE
#define IS_SERVED true
#else
#define IS_SERVED (!evicted[BACKUP] || !evicted[(moved -> TARGET : PRIMARY)])
#endif

#ifdef WITHOUT_OUTLASTING_EVICTED_LEASE
#define MAY_REPORT(n) true
#else
#define MAY_REPORT(n) (n != BACKUP || GRANTING || !lease)
#endif

#ifdef WITHOUT_RUNS_ONLY_FROM_VIEWS
#define TAKES_OVER moved
#else
#define TAKES_OVER hears_moved[TARGET]
#endif

active proctype directory() {
end:
  do
  :: d_step { !growing && !grown && growths < GROWTHS -> growths++; growing = true; index++; announced = index }
  :: d_step { growing -> growing = false; index++ }
  :: d_step { growing && IS_SERVED && (moved || HAS_HEARD(PRIMARY)) && HAS_HEARD(BACKUP) && TARGET_HAS_HEARD ->
       growing = false; grown = true }
  :: d_step { !moving && !evicted[PRIMARY] && !evicted[BACKUP] -> moving = true; index++ }
  :: d_step { handed_over && !moved && !evicted[PRIMARY] && !evicted[BACKUP] -> moved = true; index++ }
  od
}

active [3] proctype shard() {
  byte n = _pid - 1;
end:
  do
  :: d_step { n != TARGET && !evicted[n] -> evicted[n] = true; index++; last_eviction = index }
  :: d_step { !evicted[n] -> applied[n] = index; knows_size[n] = growing || grown; hears_moved[n] = moved;
       hears_primary_evicted[n] = evicted[PRIMARY]; hears_backup_evicted[n] = evicted[BACKUP] }
  :: d_step { !evicted[n] && MAY_REPORT(n) -> followed[n] = applied[n] }
  :: d_step { n == PRIMARY -> lease = GRANTING }
  :: d_step { n == PRIMARY && moving -> handed_over = true }
  /* A replica serves with the other's consent, or without it once it knows that the other is evicted. */
  :: d_step { n == PRIMARY && !handed_over && (lease || hears_backup_evicted[n]) -> assert(!grown || knows_size[n]) }
  :: d_step { n == BACKUP && !moved && hears_primary_evicted[n] -> assert(!grown || knows_size[n]) }
  :: d_step { n == TARGET && TAKES_OVER -> assert(!grown || knows_size[n]) }
  od
}
