/* A shard: replication.md, recovery.md and moves.md in docs/internals/protocol. */

#define RUNS(k) (!shard[k].retained_copy && !HAS(dead, k))
#define LEADS (RUNS(n) && MINE.primary == n)
#define REPLICAS (BIT(MINE.backup) | BIT(MINE.incoming))
#define THEIRS(k) table[shard[k].view]

/* When a primary serves. */

#ifdef WITHOUT_MERGE_FIRST
#define WHOLE true
#else
#define WHOLE !MINE.merging
#endif
#if defined(WITHOUT_COPY_OF_UNFINISHED)
#define CLEAN true
#elif defined(WITHOUT_DEAD_FORMER)
#define CLEAN (!ME.dirty || MINE.incoming == NONE)
#else
#define CLEAN (!ME.dirty || (HAS(dead, MINE.former) && HAS(mourners, n)) || (ADOPTIONS && MINE.adopted == ME.taken))
#endif
#ifdef WITHOUT_PROMOTION_WAIT
#define WAITED true
#else
#define WAITED !ME.waiting
#endif
#ifdef WITHOUT_FREEZE
#define THAWED true
#else
#define THAWED !ME.frozen
#endif
#define TAKES_WRITES (LEADS && WHOLE && CLEAN && WAITED && THAWED)

/* Once it has asked to publish the page, only while neither other holder has heard more than it has. */
#define HAS_HEARD_NO_MORE(k) (RUNS(k) && shard[k].view <= ME.view)
#if defined(WITHOUT_ASKING_TARGET)
#define UNDECIDED HAS_HEARD_NO_MORE(MINE.backup)
#elif defined(WITHOUT_ASKING_BACKUP)
#define UNDECIDED HAS_HEARD_NO_MORE(MINE.target)
#else
#define UNDECIDED (HAS_HEARD_NO_MORE(MINE.target) && HAS_HEARD_NO_MORE(MINE.backup))
#endif
#define SERVES (LEADS && WHOLE && CLEAN && WAITED && (!ME.frozen || !ME.asked || UNDECIDED))

/* A grant lasts as long as the rules allow: until its giver has waited it out. */
#define LEASE_FROM(k) (k == NONE || !HAS(shard[k].expired, n))
/* Beside a whole backup, `incoming` counts only once the primary has said that it is filled. */
#ifdef WITHOUT_INCOMING_ONCE_FILLED
#define OTHER_GRANTOR (MINE.backup == NONE -> MINE.incoming : NONE)
#else
#define OTHER_GRANTOR (MINE.backup == NONE || ME.asked -> MINE.incoming : NONE)
#endif
#ifdef WITHOUT_LEASE_FROM_WITNESS
#define WITNESSED true
#else
#define WITNESSED (MINE.incoming != NONE || LEASE_FROM(MINE.witness))
#endif
#if defined(WITHOUT_READ_LEASE)
#define LEASED true
#elif defined(WITHOUT_LEASE_FROM_INCOMING)
#define LEASED LEASE_FROM(MINE.backup)
#else
#define LEASED (LEASE_FROM(MINE.backup) && LEASE_FROM(OTHER_GRANTOR) && WITNESSED)
#endif

#if defined(WITHOUT_SECOND_COPY)
#define FINISHED COVERS(ME.confirmed, REPLICAS)
#elif defined(WITHOUT_WRITES_TO_INCOMING)
#define FINISHED (REPLICAS != 0 && HAS(ME.confirmed, (MINE.backup != NONE -> MINE.backup : MINE.incoming)))
#else
#define FINISHED (REPLICAS != 0 && COVERS(ME.confirmed, REPLICAS))
#endif

#ifdef WITHOUT_REPLICATE_EPOCH
#define AT_MY_EPOCH(k) true
#else
#define AT_MY_EPOCH(k) (THEIRS(k).epoch == MINE.epoch)
#endif
#define TAKES_WRITE(k) (LEADS && ME.write != 0 && k != NONE && !HAS(ME.confirmed, k) && RUNS(k) && AT_MY_EPOCH(k))

/* When it copies. */

#ifdef WITHOUT_LISTING_IN_RESUME
#define KEEPS(k) (HAS(MINE.partial_backups, k) || shard[k].predecessor != NONE)
#else
#define KEEPS(k) HAS(MINE.partial_backups, k)
#endif
#define SURVIVORS (BIT(MINE.survivor) | MINE.survivor_successors)
#ifdef WITHOUT_PULLING_INCOMING
#define FROM_SURVIVOR COVERS(ME.pulled | BIT(n), SURVIVORS)
#else
#define FROM_SURVIVOR COVERS(ME.pulled | BIT(n), SURVIVORS | (BIT(MINE.incoming) & MINE.partial_backups))
#endif
#ifdef WITHOUT_SOLO
#define SURVIVOR_CANNOT_READ true
#else
#define SURVIVOR_CANNOT_READ ((!MINE.solo && MINE.witness == NONE) || HAS(dead, MINE.survivor))
#endif
#ifdef WITHOUT_FORMER
#define OTHER_SOURCES MINE.partial_backups
#else
#define OTHER_SOURCES (BIT(MINE.former) | (MINE.partial_backups & (~MINE.survivor_successors | BIT(MINE.incoming))))
#endif
#define MERGED (FROM_SURVIVOR || (COVERS(ME.pulled | BIT(n), OTHER_SOURCES) && SURVIVOR_CANNOT_READ))

#ifdef WITHOUT_REPLACED_EPOCH
#define KNOWS_OF_MERGE(k) true
#else
#define KNOWS_OF_MERGE(k) (THEIRS(k).epoch == MINE.epoch)
#endif
#define IS_REPLACED(k) (HAS(MINE.partial_backups, k) && !HAS(MINE.evicted, k))
#ifdef WITHOUT_SUCCESSOR
#define HANDS_OVER(k) true
#else
#define HANDS_OVER(k) (shard[k].retained_copy || (IS_REPLACED(k) && KNOWS_OF_MERGE(k)))
#endif
#ifdef WITHOUT_ADOPTED_ID
#define IS_ADOPTED(p, k) (shard[k].write != 0 && p.former == k && p.adopted != 0)
#else
#define IS_ADOPTED(p, k) (shard[k].write != 0 && p.former == k && p.adopted == shard[k].write)
#endif
#ifdef WITHOUT_CATCHING_UP
#define HAS_CAUGHT_UP(k) true
#else
#define HAS_CAUGHT_UP(k) !IS_ADOPTED(MINE, k)
#endif
#define CAN_PULL(k) (k <= SHARDS && LEADS && MINE.merging && !MERGED && k != n && HAS(LINEAGE(MINE), k) \
                     && !HAS(ME.pulled | dead, k) && HANDS_OVER(k) && HAS_CAUGHT_UP(k))

#ifdef WITHOUT_DRAINING_WRITES
#define DRAINED true
#else
#define DRAINED (ME.write == 0)
#endif
#define CAN_FILL (MINE.incoming != NONE && (!MINE.merging || MERGED))
#define CAN_MOVE (ME.frozen && DRAINED)
#define RECEIVER (MINE.target != NONE -> MINE.target : MINE.incoming)
#define TRANSFER_EPOCH(p) (p.target != NONE -> p.since : p.epoch)

#ifdef WITHOUT_TRANSFER_EPOCH
#define EXPECTS_PAGES (MINE.incoming == n || MINE.target == n)
#define MISSED_PAGES ME.retained_copy
#define IN_TIME true
#else
#define EXPECTS_PAGES ((MINE.incoming == n || MINE.target == n) && TRANSFER_EPOCH(MINE) == pages.epoch)
#define MISSED_PAGES (ME.retained_copy || ME.view > pages.epoch)
#define IN_TIME (shard[RECEIVER].view <= ME.view)
#endif
#ifdef WITHOUT_WAIT_BEFORE_FILLED
#define MAY_ASK (WAITED || !MINE.merging)
#else
#define MAY_ASK WAITED
#endif
#ifdef WITHOUT_REQUEST_EPOCH
#define ASKS_IN_TIME true
#else
#define ASKS_IN_TIME (ME.view == top)  /* The directory ignores any other request. */
#endif
#ifdef WITHOUT_VERDICT
#define MAY_THAW true
#else
#define MAY_THAW !ME.asked
#endif
#ifdef WITHOUT_KEEPING_NAMED_RETAINED_COPY
#define NEEDED HAS(LINEAGE(NOW), n)
#else
#define NEEDED HAS(LINEAGE(NOW) | COPIES(NOW), n)
#endif

inline store(k, new_version, new_content, new_records) {
  if
#ifndef WITHOUT_VERSION_ORDER
  :: new_version <= shard[k].version
#endif
  :: else -> shard[k].version = new_version; shard[k].content = new_content
  fi;
  shard[k].records = shard[k].records | new_records
}

inline discard() {
  ME.content = 0; ME.records = 0; ME.version = 0; ME.dirty = false; ME.taken = 0
}

inline forget_operation() {
  ME.frozen = false; ME.gave_up = false; ME.copied = false; ME.asked = false; ME.pulled = 0;
  ME.compared = false; ME.matched = false; ME.comparing = NONE; ME.lacking = false
}

inline drop_pages() {
  pages.from = NONE; pages.to = NONE; pages.epoch = 0; pages.content = 0; pages.records = 0; pages.version = 0;
  pages.only_version = false
}

/* Saves states: a transfer that its receiver will refuse is as good as gone. */
inline drop_missed_pages() {
  if
  :: pages.to == n && MISSED_PAGES -> drop_pages()
  :: else
  fi
}

inline drop_write() {
  ME.write = 0; ME.write_version = 0; ME.confirmed = 0
}

#define NEXT table[entry]
#define ASSIGNMENT (NEXT.incoming == n -> NEXT.epoch : \
                    ((NEXT.target == n && NEXT.backup != n) || (NEXT.merging && NEXT.primary == n) -> NEXT.since : 0))
#define CAN_HEAR(i) (i <= top && i > ME.view && RUNS(n) && !HAS(table[i].evicted, n) \
                     && HAS(COPIES(table[i]) | table[i].partial_backups | COPIES(MINE) | MINE.partial_backups, n))
#define STILL_PARTIAL_BACKUP (HAS(NEXT.partial_backups & MINE.partial_backups, n) && NEXT.former == MINE.former)
#ifdef WITHOUT_KEEPING_WHEN_REPLACED
#define KEEPS_WITHOUT_ROLE false
#else
#define KEEPS_WITHOUT_ROLE STILL_PARTIAL_BACKUP
#endif
#ifdef WITHOUT_KEEPING_WHEN_REASSIGNED
#define KEEPS_IN_NEW_ROLE false
#else
#define KEEPS_IN_NEW_ROLE STILL_PARTIAL_BACKUP
#endif

#if defined(WITHOUT_WAIT_AFTER_SWAP)
#define NOTICES_PRIMARY_ANEW (MINE.primary != n)
#elif defined(WITHOUT_WAIT_AFTER_MOVE)
#define NOTICES_PRIMARY_ANEW (MINE.primary != n || (MINE.target != NONE && MINE.target == MINE.backup))
#else
#define NOTICES_PRIMARY_ANEW true
#endif

inline hear(entry) {
  if
  :: !HAS(COPIES(table[entry]), n) && !KEEPS_WITHOUT_ROLE -> discard()
#ifndef WITHOUT_DISCARD
  :: ASSIGNMENT != 0 && ASSIGNMENT != ME.assigned && !KEEPS_IN_NEW_ROLE -> discard()
#endif
  :: else
  fi;
  ME.assigned = ASSIGNMENT;
  if
  :: NEXT.primary != n -> drop_write(); ME.waiting = false
  :: NEXT.primary == n && NEXT.primary_since != MINE.primary_since && !(MINE.target == n && NEXT.primary_since == MINE.since) &&
     NOTICES_PRIMARY_ANEW ->
    ME.waiting = true
  :: else
  fi;
#ifndef WITHOUT_RESEND
  ME.confirmed = (NEXT.epoch == MINE.epoch -> ME.confirmed : 0);
#endif
  forget_operation();
  ME.view = entry;
  drop_missed_pages()
}

/* A comparison ends with the transfer that it belongs to. */
inline end_pull_by(k) {
  if
  :: shard[k].comparing == n -> shard[k].comparing = NONE; shard[k].lacking = false
  :: else
  fi
}

inline become_retained_copy() {
#if RESUMES > 0 && !defined(WITHOUT_FRESH_COMPARISON)
  end_pull_by(3); end_pull_by(4); end_pull_by(SHARDS);
#endif
#ifdef WITHOUT_DROPPING_UNFINISHED
  store(n, ME.write_version, ME.content | ME.write, ME.write);
#endif
#ifndef WITHOUT_SUCCESSOR_WAIT
  ME.expired = EVERYONE;
#endif
#if !ADOPTIONS || defined(WITHOUT_KEEPING_UNFINISHED)
  drop_write();
#endif
  forget_operation();
  ME.retained_copy = true; ME.waiting = false; ME.dirty = false; ME.assigned = 0;
  drop_missed_pages()
}

/* A write may be a patch, and its page may have passed to a successor. */
inline store_adopted() {
  if
#ifndef WITHOUT_BASE_OF_ADOPTED
  :: COUNT(ME.content) + 1 != ME.write_version % 4
#endif
  :: else -> store(n, ME.write_version, ME.content | ME.write, ME.write)
  fi;
  drop_write()
}

inline replicate(k) {
  store(k, ME.write_version, ME.content | ME.write, ME.write);
  shard[k].dirty = true; shard[k].taken = (ADOPTIONS -> ME.write : 0);
  ME.confirmed = ME.confirmed | BIT(k)
}

/* Backups learn at once that the write is finished, which is the most that they may ever assume. */
inline settle(k) {
  shard[k].dirty = shard[k].dirty && !(!ADOPTIONS && HAS(ME.confirmed, k) && THEIRS(k).epoch == MINE.epoch)
}

inline finish_write() {
  store(n, ME.write_version, ME.content | ME.write, ME.write);
  assert(COVERS(ME.content, shown) || COVERS(shown, ME.content));  /* P2, P3: the history never forks. */
  shown = shown | ME.content;
  settle(MINE.backup); settle(MINE.incoming);
  drop_write()
}

inline pull(k) {
  if
#ifndef WITHOUT_PARTIAL_BACKUP_CHECK
  :: HAS(MINE.partial_backups, k) && THEIRS(k).former != MINE.former
#endif
  :: else -> store(n, (ME.comparing == k && !ME.lacking -> 0 : shard[k].version), shard[k].content, shard[k].records)
  fi;
#ifndef WITHOUT_REPLACED_WAIT
  shard[k].expired = shard[k].expired | (IS_REPLACED(k) -> THEIRS(k).evicted : 0);
#endif
  ME.pulled = ME.pulled | BIT(k)
}

/* A return. The successor's retained copies are those of its former shard, and of that shard's. */

#define RETURNING (MINE.merging -> RESUMES > 0 && KEEPS(MINE.incoming) : \
                   MINE.backup == NONE && SUCCEEDS(MINE.incoming, MINE.former))
#define FIRST_RETAINED_COPY ME.predecessor
#define SECOND_RETAINED_COPY shard[ME.predecessor].predecessor
#ifdef WITHOUT_EXACT_VERSION
#define MATCHES(k, wanted) (shard[k].version >= wanted)
#else
#define MATCHES(k, wanted) (shard[k].version == wanted)
#endif
#ifdef WITHOUT_OLD_PAGES_IN_RETURN
#define SUPERSEDED(k) true
#else
#define SUPERSEDED(k) (shard[k].version <= ME.version)
#endif
#ifdef WITHOUT_COMPARING_OLD_EPOCHS
#define LOOKS_UNCHANGED (pages.version / 4 <= THEIRS(ME.predecessor).epoch)
#else
#define LOOKS_UNCHANGED false
#endif

#define NEVER_HEARD(k) (HAS(MINE.partial_backups, k) && THEIRS(k).former != MINE.former)
#ifdef WITHOUT_CHECK_BEFORE_REUSE
#define REUSABLE(k) (KEEPS(n) && HAS(LINEAGE(MINE), k))
#else
#define REUSABLE(k) (KEEPS(n) && HAS(LINEAGE(MINE), k) && !NEVER_HEARD(k))
#endif

inline release(k) {
  if
  :: REUSABLE(k) && SUPERSEDED(k) ->
#ifndef WITHOUT_RECORDS_WITH_PAGE
    ME.records = ME.records | (shard[k].version <= ME.version -> shard[k].records : 0); shard[k].records = 0;
#endif
    shard[k].version = 0; shard[k].content = 0
  :: else
  fi
}

/* The page changes hands, so the retained copy no longer has it. */
inline reuse(k, wanted) {
  if
  :: REUSABLE(k) && (MATCHES(k, wanted) || LOOKS_UNCHANGED) -> store(n, shard[k].version, shard[k].content, 0)
  :: else
  fi;
  release(k)
}

inline receive_version() {
  reuse(FIRST_RETAINED_COPY, pages.version); reuse(SECOND_RETAINED_COPY, pages.version);
  if
  :: RUNS(pages.from) && THEIRS(pages.from).epoch == pages.epoch ->
    shard[pages.from].compared = true; shard[pages.from].matched = ME.version >= pages.version || LOOKS_UNCHANGED
  :: else
  fi;
  drop_pages()
}

/* A merge whose primary keeps what it has pulls in two steps, and pages may change hands in between. */
#define COMPARES (RESUMES > 0 && KEEPS(n))
#define OFFERED(k) (NEVER_HEARD(k) -> 0 : shard[k].version)

inline compare_source(k) {
  offered = OFFERED(k);
  reuse(FIRST_RETAINED_COPY, offered); reuse(SECOND_RETAINED_COPY, offered);
  ME.comparing = k; ME.lacking = ME.version < offered;
  offered = 0
}

inline pull_differences(k) {
  pull(k);
  release(FIRST_RETAINED_COPY); release(SECOND_RETAINED_COPY);
  ME.comparing = NONE; ME.lacking = false
}

inline send_pages() {
  drop_pages();
  pages.from = n; pages.to = RECEIVER;
  pages.epoch = TRANSFER_EPOCH(MINE);
  if
  :: RETURNING && !ME.compared -> pages.only_version = true; pages.version = ME.version
  :: ME.matched || RECEIVER == MINE.backup
  :: else -> pages.version = ME.version; pages.content = ME.content
  fi;
#if defined(WITHOUT_RECORDS_OF_MATCHES)
  pages.records = (pages.only_version || ME.matched -> 0 : ME.records)
#elif !defined(WITHOUT_RECORDS_IN_TRANSFER)
  pages.records = (pages.only_version -> 0 : ME.records)
#endif
}

inline receive_pages() {
  store(n, pages.version, pages.content, pages.records);
  release(FIRST_RETAINED_COPY); release(SECOND_RETAINED_COPY);
  assert(COVERS(ME.content, ME.records));  /* P7, a fill and a failover before any client could see it. */
  if
  :: RUNS(pages.from) && TRANSFER_EPOCH(THEIRS(pages.from)) == pages.epoch && !shard[pages.from].gave_up ->
    shard[pages.from].copied = true; shard[pages.from].dirty = false
  :: else
  fi;
  drop_pages()
}

/* What a finished merge is about to serve. Checking it now spares the bounds one change and one shard. */
#define NOTHING_EXTRA(k) (THEIRS(k).epoch != MINE.epoch || COVERS(ME.records, shard[k].records))
#define SOUND (COVERS(ME.content, shown) && ME.records == ME.content && NOTHING_EXTRA(MINE.incoming))
#define TRY_HEAR(i) d_step { CAN_HEAR(i) -> hear(i) }
#define TRY_PULL(k) d_step { CAN_PULL(k) && (ME.comparing == NONE || ME.comparing == k) -> \
  if \
  :: !COMPARES -> pull(k) \
  :: COMPARES && ME.comparing == NONE -> compare_source(k) \
  :: else -> pull_differences(k) \
  fi }

proctype server(byte n) {
  byte offered;
end:
  do
  :: d_step { SERVES && LEASED && (ME.content != shown || ME.records != ME.content) ->
       assert(COVERS(ME.content, shown));      /* P1, P6: a read is never old. */
       assert(ME.records == ME.content);       /* P7: a resend is told the truth. */
       shown = ME.content }
  :: d_step { LEADS && ME.view == top && MINE.merging && MERGED && !SOUND -> assert(SOUND) }
  :: d_step { TAKES_WRITES && ME.write == 0 && writes < WRITES ->
       writes++; ME.write = BIT(writes);
#ifdef WITHOUT_EPOCH_IN_VERSION
       ME.write_version = COUNT(ME.content) + 1
#else
       ME.write_version = 4 * MINE.epoch + COUNT(ME.content) + 1
#endif
     }
  :: d_step { TAKES_WRITE(MINE.backup) -> replicate(MINE.backup) }
  :: d_step { TAKES_WRITE(MINE.incoming) -> replicate(MINE.incoming) }
  :: d_step { LEADS && ME.write != 0 && FINISHED -> finish_write() }

  :: TRY_HEAR(2) :: TRY_HEAR(3) :: TRY_HEAR(4) :: TRY_HEAR(5) :: TRY_HEAR(6) :: TRY_HEAR(7) :: TRY_HEAR(8)
  :: d_step { LEADS && ME.waiting -> ME.waiting = false;
#ifndef WITHOUT_REFUSING_EVICTED
       ME.expired = MINE.evicted
#endif
     }
  :: d_step { RUNS(n) && HAS(evicted, n) -> become_retained_copy() }
  :: d_step { ME.retained_copy && IS_ADOPTED(NOW, n) -> store_adopted() }
  :: d_step { ME.retained_copy && !ME.freed && !NEEDED -> discard(); ME.freed = true }
  :: TRY_PULL(1) :: TRY_PULL(2) :: TRY_PULL(3) :: TRY_PULL(4) :: TRY_PULL(5)

  :: d_step { LEADS && MINE.target != NONE && !ME.frozen && !ME.gave_up -> ME.frozen = true }
  :: d_step { LEADS && CANCELS && ME.frozen && MAY_THAW -> ME.frozen = false; ME.copied = false; ME.gave_up = true }
  :: d_step { LEADS && !ME.copied && (CAN_FILL || CAN_MOVE) && RUNS(RECEIVER) && IN_TIME -> send_pages() }
  :: d_step { RUNS(n) && pages.to == n && EXPECTS_PAGES && !pages.only_version -> receive_pages() }
  :: d_step { RUNS(n) && pages.to == n && EXPECTS_PAGES && pages.only_version -> receive_version() }
  :: d_step { LEADS && ME.copied && !ME.asked && MAY_ASK && ASKS_IN_TIME ->
       ME.asked = true; request_from = n; request_is_publish = MINE.target != NONE }
  od
}
