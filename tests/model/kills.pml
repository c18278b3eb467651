/* Memory that outlives its process. One page takes two additions while its backup moves from B to C. Then its
 * primary, A, is evicted. B goes on with C or alone, and A's server comes back as S.
 *
 * A handler is a series of stores, and a server may be killed after any of them. In every state the model also
 * asks what would follow if all the rest were killed at once: each recovers its memory, a merge takes each
 * choice of sources, and both writes are sent again.
 */

#define A 0
#define B 1
#define C 2
#define S 3
#define NONE 4

/* A page is its epoch, its count, and a bit for each write in it. So the newer of two is the greater. */
#define WRITES_IN(p) ((p) & 3)
#define AFTER(p, w) (epoch << 4 | ((p) & 12) + 4 | WRITES_IN(p) | (w))
#define TORN 255

/* The table. Epoch 0 has two whole copies, 1 follows the eviction, 2 appoints S, and 3 follows its fill. */
byte epoch, primary = A, backup = B, incoming = C;
bit adopted, c_is_listed;

/* Each shard's memory. `ghost` is a page that C has given back, and whose stamp is still there. */
byte page[4], records[4], redo_page[4], redo_records[4], ghost;
bit armed[4], is_void[4], c_has_note, stamp_names_a;
/* How many writes A has made drafts of, and what those make that B can adopt. */
byte drafted, adoptable, adoptable_records;

/* What dies with a process: how far its handler has got, and a primary's queue of writes. */
byte step[5], hearing, made[2], write[2], ordered, taken[5];
bit killed[4], is_filled;

/* What clients know. The client of write 1 may be fenced. */
byte shown;
bit fenced, damaged;

byte i, w, merged, merged_records;

#ifdef WITHOUT_RECORD_IN_CHANGE
#define RECORDS(x) records[x]
#else
#define RECORDS(x) (records[x] | (armed[x] -> redo_records[x] : 0))
#endif
/* Whether A's memory has the draft of a write that B has taken. */
#ifdef WITHOUT_DRAFT_UNTIL_STORED
#define IS_DRAFT(k) (taken[B] > k && drafted > k && taken[A] <= k)
#else
#define IS_DRAFT(k) (taken[B] > k && drafted > k && !HAS_STORED(A, k))
#endif
#define STAMPED(x) (armed[x] -> redo_page[x] : page[x])
#define PAGE(x) (x == C && ghost > STAMPED(x) -> ghost : \
                 (stamp_names_a && (x == A || x == S) -> (x == A -> STAMPED(S) : 0) : STAMPED(x)))
#define IS_READY(x) (!killed[x] && step[x] == 0 && (x != C || epoch == 0 || hearing == 3))
#define HAS_STORED(x, k) (x == NONE || taken[x] > (k) + 1 || (taken[x] > (k) && step[x] == 0))

inline begin_change(x, p, r) {
  redo_page[x] = (p >> 2 >= page[x] >> 2 -> p : page[x]); redo_records[x] = r; step[x] = 1;
#ifdef WITHOUT_PAGE_IN_CHANGE
  records[x] = records[x] | r
#endif
}

inline store(x) {
  if
#ifdef WITHOUT_REDO
  :: step[x] == 1
  :: step[x] == 3 -> page[x] = redo_page[x]; records[x] = records[x] | redo_records[x]
#else
  :: step[x] == 1 -> armed[x] = true
  :: step[x] == 3 -> page[x] = redo_page[x]
#endif
  :: step[x] == 2 -> page[x] = TORN
  :: step[x] == 4 -> records[x] = records[x] | redo_records[x];
     armed[x] = false; redo_page[x] = 0; redo_records[x] = 0
  fi;
  step[x] = (step[x] + 1) % 5
}

inline forget_unfinished() {
  adoptable = (IS_DRAFT(1) -> made[1] : (IS_DRAFT(0) -> made[0] : 0));
  adoptable_records = (IS_DRAFT(0) -> write[0] : 0) | (IS_DRAFT(1) -> write[1] : 0);
  drafted = 0; ordered = 0; made[0] = 0; made[1] = 0; write[0] = 0; write[1] = 0;
  taken[A] = 0; taken[B] = 0; taken[C] = 0
}

inline pull(x) {
  merged = (PAGE(x) > merged -> PAGE(x) : merged); merged_records = merged_records | RECORDS(x)
}

/* One torn page can be mended, so it is not judged. */
inline judge() {
  if
  :: merged != TORN ->
     assert((shown & ~merged) == 0);
     assert(!(fenced && (merged & 1)));
     /* Or a resend would land twice, or be answered from the record of a lost write. */
     assert(merged_records == WRITES_IN(merged))
  :: else
  fi;
  merged = 0; merged_records = 0
}

inline kill_all_and_merge() {
  assert(!(epoch == 0 && PAGE(A) == TORN && PAGE(B) == TORN));
  if
  :: !is_void[B] -> pull(B); judge()
  :: else
  fi;
  if
  :: !is_void[A] && epoch == 3 -> pull(S); judge()
  :: !is_void[A] && epoch < 3 && !(c_is_listed && is_void[C]) -> pull(A); pull(S);
     if
     :: adopted -> merged = (adoptable > merged -> adoptable : merged);
        merged_records = merged_records | adoptable_records
     :: else
     fi;
     if
     :: c_has_note -> pull(C)
     :: else
     fi;
     judge()
  :: else
  fi
}

active proctype pool() {
end:
  do
  :: d_step { kill_all_and_merge() }
  :: atomic { select(i : A .. S);
       if
       :: d_step { !killed[i] && step[i] != 0 -> store(i) }
       :: d_step { (i == backup || i == incoming) && IS_READY(i) && taken[i] < ordered ->
            begin_change(i, made[taken[i]], write[taken[i]]); taken[i]++ }
       :: i != S || epoch >= 2 -> killed[i] = true
       :: d_step { killed[i] && !damaged && !armed[i] && (i != A || epoch < 2) -> damaged = true; page[i] = 0;
#ifndef WITHOUT_DIGEST
            is_void[(i == S -> A : i)] = true
#endif
          }
       /* A copy from before the writes is put back. Its digest is right. */
       :: d_step { killed[i] && !damaged && i == B -> damaged = true;
#ifndef WITHOUT_COUNTERFOIL
            is_void[B] = STAMPED(B) != 0 || RECORDS(B) != 0;
#endif
            page[B] = 0; records[B] = 0; armed[B] = false }
       :: skip
       fi;
       i = 0 }

  /* The primary orders a write, finishes one, answers, and fills. */
  :: atomic { IS_READY(primary) && (backup != NONE || (is_filled && step[incoming] == 0)) && ordered < 2 ->
       select(w : 1 .. 2);
       if
       :: d_step { ((records[primary] | write[0] | fenced) & w) == 0 -> write[ordered] = w;
            made[ordered] = AFTER((ordered > 0 -> made[0] : page[primary]), w); ordered++;
#ifndef WITHOUT_DRAFT_BEFORE_SENDING
            drafted = (epoch == 0 -> ordered : 0)
#endif
          }
       :: else
       fi;
       w = 0 }
  :: d_step { epoch == 0 && IS_READY(A) && drafted < ordered -> drafted++ }
  :: d_step { IS_READY(primary) && taken[primary] < ordered && HAS_STORED(backup, taken[primary]) &&
       HAS_STORED(incoming, taken[primary]) ->
       begin_change(primary, made[taken[primary]], write[taken[primary]]); taken[primary]++ }
  :: d_step { IS_READY(primary) && (backup != NONE || adopted || (is_filled && step[incoming] == 0)) ->
       shown = shown | WRITES_IN(page[primary]) }
  :: d_step { backup == NONE && incoming != NONE && IS_READY(B) && IS_READY(incoming) && !is_filled ->
       begin_change(incoming, page[B], records[B]); is_filled = true }

  /* C hears that it is to start again as a partial backup. */
  :: d_step { c_is_listed && !killed[C] && step[C] == 0 && hearing < 3 -> hearing++;
       if
       :: hearing == 1 -> records[C] = 0;
#ifdef WITHOUT_DISCARDING_FIRST
          c_has_note = true
#endif
       :: hearing == 2 ->
#ifdef WITHOUT_FREEING_AT_ONCE
          ghost = page[C];
#endif
          page[C] = 0
       :: hearing == 3 -> c_has_note = true
       fi }

  /* The page passes from A's retained copy to S, with its records, in one change. */
  :: d_step { epoch == 2 && IS_READY(S) && page[S] < page[A] && page[A] == page[B] ->
       page[S] = page[A]; records[S] = records[S] | records[A]; page[A] = 0; records[A] = 0;
#ifdef WITHOUT_STORED_OWNER
       stamp_names_a = true
#endif
     }

  /* The directory. */
  :: atomic { epoch == 0 && ((step[A] == 0 && drafted == ordered) || killed[A]) -> epoch = 1; primary = B; backup = NONE;
       forget_unfinished();
       if
       :: c_is_listed = true
       :: incoming = NONE
       fi }
  :: d_step { epoch == 1 && incoming == NONE && IS_READY(B) -> adopted = true }
  :: d_step { epoch == 1 && !is_void[A] && STAMPED(A) != TORN && (incoming == NONE || step[C] == 0 || killed[C]) ->
       epoch = 2; incoming = S; is_filled = false; taken[S] = taken[B];
       page[A] = STAMPED(A); records[A] = RECORDS(A); armed[A] = false }
  :: d_step { epoch == 2 && is_filled && IS_READY(S) -> epoch = 3; backup = S; incoming = NONE }
#ifdef WITHOUT_NEW_ID
  :: d_step { epoch == 0 && killed[A] && step[A] == 0 && !damaged -> killed[A] = false; forget_unfinished() }
#endif
  od
}
