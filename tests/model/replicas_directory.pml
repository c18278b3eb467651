/* The table of transitions in docs/protocol.md. An entry's index serves as its fresh epoch. */

#define ROOM (top <= CHANGES)
#define QUIET (!NOW.merging && NOW.backup != NONE && NOW.incoming == NONE && NOW.target == NONE)
#define INTACT ((COPIES(NOW) & evicted) == 0)
#define FREE(n) (n <= NODES && n <= used + 1 && !HAS(evicted | COPIES(NOW), n))
#define ANY_FREE (FREE(1) || FREE(2) || FREE(3) || FREE(4) || FREE(5))

#ifdef WITHOUT_INTACT_REQUEST
#define REQUEST_IS_INTACT true
#else
#define REQUEST_IS_INTACT INTACT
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
    NOW.tenure = table[top - 1].tenure; NOW.since = table[top - 1].since;
    NOW.primary = table[top - 1].primary; NOW.backup = table[top - 1].backup;
    NOW.incoming = table[top - 1].incoming; NOW.target = table[top - 1].target;
    NOW.elder = table[top - 1].elder; NOW.keeper = table[top - 1].keeper;
    NOW.merging = table[top - 1].merging; NOW.solo = table[top - 1].solo;
    NOW.witnesses = table[top - 1].witnesses;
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

inline name_witness() {
  NOW.incoming = NONE;
  if
  :: pick(NOW.incoming)
  :: SOLO
  fi;
#ifdef WITHOUT_EARLIER_WITNESSES
  NOW.witnesses = 0;
#endif
  NOW.witnesses = NOW.witnesses | BIT(NOW.incoming);
  NOW.solo = NOW.solo || NOW.incoming == NONE
}

/* The witness is full. Any other member takes its place, even an earlier witness. */
inline relieve_witness() {
  reliefs++; append();
  pick(NOW.incoming);
  NOW.witnesses = NOW.witnesses | BIT(NOW.incoming)
}

/* The server of evicted node k is back as a new node, which takes over from the witness. */
inline take_back(k) {
  returns++; append(); used++;
  node[used].former = k;
#ifdef WITHOUT_WITNESSES_IN_RETURN
  NOW.witnesses = 0;
#endif
  NOW.incoming = used;
  NOW.witnesses = NOW.witnesses | BIT(used)
}
#define MAY_RETURN(k) (k <= NODES && ROOM && INTACT && !NOW.merging && NOW.backup == NONE && returns < RETURNS \
                       && used < NODES && HAS(LINEAGE(NOW), k) && node[k].remnant \
                       && (k == NOW.elder || node[k].former != NONE))
#define TRY_RETURN(k) d_step { MAY_RETURN(k) -> take_back(k) }

inline lose_half_of_pair() {
  cancel();
  if
  :: HAS(evicted, NOW.primary) -> NOW.elder = NOW.primary; NOW.primary = NOW.backup; NOW.tenure = top
  :: HAS(evicted, NOW.backup) -> NOW.elder = NOW.backup
  fi;
  NOW.keeper = NOW.primary;
  NOW.backup = NONE;
  name_witness()
}

inline replace_in_merge() {
  if
  :: NOW.primary == NONE || HAS(evicted, NOW.primary) ->
    NOW.incoming = NONE; pick(NOW.primary); NOW.since = top; NOW.tenure = top
  :: else
  fi;
  NOW.incoming = NONE;
  pick(NOW.incoming)
}

/* The primary of a merge is full. */
inline relieve_merge() {
  reliefs++; append();
  NOW.incoming = NONE; pick(NOW.primary); NOW.since = top; NOW.tenure = top;
  pick(NOW.incoming)
}

inline start_merge() {
  NOW.merging = true;
  NOW.primary = NOW.incoming;
  NOW.since = table[top - 1].epoch;
  NOW.tenure = top;
  replace_in_merge()
}

inline follow_eviction() {
  append();
  if
  :: NOW.merging -> replace_in_merge()
  :: !NOW.merging && NOW.backup == NONE ->
    if
    :: HAS(evicted, NOW.primary) -> start_merge()
    :: else -> name_witness()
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
    NOW.primary = NOW.target; NOW.epoch = NOW.since; NOW.tenure = NOW.since
  :: else ->
    NOW.backup = NOW.incoming; NOW.merging = false;
    NOW.elder = NONE; NOW.keeper = NONE; NOW.witnesses = 0; NOW.solo = false
  fi;
  cancel();
  drop_request()
}

inline evict(role) {
  evicted = evicted | BIT(role); evictions++
}
#define EVICTABLE(role) (ROOM && evictions < EVICTIONS && role != NONE && !HAS(evicted, role))
#define TRY_EVICT_RELIEVED(k) d_step { HAS(NOW.witnesses & ~COPIES(NOW), k) && EVICTABLE(k) -> evict(k) }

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
  :: atomic { ROOM && CANCELS && NOW.backup != NONE && !QUIET -> append(); cancel() }
  :: atomic { ROOM && request_from != NONE && REQUEST_FITS && REQUEST_IS_INTACT ->
       grant_request() }
  :: d_step { EVICTABLE(NOW.primary) -> evict(NOW.primary) }
  :: d_step { EVICTABLE(NOW.backup) -> evict(NOW.backup) }
  :: d_step { EVICTABLE(NOW.incoming) -> evict(NOW.incoming) }
  :: d_step { EVICTABLE(NOW.target) -> evict(NOW.target) }
  :: TRY_EVICT_RELIEVED(3) :: TRY_EVICT_RELIEVED(4) :: TRY_EVICT_RELIEVED(5)
  :: atomic { ROOM && INTACT && !NOW.merging && NOW.backup == NONE && NOW.incoming != NONE && ANY_FREE &&
              reliefs < RELIEFS -> relieve_witness() }
  :: atomic { ROOM && INTACT && NOW.merging && NOW.primary != NONE && (NOW.incoming != NONE || ANY_FREE) &&
              reliefs < RELIEFS -> relieve_merge() }
  :: atomic { ROOM && !INTACT -> follow_eviction() }
  :: atomic { ROOM && INTACT && !NOW.merging && NOW.backup == NONE && NOW.incoming == NONE && ANY_FREE ->
       append(); name_witness() }
  :: d_step { NOW.merging && NOW.solo && !HAS(dead, NOW.keeper) -> dead = dead | BIT(NOW.keeper) }
  od
}
