/* Runs of one task, each with the number of its attempt or none, join, take their name over and leave, in any order. A
 * call may be heard again at any time. takeover.pml covers the wait for the writes of those that are fenced.
 *
 * No run is fenced by an earlier attempt, and none goes on after a later attempt has, even if that has left. Once a
 * takeover has succeeded, no run is left that had joined earlier, or that had joined by then and is an earlier
 * attempt. So two runs never both go on.
 */

#define UNKNOWN 0
#define IS_LATER(one, other) (attempt[other] != UNKNOWN && attempt[one] > attempt[other])
#define IS_LISTED(r) (id[r] != 0 && !fenced[r] && !has_left[r])

byte attempt[RUNS];
byte id[RUNS];
bit fenced[RUNS];
bit has_left[RUNS];
bit goes_on[RUNS];
byte newest;
byte bar;

hidden byte c, is_overtaken;

/* ClientService::on_take_over(). */
inline take_over() {
  is_overtaken = false;
#ifndef WITHOUT_REMEMBERING_ATTEMPTS
  is_overtaken = attempt[r] != UNKNOWN && bar > attempt[r];
#endif
#ifndef WITHOUT_YIELDING_TO_LATER_ATTEMPT
  for (c : 0 .. RUNS - 1) { is_overtaken = is_overtaken || (IS_LISTED(c) && IS_LATER(c, r)) }
#endif
  if
  :: is_overtaken -> fenced[r] = true
  :: else ->
     bar = (attempt[r] > bar -> attempt[r] : bar);
     for (c : 0 .. RUNS - 1) {
       if
#ifdef WITHOUT_FENCING_EARLIER_ATTEMPTS
       :: IS_LISTED(c) && id[c] < id[r] ->
#else
       :: IS_LISTED(c) && (id[c] < id[r] || IS_LATER(r, c)) ->
#endif
          assert(!IS_LATER(c, r));
          fenced[c] = true
       :: else
       fi;
       assert(!IS_LISTED(c) || c == r || !(id[c] < id[r] || IS_LATER(r, c) || goes_on[c]));
       assert(!goes_on[c] || !IS_LATER(c, r))
     }
     goes_on[r] = true
  fi
}

active [RUNS] proctype task() {
  byte r = _pid;
  byte number;
  atomic { select(number : UNKNOWN .. RUNS); attempt[r] = number; newest++; id[r] = newest };
end:
  do
  :: d_step { IS_LISTED(r) -> take_over() }
  :: d_step { IS_LISTED(r) -> has_left[r] = true }
  od
}
