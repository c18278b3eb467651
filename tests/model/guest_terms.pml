/* The terms on which an agent gives a guest its lease: the guest's standing, and the lease's length.
 *
 * The pool shortens `host_lease` once, from LONG to SHORT. The shard hears of that, and the agent may never hear
 * it from the directory. The guest may be retired at any moment. Messages between agent and shard keep their
 * order and wait for any time, but a heartbeat, which is one tick, is enough for the question that a new length
 * causes. All clocks are true, and the guest's link has no delay: guest_lease.pml has those faults.
 */

#define NONE 255
#define MIN(a, b) (a < b -> a : b)
#define MAX(a, b) (a > b -> a : b)

mtype = { question, about_guest, answer, is_retired };

byte now, pool_length = LONG, requests;
bit retired;

/* Kind, and the number of a question. */
chan to_shard = [3] of { mtype, byte };
/* The same, and the length that the shard names. */
chan from_shard = [3] of { mtype, byte, byte };

/* The guest. It begins with a lease that it asked for at time 0. */
byte welcomed_with = LONG, believed_end = LONG, voucher = LONG;
bit fenced;

/* Its request, while the agent holds it. */
byte sent = NONE, arrived, checked = NONE;
bit anew, was_retired;

/* The agent. `basis` is when it last read the shard's clock before the guest's stamp. */
byte told = LONG, directorys_length = LONG, shards_length = LONG, change_at = NONE;
byte questions, read_at, basis;
byte settled_at = NONE;             /* A heartbeat after the shard first named SHORT. */

#ifdef WITHOUT_SHARDS_LENGTH
#define SHORTEST directorys_length
#else
#define SHORTEST MIN(directorys_length, shards_length)
#endif
/* Where a lease that is asked for at `asked` ends on the shard's clock: one tick in DRIFT_IN may be drift. */
#define END_AT_SHARD(asked) (asked + told - (asked - basis) / DRIFT_IN)

inline ask() { questions++; to_shard!question, questions }

inline end_request() { sent = NONE; arrived = 0; checked = NONE; anew = false; was_retired = false }

inline follow_length() {
  if
  :: SHORTEST != told && change_at == NONE ->
       change_at = now + 1;
#ifndef WITHOUT_FRESH_READINGS
       ask()
#endif
  :: else
  fi
}

active proctype pool() {
end:
  do
  :: d_step { now < TICKS && now < change_at -> now++ }
  :: pool_length = SHORT
  :: retired = true
  od
}

active proctype guest() {
end:
  do
  :: atomic { !fenced && sent == NONE && requests < REQUESTS && len(to_shard) < 3 ->
       requests++; sent = now; arrived = questions; was_retired = retired;
       anew = now >= believed_end;
#ifdef WITHOUT_ASKING_ABOUT_GUEST
       checked = questions
#else
       if
       :: anew -> to_shard!about_guest, 0; checked = questions
       /* The agent asks only a few shards at once, and any other when it answers. */
       :: skip
       fi
#endif
     }
  od
}

inline grant() {
  /* renew() does not say `ok` to a guest that the shard knew as retired when it was called. */
  assert(!(anew && was_retired));
  voucher = sent + told;
  /* The pool's length binds an agent that hears only from the shard. */
  assert(sent <= settled_at || voucher <= sent + SHORT);
  believed_end = MAX(believed_end, sent + welcomed_with);
#ifndef WITHOUT_SHORTENING_GUESTS_COUNT
  believed_end = MIN(believed_end, sent + welcomed_with);
#endif
  /* A guest that counts on more than its voucher gets `retry`, and is never told that it must renew. */
  assert(believed_end <= voucher);
  basis = read_at;
  end_request()
}

active proctype agent() {
  mtype kind;
  byte number, length;
end:
  do
  :: d_step { questions < QUESTIONS && len(to_shard) < 3 -> ask() }
  :: d_step { directorys_length != pool_length && len(to_shard) < 3 ->
       directorys_length = pool_length; follow_length() }
  :: d_step { len(from_shard) > 0 && len(to_shard) == 0 ->
       from_shard?kind, number, length;
       if
       :: kind == is_retired -> fenced = true; end_request()
       :: else ->
          read_at = now; shards_length = length;
          settled_at = (length == SHORT -> MIN(settled_at, now + 1) : NONE);
          follow_length();
          if
          :: sent != NONE && anew && checked == NONE -> to_shard!about_guest, 0; checked = questions; ask()
          :: else
          fi;
#ifdef WITHOUT_ANSWER_AFTER_ASKING
          checked = 0;
#endif
          if
          :: sent != NONE && number > arrived && (anew -> number > checked : now < voucher) -> grant()
          :: else
          fi
       fi;
       kind = 0; number = 0; length = 0 }
  :: d_step { now == change_at && len(to_shard) == 0 && len(from_shard) == 0 ->
       change_at = NONE; told = SHORTEST;
#ifndef WITHOUT_WELCOMING_ANEW
       end_request(); welcomed_with = told; basis = read_at;
       /* The first short lease has not ended when it is granted. */
       assert(END_AT_SHARD(now) > now)
#endif
     }
  od
}

active proctype shard() {
  mtype kind;
  byte number;
end:
  do
  :: d_step { len(to_shard) > 0 && len(from_shard) < 3 ->
       to_shard?kind, number;
       if
       :: kind == question -> from_shard!answer, number, pool_length
       :: kind == about_guest && retired -> from_shard!is_retired, 0, 0
       :: else
       fi;
       kind = 0; number = 0 }
  od
}
