/* One page under small and whole writes, while one of three servers flips bits in it as often as it likes. The
 * backup moves, or one of the pair is evicted, and the primary fills the third server.
 *
 * After every step, a server with good memory has a sound copy as new as the primary's, or can make one. So the bad
 * server may also crash at any moment. The old backup must never be told that an unfinished write has finished.
 */

#define A 0
#define B 1
#define C 2 /* The incoming backup. */

#define WHOLE 0
#define MOVING 1
#define FILLING 2 /* The other one of the pair keeps a retained copy. */
#define FILLED 3  /* It has freed that. */

byte phase, bad, primary;
byte version[3];
bit sound[3] = { 1, 1, 0 };
bit whole[WRITES + 1];
bit poisoned[WRITES + 1]; /* The write was made from bytes that flipped after their check. */
byte ordered;
byte taken;    /* C has acknowledged the writes up to this one. */
bit has_page;  /* C has some version. */
bit asks;      /* C lacks what the next write starts from, and has said so. */
bit held;
byte released; /* The writes up to this one may be sent damaged. */
bit answered, answer_sound;
bit in_flight, chunk_sound, copied, reported;
byte chunk_version;
byte drafted;  /* The evicted primary has the page of this unfinished write. */
bit result;
byte i;

#define OTHER (1 - primary)
#define NEXT (taken + 1)
#define FILLS (phase == MOVING || phase == FILLING)
#define B_TAKES_WRITES (phase == WHOLE || phase == MOVING)
#define KEEPS(s) (s != bad && sound[s] && version[s] >= version[primary])
#define HAS_DRAFT (drafted != 0 && drafted == version[primary])

#ifdef WITHOUT_CHECKING_AT_INCOMING
#define FITS (has_page && version[C] == taken)
#else
#define FITS (has_page && version[C] == taken && sound[C])
#endif

#ifdef WITHOUT_HOLDING_IN_A_MOVE
#define MAY_GO_DAMAGED (NEXT <= released || phase == MOVING)
#else
#define MAY_GO_DAMAGED (NEXT <= released)
#endif

#ifdef WITHOUT_AWAITING_RELEASED
#define MAY_REPORT true
#else
#define MAY_REPORT (released <= version[primary])
#endif

#ifdef WITHOUT_COUNTING_HELD
#define CALLED_FINISHED (held -> ordered : version[primary])
#else
#define CALLED_FINISHED version[primary]
#endif

/* Whether the primary's page would be sound after its unfinished writes up to `last`. */
inline draft(last) {
  result = sound[primary];
  for (i : version[primary] + 1 .. last) { result = (result || whole[i]) && !poisoned[i] }
  i = 0
}

inline apply(s, write) { sound[s] = (sound[s] || whole[write]) && !poisoned[write]; version[s] = write }

/* The writes are sent again as they are, so C may not need the page after all. */
inline resume() {
  if
  :: held -> held = false; asks = false
  :: else
  fi
}

active proctype pool() {
  select(bad : A .. C);
end:
  do
  :: d_step { sound[bad] -> sound[bad] = false }

  /* Beside a whole backup alone, a small write checks only its own sectors. */
  :: d_step { ordered < WRITES && !held && phase != FILLED ->
       draft(ordered); ordered = ordered + (result || phase == WHOLE); result = false }
  :: d_step { ordered < WRITES && !held && phase != FILLED -> ordered++; whole[ordered] = true }
#ifdef WITHOUT_CHECKING_A_COPY
  :: d_step { ordered < WRITES && phase == WHOLE && bad == A && sound[A] ->
       ordered++; poisoned[ordered] = true; sound[A] = false }
#endif
  :: d_step { B_TAKES_WRITES && version[B] < ordered -> apply(B, version[B] + 1) }
  :: d_step { (!B_TAKES_WRITES || version[B] > version[primary]) && (phase == WHOLE || taken > version[primary]) ->
       apply(primary, version[primary] + 1) }
  :: d_step { phase == MOVING -> assert(CALLED_FINISHED <= version[primary] || version[B] <= version[primary]) }

  :: d_step { phase == WHOLE -> phase = MOVING; taken = version[A] }
  :: d_step { phase == WHOLE -> phase = FILLING; taken = version[A] }
  :: d_step { phase == WHOLE ->
       draft(version[B]); drafted = (result && version[B] > version[A] -> version[B] : 0); result = false;
       phase = FILLING; primary = B; ordered = version[B]; taken = ordered;
       for (i : ordered + 1 .. WRITES) { whole[i] = false; poisoned[i] = false }
       i = 0 }
#ifdef WITHOUT_WHOLE_DRAFTS
  /* The page that the patches start from passes to the evicted primary's successor. */
  :: d_step { drafted != 0 && !whole[drafted] -> drafted = 0 }
#endif

  /* The writes' link to C. */
  :: d_step { phase != WHOLE && taken < ordered && !asks ->
       if
       :: has_page && version[C] > taken -> taken++
       :: !(has_page && version[C] > taken) && (whole[NEXT] || FITS) -> taken++; apply(C, taken); has_page = true
       :: else -> asks = true
       fi }
  :: d_step { asks && !held && !answered ->
       draft(NEXT); answer_sound = result; answered = result || MAY_GO_DAMAGED; held = !answered; result = false }
  :: d_step { answered ->
       taken++;
       if
       :: answer_sound && (!has_page || version[C] <= taken) || !has_page || version[C] < taken ->
            version[C] = taken; sound[C] = answer_sound; has_page = true
       :: else
       fi;
       asks = false; answered = false; answer_sound = false }

  /* The fill has a link of its own. A damaged page is sent too, but is left out of the report. */
  :: d_step { FILLS && !in_flight && !copied ->
       in_flight = true; chunk_version = version[primary]; chunk_sound = sound[primary] }
  :: d_step { in_flight ->
       if
       :: !has_page || version[C] < chunk_version || (chunk_sound && version[C] == chunk_version) ->
            version[C] = chunk_version; sound[C] = chunk_sound; has_page = true
       :: else
       fi;
       copied = chunk_sound; in_flight = false; chunk_version = 0; chunk_sound = false }
  :: d_step { copied && !reported && MAY_REPORT -> reported = true }
  :: d_step { reported && FILLS -> phase = FILLED; version[OTHER] = 0; sound[OTHER] = false; drafted = 0 }

  /* Mends. */
  :: d_step { !sound[primary] && (HAS_DRAFT || (sound[OTHER] && version[OTHER] == version[primary]) ||
                                  (sound[C] && version[C] == version[primary])) ->
       sound[primary] = true;
#ifdef WITHOUT_HOLDING_AGAIN
       released = (held -> ordered : released);
#endif
       resume() }
  :: d_step { held && sound[OTHER] && version[OTHER] > version[primary] ->
       released = version[OTHER]; whole[released] = true; resume() }
  od
}

active proctype referee() {
end:
  d_step { !(KEEPS(A) || KEEPS(B) || KEEPS(C) || (bad != A && HAS_DRAFT)) -> assert(false) }
}
