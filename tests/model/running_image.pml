/* One of a page's primary, its backup and a move's target resumes an image of any earlier moment, however recent.
 * The backup has the trails of the other two. A link may break, or outlast the image with what is on its way.
 * A footprint's history is 0 before the image, 1 in the future that is lost, and 2 afterwards.
 *
 * A shard that has not gone back must never think so. No read is old, no two writes are acknowledged with one version,
 * none is stored after its client's fence, and a backup that has heard its primary since has every write. */

#define PRIMARY 0
#define TARGET 1
#define BACKUP 2

#define NOTHING 0
#define WRITE 1
#define PING 2

typedef Shard {
  byte version, write; /* Of the stored page. */
  byte unfinished;
  bool is_sent, is_linked, has_left;
  byte printed, confirmed, history[PRINTS + 1];
  byte granted; /* The number of the last Ping that was answered. */
  bool holds; /* A receipt, a Publish or a Report, until a Ping after `held_at` is answered. */
  byte held_at;
  bool is_frozen, knows_fence;
  byte chunk_history;
  byte read, read_at; /* 1: it wants a grant. 2: it has the backup's word. */
  bool read_awaits_write
};
typedef Message { byte kind, number, history, follows, version, write, heard, heard_history };

Shard shard[3], image;
byte heard[2], heard_history[2], image_heard[2], image_heard_history[2];
Message request[2], answer[2], chunk, receipt, attested;
byte victim, era, writes, acknowledged, owner[WRITES + 1], floor;
bool is_closed[2]; /* By the backup. */
bool has_read, is_published, is_fenced, backup_has_heard_since;

#define S shard[me]
#define B shard[BACKUP]
#define HISTORY (me == victim -> era : 0)
#define MAY_SEND (!S.has_left && S.is_linked && request[me].kind == NOTHING && S.printed < PRINTS)

#ifdef WITHOUT_HISTORY
#define SAME(a, b) true
#else
#define SAME(a, b) (a == b)
#endif
#define IS_OWN(number, h) (number <= S.printed && SAME(S.history[number], h))

inline clear(slot) {
  slot.kind = NOTHING; slot.number = 0; slot.history = 0; slot.follows = 0; slot.version = 0; slot.write = 0; slot.heard = 0;
  slot.heard_history = 0
}

inline copy(to, from) {
  to.version = from.version; to.write = from.write; to.unfinished = from.unfinished; to.is_sent = from.is_sent;
  to.is_linked = from.is_linked; to.printed = from.printed; to.confirmed = from.confirmed; to.granted = from.granted;
  to.holds = from.holds; to.held_at = from.held_at; to.is_frozen = from.is_frozen; to.knows_fence = from.knows_fence;
  to.chunk_history = from.chunk_history; to.read = from.read; to.read_at = from.read_at;
  to.read_awaits_write = from.read_awaits_write;
  for (i : 0 .. PRINTS) { to.history[i] = from.history[i] }
  i = 0
}

inline leave(who) { assert(who == victim && era == 2); shard[who].has_left = true }

inline confirm(named, its_history) {
#ifdef WITHOUT_CONFIRMING
  skip
#else
  if
  :: named < S.confirmed -> skip
  :: named >= S.confirmed && IS_OWN(named, its_history) -> S.confirmed = named
  :: else -> leave(me)
  fi
#endif
}

inline extend(its_kind) {
  request[me].kind = its_kind; request[me].follows = S.history[S.printed];
  S.printed++; S.history[S.printed] = HISTORY;
  request[me].number = S.printed; request[me].history = HISTORY
}

inline has_heard_primary() {
  if :: me == PRIMARY && era == 2 -> backup_has_heard_since = true :: else fi
}

inline take_request() {
  if
#ifndef WITHOUT_SEEING_GAPS
  :: request[me].number > heard[me] + 1 -> leave(BACKUP)
#endif
#ifndef WITHOUT_FOLLOWING
  :: request[me].number <= heard[me] ||
     (request[me].number == heard[me] + 1 && !SAME(request[me].follows, heard_history[me])) ->
     assert(era == 2); is_closed[me] = true
#endif
  :: else ->
     heard[me] = request[me].number; heard_history[me] = request[me].history;
     has_heard_primary();
     if
     :: request[me].kind == WRITE && request[me].version > B.version ->
        assert(!is_fenced);
        B.version = request[me].version; B.write = request[me].write
     :: else
     fi;
     answer[me].kind = request[me].kind; answer[me].number = request[me].number;
     answer[me].version = request[me].version;
     answer[me].heard = heard[me]; answer[me].heard_history = heard_history[me]
  fi;
  clear(request[me])
}

inline take_answer() {
  confirm(answer[me].heard, answer[me].heard_history);
  if
  :: !S.has_left && answer[me].kind == PING -> S.granted = answer[me].number
  :: !S.has_left && answer[me].kind == WRITE && S.unfinished != 0 && answer[me].version == S.version + 1 ->
     S.version++; S.write = S.unfinished; S.unfinished = 0; S.read_awaits_write = false;
     assert(owner[S.version] == 0 || owner[S.version] == S.write);
     owner[S.version] = S.write;
     acknowledged = (S.version > acknowledged -> S.version : acknowledged)
  :: else
  fi;
  clear(answer[me])
}

inline redial() {
  clear(request[me]); clear(answer[me]);
  S.is_sent = false; S.is_linked = false; is_closed[me] = false;
  if
#ifndef WITHOUT_CHECKING_HELLOS
  :: S.confirmed > heard[me] -> leave(BACKUP)
  :: S.confirmed <= heard[me] && !IS_OWN(heard[me], heard_history[me]) -> leave(me)
#endif
  :: else -> heard[me] = S.printed; heard_history[me] = S.history[S.printed]; S.is_linked = true; has_heard_primary()
  fi
}

inline hold() { S.holds = true; S.held_at = S.printed }
#define IS_ANCHORED (S.granted > S.held_at)

#ifdef WITHOUT_FRESH_WORD
#define HAS_WORD (S.read == 2 || (S.read == 1 && S.granted > 0))
#else
#define HAS_WORD (S.read == 2 || (S.read == 1 && S.granted > S.read_at))
#endif
#ifdef WITHOUT_AWAITING_WRITES
#define AWAITS_WRITE false
#else
#define AWAITS_WRITE S.read_awaits_write
#endif
#define SERVES (!S.has_left && (me == PRIMARY -> !S.is_frozen : is_published))

inline take_read(how) { S.read = how; S.read_at = S.printed; S.read_awaits_write = S.unfinished != 0 }

inline act() {
  if
  :: d_step { MAY_SEND -> extend(PING) }
  :: d_step { request[me].kind != NOTHING && answer[me].kind == NOTHING && !B.has_left && !is_closed[me] -> take_request() }
  :: d_step { answer[me].kind != NOTHING && !S.has_left -> take_answer() }
  :: d_step { !S.has_left && !B.has_left -> redial() }
  /* One read, which is called after the image has been resumed. */
  :: d_step { era == 2 && !has_read && SERVES -> has_read = true; floor = acknowledged; take_read(1) }
  :: d_step {
       era == 2 && !has_read && !B.has_left -> has_read = true; floor = acknowledged;
       attested.kind = PING; attested.number = me; attested.heard = heard[me]; attested.heard_history = heard_history[me]
     }
  :: d_step {
       attested.kind != NOTHING && attested.number == me && SERVES ->
       confirm(attested.heard, attested.heard_history); take_read(2); clear(attested)
     }
  :: d_step {
       SERVES && HAS_WORD && !AWAITS_WRITE ->
       assert(S.version >= floor && S.write == owner[S.version]); S.read = 0; S.read_at = 0
     }
  fi
}

#ifdef WITHOUT_ANCHORING_RECEIPTS
#define MAY_SEND_RECEIPT true
#else
#define MAY_SEND_RECEIPT IS_ANCHORED
#endif
#ifdef WITHOUT_ANCHORING_PUBLISH
#define MAY_PUBLISH true
#else
#define MAY_PUBLISH IS_ANCHORED
#endif
#ifdef WITHOUT_ANCHORING_REPORTS
#define MAY_REPORT true
#else
#define MAY_REPORT IS_ANCHORED
#endif
#ifdef WITHOUT_HISTORY_IN_RECEIPTS
#define IS_OWN_RECEIPT true
#else
#define IS_OWN_RECEIPT (receipt.history == S.chunk_history)
#endif

active proctype primary() {
  byte me = PRIMARY;
end:
  do
  :: act()
  :: d_step {
       !S.has_left && S.unfinished == 0 && !S.is_frozen && !S.knows_fence && writes < WRITES ->
       writes++; S.unfinished = writes; S.is_sent = false
     }
  :: d_step {
       MAY_SEND && S.unfinished != 0 && !S.is_sent ->
       extend(WRITE); request[me].version = S.version + 1; request[me].write = S.unfinished; S.is_sent = true
     }
  :: d_step {
       MOVES && !S.has_left && !S.is_frozen && S.unfinished == 0 ->
       S.is_frozen = true; S.chunk_history = HISTORY;
       chunk.kind = WRITE; chunk.version = S.version; chunk.write = S.write; chunk.history = HISTORY
     }
  :: d_step { receipt.kind != NOTHING && S.is_frozen && IS_OWN_RECEIPT && !S.has_left -> hold(); clear(receipt) }
  :: d_step { MOVES && S.holds && MAY_PUBLISH && !S.has_left -> is_published = true }
  :: d_step { FENCES && !S.knows_fence && !S.has_left -> S.knows_fence = true; hold() }
  :: d_step { FENCES && S.holds && MAY_REPORT && S.unfinished == 0 && !S.has_left -> is_fenced = true }
  od
}

active proctype target() {
  byte me = TARGET;
end:
  MOVES;
end_of_loop:
  do
  :: act()
  :: d_step {
       chunk.kind != NOTHING && !S.has_left && !S.holds ->
       if :: chunk.version > S.version -> S.version = chunk.version; S.write = chunk.write :: else fi;
       S.chunk_history = chunk.history; hold(); clear(chunk)
     }
  :: d_step {
       S.holds && MAY_SEND_RECEIPT && !S.has_left ->
       receipt.kind = WRITE; receipt.history = S.chunk_history; S.holds = false; S.held_at = 0
     }
  od
}

active proctype hypervisor() {
  byte i;
  atomic {
    if :: victim = PRIMARY :: MOVES -> victim = TARGET :: !MOVES && !FENCES -> victim = BACKUP fi;
    d_step {
      era = 1; copy(image, shard[victim]);
      image_heard[PRIMARY] = heard[PRIMARY]; image_heard_history[PRIMARY] = heard_history[PRIMARY]
    }
  }
  d_step {
    era = 2; copy(shard[victim], image);
    if
    :: victim == BACKUP -> heard[PRIMARY] = image_heard[PRIMARY]; heard_history[PRIMARY] = image_heard_history[PRIMARY]
    :: else
    fi
  }
  /* The backup takes over. */
end:
  d_step {
    !B.has_left && (victim != BACKUP || backup_has_heard_since) ->
    assert(B.version >= acknowledged && (owner[B.version] == 0 || owner[B.version] == B.write))
  }
}
