/* The table of transitions in docs/internals/protocol/table.md. An entry's index serves as its fresh epoch. */

#define ROOM (top <= CHANGES)
#define QUIET (!NOW.merging && NOW.backup != NONE && NOW.incoming == NONE && NOW.target == NONE)
#define INTACT ((COPIES(NOW) & evicted) == 0)
#define IS_ALONE (!NOW.merging && NOW.backup == NONE && NOW.incoming == NONE)
#define WAS_ALONE (NOW.solo || NOW.witness != NONE)
#define FREE(n) (!FULL && (!LATE_ROOM || NOW.merging) && n <= SHARDS && n <= used + 1 && !HAS(evicted | COPIES(NOW), n))
#define ANY_FREE (FREE(1) || FREE(2) || FREE(3) || FREE(4) || FREE(5))

#ifdef WITHOUT_INTACT_REQUEST
#define REQUEST_IS_INTACT true
#else
#define REQUEST_IS_INTACT INTACT
#endif
#ifdef WITHOUT_SURVIVORS_WORD
#define SURVIVOR_HAS_HEARD true
#else
#define SURVIVOR_HAS_HEARD (shard[NOW.primary].view == top)
#endif
#define REQUEST_FITS (request_from == NOW.primary && (request_is_publish -> NOW.target : NOW.incoming) != NONE)

inline drop_request() {
  request_from = NONE; request_is_publish = false
}

inline append() {
  d_step {
#ifndef WITHOUT_REQUEST_EPOCH
    drop_request();  /* It names an epoch that is no longer the run's. */
#endif
    top++;
    NOW.primary_since = table[top - 1].primary_since; NOW.since = table[top - 1].since;
    NOW.primary = table[top - 1].primary; NOW.backup = table[top - 1].backup;
    NOW.incoming = table[top - 1].incoming; NOW.target = table[top - 1].target;
    NOW.former = table[top - 1].former; NOW.survivor = table[top - 1].survivor;
    NOW.witness = table[top - 1].witness; NOW.adopted = table[top - 1].adopted;
    NOW.merging = table[top - 1].merging; NOW.solo = table[top - 1].solo;
    NOW.partial_backups = table[top - 1].partial_backups;
    NOW.survivor_successors = table[top - 1].survivor_successors;
    NOW.evicted = evicted;
    NOW.epoch = top
  }
}

/* Any member without a copy, even one that had a copy before and has not heard that it lost it. */
inline pick(role) {
  if
  :: FREE(1) -> role = 1
  :: FREE(2) -> role = 2
  :: FREE(3) -> role = 3
  :: FREE(4) -> role = 4
  :: FREE(5) -> role = 5
  :: else -> role = NONE
  fi;
  used = (role > used -> role : used)
}

inline cancel() {
  NOW.target = NONE; NOW.incoming = NONE; NOW.since = 0
}

inline name_partial_backup() {
  NOW.incoming = NONE;
  if
  :: pick(NOW.incoming)
  :: SOLO
  :: WITNESSES && !NOW.solo && NOW.witness == NONE -> pick(NOW.witness)
  fi;
#ifdef WITHOUT_EARLIER_PARTIAL_BACKUPS
  NOW.partial_backups = 0;
#endif
  NOW.partial_backups = NOW.partial_backups | BIT(NOW.incoming);
  NOW.solo = NOW.solo || (NOW.incoming == NONE && NOW.witness == NONE)
}

/* The partial backup is full. Any other member takes its place, even an earlier partial backup. */
inline replace_partial_backup() {
  reliefs++; append();
  pick(NOW.incoming);
  NOW.partial_backups = NOW.partial_backups | BIT(NOW.incoming)
}

/* The server of evicted shard k is back as a new shard, which takes over from the partial backup. */
inline readmit(k) {
  returns++; append(); used++;
  shard[used].predecessor = k;
#ifdef WITHOUT_PARTIAL_BACKUPS_IN_RETURN
  NOW.partial_backups = 0;
#endif
  NOW.incoming = used;
  NOW.partial_backups = NOW.partial_backups | BIT(used)
}
#define HAS_SUCCESSOR(k) (shard[3].predecessor == k || shard[SHARDS - 1].predecessor == k || shard[SHARDS].predecessor == k)
#define MAY_RETURN(k) (k <= SHARDS && ROOM && INTACT && !NOW.merging && NOW.backup == NONE && returns < RETURNS \
                       && used < SHARDS && HAS(LINEAGE(NOW), k) && shard[k].retained_copy && !HAS_SUCCESSOR(k))
#define TRY_RETURN(k) d_step { MAY_RETURN(k) -> readmit(k) }

/* The same, during a merge. The former replica's server is its primary, and the survivor's its backup. */
inline resume(k) {
  resumes++; append(); used++;
  shard[used].predecessor = k;
#ifndef WITHOUT_LISTING_IN_RESUME
  NOW.partial_backups = NOW.partial_backups | BIT(used);
#endif
#ifndef WITHOUT_SURVIVOR_SUCCESSORS
  NOW.survivor_successors = NOW.survivor_successors | (SUCCEEDS(used, NOW.survivor) -> BIT(used) : 0);
#endif
  if
  :: SUCCEEDS(used, NOW.survivor) && NOW.primary != NONE -> NOW.incoming = used
  :: else ->
    NOW.incoming = (HAS(NOW.survivor_successors, NOW.incoming) -> NOW.incoming : NOW.primary);
    NOW.primary = used; NOW.since = top; NOW.primary_since = top
  fi
}
#define HELD_WHOLE(k) (k == NOW.former || k == NOW.survivor || shard[k].predecessor == NOW.former \
                       || shard[k].predecessor == NOW.survivor)
#define MAY_RESUME(k) (k <= SHARDS && ROOM && INTACT && NOW.merging && resumes < RESUMES && used < SHARDS \
                       && HELD_WHOLE(k) && shard[k].retained_copy && !HAS(dead, k) && !HAS_SUCCESSOR(k))
#define TRY_RESUME(k) d_step { MAY_RESUME(k) -> resume(k) }

inline lose_pair() {
  append(); cancel();
  NOW.former = NOW.primary; NOW.survivor = NOW.backup; NOW.primary = NONE; NOW.backup = NONE;
  NOW.merging = true; NOW.primary_since = top
}

inline lose_half_of_pair() {
  cancel();
  if
  :: HAS(evicted, NOW.primary) -> NOW.former = NOW.primary; NOW.primary = NOW.backup; NOW.primary_since = top
  :: HAS(evicted, NOW.backup) -> NOW.former = NOW.backup
  fi;
  NOW.survivor = NOW.primary;
  NOW.backup = NONE;
  name_partial_backup()
}

inline replace_in_merge() {
  if
  :: NOW.primary == NONE || HAS(evicted, NOW.primary) ->
    if
    :: RESUMES > 0 -> NOW.primary = (HAS(evicted, NOW.incoming) || NOW.incoming == NOW.primary -> NONE : NOW.incoming)
    :: else -> NOW.incoming = NONE; pick(NOW.primary)
    fi;
    NOW.since = top; NOW.primary_since = top
  :: else
  fi;
  NOW.incoming = NONE;
  if
  :: NOW.primary != NONE -> pick(NOW.incoming)
  :: NOW.primary == NONE || RESUMES > 0
  fi
}

/* The primary of a merge is full. */
inline replace_merge() {
  reliefs++; append();
  NOW.incoming = NONE; pick(NOW.primary); NOW.since = top; NOW.primary_since = top;
  pick(NOW.incoming)
}

inline start_merge() {
  NOW.merging = true;
  NOW.primary = NOW.incoming;
  NOW.since = table[top - 1].epoch;
  NOW.primary_since = top;
  replace_in_merge()
}

inline follow_eviction() {
  append();
  if
  :: NOW.merging -> replace_in_merge()
  :: !NOW.merging && NOW.backup == NONE ->
    if
    :: HAS(evicted, NOW.primary) -> start_merge()
    :: else -> name_partial_backup()
    fi
  :: !NOW.merging && NOW.backup != NONE ->
    if
    :: HAS(evicted, NOW.primary) || HAS(evicted, NOW.backup) -> lose_half_of_pair()
    :: else -> cancel()
    fi
  fi
}

inline grant_request() {
  append();
  if
  :: NOW.target != NONE ->
    NOW.backup = (NOW.target == NOW.backup -> NOW.primary : NOW.backup);
    NOW.primary = NOW.target; NOW.epoch = NOW.since; NOW.primary_since = NOW.since
  :: else ->
    NOW.backup = NOW.incoming; NOW.merging = false;
    NOW.former = NONE; NOW.survivor = NONE; NOW.partial_backups = 0; NOW.solo = false;
    NOW.survivor_successors = 0; NOW.witness = NONE; NOW.adopted = 0
  fi;
  cancel();
  drop_request()
}

inline dismiss_witness() {
  append(); NOW.witness = NONE;
#ifndef WITHOUT_SOLO_AFTER_WITNESS
  NOW.solo = true
#endif
}

/* The survivor cannot reach it. It stays a member, and a partial backup. */
inline dismiss_incoming() {
  append(); NOW.incoming = NONE;
#ifndef WITHOUT_SOLO_AFTER_INCOMING
  NOW.solo = NOW.solo || NOW.witness == NONE
#endif
}

/* It has reported that it knows of every eviction, and that its grants to those shards have run out. */
inline release_witness() {
#ifndef WITHOUT_WITNESS_REPORT
  shard[NOW.witness].expired = shard[NOW.witness].expired | evicted;
#endif
  append(); NOW.witness = NONE
}

inline evict(role) {
  evicted = evicted | BIT(role); evictions++
}
#define EVICTABLE(role) (ROOM && evictions < EVICTIONS && role != NONE && !HAS(evicted, role))
#define TRY_EVICT_REPLACED(k) d_step { HAS(NOW.partial_backups & ~COPIES(NOW), k) && EVICTABLE(k) -> evict(k) }

proctype directory() {
end:
  do
  :: atomic { ROOM && QUIET && INTACT && ANY_FREE && moves < MOVES ->
       moves++; append(); NOW.epoch = table[top - 1].epoch; NOW.since = top; pick(NOW.target) }
  :: atomic { ROOM && QUIET && INTACT && ANY_FREE && backup_moves < BACKUP_MOVES ->
       backup_moves++; append(); pick(NOW.incoming) }
  :: atomic { ROOM && QUIET && INTACT && swaps < SWAPS ->
       swaps++; append(); NOW.epoch = table[top - 1].epoch; NOW.since = top; NOW.target = NOW.backup }
  :: TRY_RETURN(1) :: TRY_RETURN(2) :: TRY_RETURN(3) :: TRY_RETURN(4)
  :: TRY_RESUME(1) :: TRY_RESUME(2) :: TRY_RESUME(3) :: TRY_RESUME(4)
  :: d_step { ROOM && RESUMES > 0 && HAS(evicted, NOW.primary) && HAS(evicted, NOW.backup) -> lose_pair() }
  :: atomic { ROOM && CANCELS && NOW.backup != NONE && !QUIET -> append(); cancel() }
  :: atomic { ROOM && request_from != NONE && REQUEST_FITS && REQUEST_IS_INTACT ->
       grant_request() }
  :: d_step { EVICTABLE(NOW.primary) -> evict(NOW.primary) }
  :: d_step { EVICTABLE(NOW.backup) -> evict(NOW.backup) }
  :: d_step { EVICTABLE(NOW.incoming) -> evict(NOW.incoming) }
  :: d_step { EVICTABLE(NOW.target) -> evict(NOW.target) }
  :: TRY_EVICT_REPLACED(3) :: TRY_EVICT_REPLACED(4) :: TRY_EVICT_REPLACED(5)
  :: atomic { ROOM && INTACT && !NOW.merging && NOW.backup == NONE && NOW.incoming != NONE && ANY_FREE &&
              reliefs < RELIEFS -> replace_partial_backup() }
  :: atomic { ROOM && INTACT && NOW.merging && NOW.primary != NONE && (NOW.incoming != NONE || ANY_FREE) &&
              reliefs < RELIEFS -> replace_merge() }
  :: atomic { ROOM && !INTACT -> follow_eviction() }
  :: atomic { ROOM && INTACT && !NOW.merging && NOW.backup == NONE && NOW.incoming == NONE && ANY_FREE ->
       append(); name_partial_backup() }
  :: d_step { ROOM && INTACT && !NOW.merging && WAS_ALONE && NOW.incoming != NONE && SURVIVOR_HAS_HEARD ->
       append(); NOW.solo = false; NOW.witness = NONE }
  :: d_step { EVICTABLE(NOW.witness) -> evict(NOW.witness) }
  :: d_step { ROOM && DISMISSALS && INTACT && !NOW.merging && NOW.backup == NONE && NOW.incoming != NONE ->
       dismiss_incoming() }
  :: d_step { ROOM && IS_ALONE && NOW.witness != NONE -> dismiss_witness() }
  :: d_step { ROOM && NOW.merging && NOW.witness != NONE && !HAS(evicted, NOW.witness) -> release_witness() }
  :: d_step { ROOM && ADOPTIONS && INTACT && !NOW.merging && NOW.backup == NONE && NOW.adopted == 0 && shard[NOW.primary].view == top &&
              shard[NOW.primary].dirty -> append(); NOW.adopted = shard[NOW.primary].taken }
  :: d_step { NOW.merging && WAS_ALONE && !HAS(dead, NOW.survivor) -> dead = dead | BIT(NOW.survivor) }
  :: d_step { DEATHS && NOW.former != NONE && mourners == 0 ->
       dead = dead | BIT(NOW.former); mourners = EVERYONE & ~evicted }
  od
}
