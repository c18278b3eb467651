/* A client times out and comes back under new ids, while an operator may fence it by its first.
 *
 * One shard hears of the table late. An attempt that has been sent may arrive at any time and more than once,
 * and so may the client's first Enrol. The directory's answers come late or never, the first one too.
 */

#define NONE 0
#define LIVE 1
#define TIMED_OUT 2
#define RETIRED 3

/* The table. Every record has this client's nonce. */
byte state[IDS + 1], first[IDS + 1], newest = 1;
bit fencing, fenced;
bit kept;   /* The nonce is among those that the table keeps. */
bit shown;  /* The leader has seen that the client knows an id. */

/* The shard. */
byte heard[IDS + 1], record[IDS + 1];
bit settled;
byte landed;   /* The number of the last write to land. */

/* The client, and what is on its way. `sent` has a bit for each write that was sent under an id. */
byte id, written, sent[IDS + 1], answer = 1;
bit in_doubt;

byte i, found;

#ifdef WITHOUT_FENCING_TIMED_OUT
#define IS_STRUCK(h) (state[h] == LIVE)
#else
#ifdef WITHOUT_FENCING_LATER_IDS
#define IS_STRUCK(h) (h == 1)
#else
#define IS_STRUCK(h) (state[h] != NONE)
#endif
#endif

#ifdef WITHOUT_CHECKING_FIRST_ID
#define IS_OWN(h, named) true
#else
#define IS_OWN(h, named) (named == 0 || first[h] <= named)
#endif

/* Leaves the client's live id in `found`, or zero if it is refused. */
inline enrol(named) {
  found = 0;
  for (i : 1 .. IDS) {
    if
    :: state[i] == LIVE || state[i] == TIMED_OUT -> found = i
    :: else
    fi
  }
  if
  :: (named == 0 && kept) || (found != 0 && !IS_OWN(found, named)) -> found = 0
  :: else ->
     if
     :: state[found] != LIVE && (found != 0 || named == 0) ->
        newest++; state[newest] = LIVE; first[newest] = (found != 0 -> first[found] : newest); found = newest
     :: else
     fi
  fi
}

active proctype directory() {
  d_step { state[1] = LIVE; first[1] = 1 }
end:
  do
  :: d_step { state[newest] == LIVE -> state[newest] = TIMED_OUT }
  :: d_step { newest > 0 && newest < IDS && state[1] != NONE -> enrol(id); assert(found != 0 || fencing);
       answer = found; found = 0; i = 0 }
  :: d_step { newest < IDS -> enrol(0); found = 0; i = 0 }
  :: d_step { id != 0 -> shown = !shown }   /* A new leader has not seen it. */
  :: d_step { !fencing -> fencing = true; settled = false;
#ifndef WITHOUT_KEEPING_NONCES
       kept = !shown;
#endif
       for (i : 1 .. IDS) {
         if
         :: IS_STRUCK(i) -> state[i] = RETIRED
         :: else
         fi
       }
       i = 0 }
  :: d_step { fencing && settled -> fenced = true }
  od
}

active proctype shard() {
  byte writer, write;
end:
  do
  :: d_step { settled = true;
       for (i : 1 .. IDS) {
         heard[i] = state[i];
         record[i] = (state[i] == LIVE -> record[i] : 0)
       }
       i = 0 }
  :: atomic { select(writer : 1 .. IDS); select(write : 1 .. WRITES);
       if
       :: heard[writer] == LIVE && (sent[writer] >> write & 1) && write > record[writer] ->
          /* At most once, never after a later write, and never after the fence. */
          assert(write > landed && !fenced);
          landed = write; record[writer] = write
       :: else
       fi;
       writer = 0; write = 0 }
  od
}

active proctype client() {
end:
  do
  :: d_step { written < WRITES -> written++; in_doubt = true }
  :: d_step { in_doubt -> sent[id] = sent[id] | 1 << written }
  :: d_step { answer > id -> id = answer;
#ifndef WITHOUT_ABANDONING_DOUBTS
       in_doubt = false
#endif
     }
  od
}
