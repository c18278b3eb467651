/* The end of a stop. Three parked machines gain and lose power freely, and may stay off. The leader may change, and
 * a Join may arrive long after its process has ended, even after that of a later one. One machine that is off may be
 * declared dead.
 *
 * The stop ends only if all the machines that it still counts have run at one moment.
 */

#define N 3
#define ALL(a) ((a[0] || is_given_up) && a[1] && a[2])

bit runs[N], is_stored_as_back[N], has_answered[N], have_run_together, is_given_up;
byte process[N], known[N];

/* The Joins under way. Machine 1 may have two, of which the first is on the older link. */
byte sender[2 * N];
bit is_fresh[2 * N];     /* Its link arrived after the call began. */
bit is_overtaken[2 * N]; /* This leader has heard one on a later link. */

inline begin_call() {
  for (i : 0 .. N - 1) { has_answered[i] = false; is_fresh[2 * i] = false; is_fresh[2 * i + 1] = false }
  i = 0
}

#ifdef WITHOUT_FRESH_ANSWERS
#define ANSWERS(slot) true
#else
#define ANSWERS(slot) is_fresh[slot]
#endif

#ifdef WITHOUT_CALLING_THE_STOPPED
#define MAY_END ALL(is_stored_as_back)
#else
#define MAY_END (ALL(is_stored_as_back) && ALL(has_answered))
#endif

inline hear(slot) {
  if
  :: known[n] != sender[slot] && is_overtaken[slot]
  :: else ->
#ifndef WITHOUT_CALLING_AGAIN
     if
     :: known[n] != sender[slot] -> begin_call()
     :: else
     fi;
#endif
     known[n] = sender[slot]; is_stored_as_back[n] = true; has_answered[n] = has_answered[n] || ANSWERS(slot)
  fi;
  sender[slot] = 0; is_fresh[slot] = false; is_overtaken[slot] = false
}

active [N] proctype machine() {
  byte n = _pid, i;
end:
  do
  :: d_step { !runs[n] && process[n] < STARTS && !(n == 0 && is_given_up) ->
       runs[n] = true; process[n]++; have_run_together = have_run_together || ALL(runs) }
  :: d_step { runs[n] -> runs[n] = false }
  :: d_step { runs[n] && !sender[2 * n] && !sender[2 * n + 1] -> sender[2 * n] = process[n]; is_fresh[2 * n] = true }
  :: d_step { n == 1 && runs[n] && sender[2 * n] && !sender[2 * n + 1] ->
       sender[2 * n + 1] = process[n]; is_fresh[2 * n + 1] = true }
  :: d_step { sender[2 * n] -> hear(2 * n) }
  :: d_step { sender[2 * n + 1] -> hear(2 * n + 1); is_overtaken[2 * n] = (sender[2 * n] != 0) }
  od
}

active proctype leader() {
  byte i;
end:
  do
  :: d_step { begin_call(); known[0] = 0; known[1] = 0; known[2] = 0; is_overtaken[2] = false }
  :: d_step { !runs[0] && !is_given_up ->
       is_given_up = true; have_run_together = ALL(runs);
#ifndef WITHOUT_CALLING_AFTER_A_DEATH
       begin_call()
#endif
     }
  :: assert(!MAY_END || have_run_together)
  od
}
