/* A node: the "Nodes" and "Moves" sections of docs/protocol.md. */

#define RUNS(k) (!node[k].remnant && !HAS(dead, k))
#define LEADS (RUNS(n) && MINE.primary == n)
#define REPLICAS (BIT(MINE.backup) | BIT(MINE.incoming))
#define THEIRS(k) table[node[k].view]

/* When a primary serves. */

#ifdef WITHOUT_MERGE_FIRST
#define WHOLE true
#else
#define WHOLE !MINE.merging
#endif
#ifdef WITHOUT_COPY_OF_UNFINISHED
#define CLEAN true
#else
#define CLEAN !ME.dirty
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
#define SERVES (LEADS && WHOLE && CLEAN && WAITED && THAWED)

/* A grant lasts as long as the rules allow: until its giver has waited it out. */
#define LEASE_FROM(k) (k == NONE || !HAS(node[k].expired, n))
#if defined(WITHOUT_READ_LEASE)
#define LEASED true
#elif defined(WITHOUT_LEASE_FROM_INCOMING)
#define LEASED LEASE_FROM(MINE.backup)
#else
#define LEASED (LEASE_FROM(MINE.backup) && LEASE_FROM(MINE.incoming))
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

#ifdef WITHOUT_PULLING_INCOMING
#define FROM_KEEPER HAS(ME.pulled, MINE.keeper)
#else
#define FROM_KEEPER COVERS(ME.pulled, BIT(MINE.keeper) | (BIT(MINE.incoming) & MINE.witnesses))
#endif
#ifdef WITHOUT_SOLO
#define KEEPER_CANNOT_READ true
#else
#define KEEPER_CANNOT_READ (!MINE.solo || HAS(dead, MINE.keeper))
#endif
#ifdef WITHOUT_ELDER
#define OTHER_SOURCES MINE.witnesses
#else
#define OTHER_SOURCES (BIT(MINE.elder) | MINE.witnesses)
#endif
#define MERGED (FROM_KEEPER || (COVERS(ME.pulled | BIT(n), OTHER_SOURCES) && KEEPER_CANNOT_READ))

#ifdef WITHOUT_RELIEVED_EPOCH
#define KNOWS_OF_MERGE(k) true
#else
#define KNOWS_OF_MERGE(k) (THEIRS(k).epoch == MINE.epoch)
#endif
#define IS_RELIEVED(k) (HAS(MINE.witnesses, k) && !HAS(MINE.evicted, k))
#ifdef WITHOUT_HEIR
#define HANDS_OVER(k) true
#else
#define HANDS_OVER(k) (node[k].remnant || (IS_RELIEVED(k) && KNOWS_OF_MERGE(k)))
#endif
#define CAN_PULL(k) (k <= NODES && LEADS && MINE.merging && !MERGED && k != n && HAS(LINEAGE(MINE), k) \
                     && !HAS(ME.pulled | dead, k) && HANDS_OVER(k))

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
#define MISSED_PAGES ME.remnant
#define IN_TIME true
#else
#define EXPECTS_PAGES ((MINE.incoming == n || MINE.target == n) && TRANSFER_EPOCH(MINE) == pages.epoch)
#define MISSED_PAGES (ME.remnant || ME.view > pages.epoch)
#define IN_TIME (node[RECEIVER].view <= ME.view)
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
#ifdef WITHOUT_KEEPING_NAMED_REMNANT
#define NEEDED HAS(LINEAGE(NOW), n)
#else
#define NEEDED HAS(LINEAGE(NOW) | COPIES(NOW), n)
#endif

inline store(k, new_version, new_content, new_records) {
  if
#ifndef WITHOUT_VERSION_ORDER
  :: new_version <= node[k].version
#endif
  :: else -> node[k].version = new_version; node[k].content = new_content
  fi;
  node[k].records = node[k].records | new_records
}

inline discard() {
  ME.content = 0; ME.records = 0; ME.version = 0; ME.dirty = false
}

inline forget_operation() {
  ME.frozen = false; ME.gave_up = false; ME.copied = false; ME.asked = false; ME.pulled = 0;
  ME.compared = false; ME.matched = false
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
                     && HAS(COPIES(table[i]) | table[i].witnesses | COPIES(MINE) | MINE.witnesses, n))
#define STILL_WITNESS (HAS(NEXT.witnesses & MINE.witnesses, n) && NEXT.elder == MINE.elder)
#ifdef WITHOUT_KEEPING_WHEN_RELIEVED
#define KEEPS_WITHOUT_ROLE false
#else
#define KEEPS_WITHOUT_ROLE STILL_WITNESS
#endif
#ifdef WITHOUT_KEEPING_WHEN_REASSIGNED
#define KEEPS_IN_NEW_ROLE false
#else
#define KEEPS_IN_NEW_ROLE STILL_WITNESS
#endif

#ifdef WITHOUT_WAIT_AFTER_SWAP
#define NOTICES_NEW_TENURE (MINE.primary != n)
#else
#define NOTICES_NEW_TENURE true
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
  :: NEXT.primary == n && NEXT.tenure != MINE.tenure && !(MINE.target == n && NEXT.tenure == MINE.since) &&
     NOTICES_NEW_TENURE ->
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

inline become_remnant() {
#ifdef WITHOUT_DROPPING_UNFINISHED
  store(n, ME.write_version, ME.content | ME.write, ME.write);
#endif
#ifndef WITHOUT_HEIR_WAIT
  ME.expired = EVERYONE;
#endif
  drop_write(); forget_operation();
  ME.remnant = true; ME.waiting = false; ME.dirty = false; ME.assigned = 0;
  drop_missed_pages()
}

inline replicate(k) {
  store(k, ME.write_version, ME.content | ME.write, ME.write);
  node[k].dirty = true;
  ME.confirmed = ME.confirmed | BIT(k)
}

/* Backups learn at once that the write is finished, which is the most that they may ever assume. */
inline settle(k) {
  node[k].dirty = node[k].dirty && !(HAS(ME.confirmed, k) && THEIRS(k).epoch == MINE.epoch)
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
#ifndef WITHOUT_WITNESS_CHECK
  :: HAS(MINE.witnesses, k) && THEIRS(k).elder != MINE.elder
#endif
  :: else -> store(n, node[k].version, node[k].content, node[k].records)
  fi;
#ifndef WITHOUT_RELIEVED_WAIT
  node[k].expired = node[k].expired | (IS_RELIEVED(k) -> THEIRS(k).evicted : 0);
#endif
  ME.pulled = ME.pulled | BIT(k)
}

/* A return. The heir's remnants are those of its former node, and of that node's. */

#define RETURNING (!MINE.merging && MINE.backup == NONE && node[MINE.incoming].former != NONE)
#define FIRST_REMNANT ME.former
#define SECOND_REMNANT node[ME.former].former
#ifdef WITHOUT_EXACT_VERSION
#define MATCHES(k) (node[k].version >= pages.version)
#else
#define MATCHES(k) (node[k].version == pages.version)
#endif
#ifdef WITHOUT_OLD_PAGES_IN_RETURN
#define SUPERSEDED(k) true
#else
#define SUPERSEDED(k) (node[k].version <= ME.version)
#endif
#ifdef WITHOUT_COMPARING_OLD_EPOCHS
#define LOOKS_UNCHANGED (pages.version / 4 <= THEIRS(ME.former).epoch)
#else
#define LOOKS_UNCHANGED false
#endif

inline release(k) {
  if
  :: k != NONE && !MINE.merging && HAS(MINE.witnesses, n) && SUPERSEDED(k) ->
#ifndef WITHOUT_RECORDS_WITH_PAGE
    ME.records = ME.records | (node[k].version <= ME.version -> node[k].records : 0); node[k].records = 0;
#endif
    node[k].version = 0; node[k].content = 0
  :: else
  fi
}

/* The page changes hands, so the remnant no longer has it. */
inline reuse(k) {
  if
  :: k != NONE && (MATCHES(k) || LOOKS_UNCHANGED) -> store(n, node[k].version, node[k].content, 0)
  :: else
  fi;
  release(k)
}

inline receive_version() {
  reuse(FIRST_REMNANT); reuse(SECOND_REMNANT);
  if
  :: RUNS(pages.from) && THEIRS(pages.from).epoch == pages.epoch ->
    node[pages.from].compared = true; node[pages.from].matched = ME.version >= pages.version || LOOKS_UNCHANGED
  :: else
  fi;
  drop_pages()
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
  release(FIRST_REMNANT); release(SECOND_REMNANT);
  if
  :: RUNS(pages.from) && TRANSFER_EPOCH(THEIRS(pages.from)) == pages.epoch && !node[pages.from].gave_up ->
    node[pages.from].copied = true; node[pages.from].dirty = false
  :: else
  fi;
  drop_pages()
}

/* What a finished merge is about to serve. Checking it now spares the bounds one change and one node. */
#define NOTHING_EXTRA(k) (THEIRS(k).epoch != MINE.epoch || COVERS(ME.records, node[k].records))
#define SOUND (COVERS(ME.content, shown) && ME.records == ME.content && NOTHING_EXTRA(MINE.incoming))
#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1))
#define TRY_HEAR(i) d_step { CAN_HEAR(i) -> hear(i) }
#define TRY_PULL(k) d_step { CAN_PULL(k) -> pull(k) }

proctype server(byte n) {
end:
  do
  :: d_step { SERVES && LEASED && (ME.content != shown || ME.records != ME.content) ->
       assert(COVERS(ME.content, shown));      /* P1, P6: a read is never old. */
       assert(ME.records == ME.content);       /* P7: a resend is told the truth. */
       shown = ME.content }
  :: d_step { LEADS && ME.view == top && MINE.merging && MERGED && !SOUND -> assert(SOUND) }
  :: d_step { SERVES && ME.write == 0 && writes < WRITES ->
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
  :: d_step { RUNS(n) && HAS(evicted, n) -> become_remnant() }
  :: d_step { ME.remnant && !ME.freed && !NEEDED -> discard(); ME.freed = true }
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
