/* A pool of two servers, which hold one page, is stopped, started again or cancelled, and stopped once more.
 *
 * Once the operator has been told that the memory is on disk, any machine may lose power any number of times, until
 * the operator cancels the stop or every machine has been started again. One disk may go bad, and any may be mounted
 * late, though not after it has been read back. Joins may arrive late. The operator may order the stop again while
 * servers are coming back, and cut the whole room's power if told so.
 *
 * The pool never starts by itself without the page's last write, and some server can always get that back.
 */

mtype = { none, parking, parked, unparked, emptied };
mtype step[2] = none;
byte number[2]; /* Of the errand that the directory last gave. */
byte numbers, stops, acknowledged = 1;
bit may_switch_off, was_switched_off[2], has_bad_disk, may_cut_room;

byte memory[2] = 1, disk[2]; /* The page's version, or zero. */
bit is_member[2] = true, discards[2];
byte errand[2], parked_for[2];
bit is_unparked[2];
byte late_join[2]; /* The parked_for of one that is still on its way. */

#define IS_STOPPED (step[0] != none)
#define IS_BACK(n) (step[n] == unparked || step[n] == emptied)
#define KEEPS(n) (memory[n] == acknowledged || disk[n] == acknowledged)

#ifdef WITHOUT_NUMBERED_STOPS
#define COUNTS(n, said) (said != 0)
#else
#define COUNTS(n, said) (said == number[n])
#endif

#ifdef WITHOUT_AWAITING_ALL
#define ARE_BACK (IS_BACK(0) || IS_BACK(1))
#else
#define ARE_BACK (IS_BACK(0) && IS_BACK(1))
#endif

#ifdef WITHOUT_SPARING_PAGES
#define LOSES false
#else
#define LOSES (step[0] == emptied && step[1] == emptied)
#endif

#ifdef WITHOUT_HEARING_A_PARKED_SERVER
#define IS_HELD true
#else
#define IS_HELD (COUNTS(0, parked_for[0]) || COUNTS(1, parked_for[1]))
#endif

inline start_pool() { step[0] = none; step[1] = none }

#ifdef WITHOUT_UNMARKING_AT_ADMISSION
#define IS_STILL_MARKED(n) (disk[n] != 0)
#else
#define IS_STILL_MARKED(n) false
#endif

active [2] proctype server() {
  byte n = _pid;
end:
  do
  :: d_step { !is_member[n] && !errand[n] && IS_STOPPED ->
       if
       :: COUNTS(n, parked_for[n]) -> step[n] = parked; late_join[n] = parked_for[n]
       :: is_unparked[n] -> step[n] = unparked
       :: !memory[n] -> step[n] = emptied
       :: else -> step[n] = parking; errand[n] = number[n]
       fi }
  :: d_step { IS_STOPPED && COUNTS(n, late_join[n]) -> step[n] = parked; late_join[n] = 0 }
  :: d_step { errand[n] -> disk[n] = memory[n]; parked_for[n] = errand[n]; errand[n] = 0; discards[n] = false }
  :: d_step { !is_member[n] && !errand[n] && !IS_STOPPED ->
       is_member[n] = true; discards[n] = true; parked_for[n] = 0; is_unparked[n] = false }
  :: d_step { discards[n] -> disk[n] = 0; discards[n] = false }
  /* A kill before that. */
  :: d_step { discards[n] && memory[n] ->
       is_unparked[n] = IS_STILL_MARKED(n); is_member[n] = false; discards[n] = false; errand[n] = 0 }
  /* A repair. */
  :: d_step { is_member[0] && is_member[1] && memory[1 - n] == acknowledged -> memory[n] = acknowledged }
  :: atomic { may_switch_off ->
       if
       :: memory[n] = disk[n]
       :: step[n] != unparked -> memory[n] = 0
       fi;
       is_unparked[n] = (memory[n] != 0); is_member[n] = false; discards[n] = false;
       errand[n] = 0; parked_for[n] = 0;
       was_switched_off[n] = true; may_switch_off = !was_switched_off[1 - n]; may_cut_room = false }
  :: d_step { may_switch_off && !has_bad_disk && !is_unparked[n] -> has_bad_disk = true; disk[n] = 0 }
  :: assert(!may_cut_room || has_bad_disk || memory[n] == 0 || disk[n] == memory[n])
  od
}

active proctype directory() {
end:
  do
  :: d_step { is_member[0] && is_member[1] && memory[0] == memory[1] && acknowledged < WRITES ->
       acknowledged++; memory[0] = acknowledged; memory[1] = acknowledged }
  :: d_step { !IS_STOPPED && stops < STOPS && memory[0] == memory[1] ->
       stops++; numbers++; number[0] = numbers; number[1] = numbers; step[0] = parking; step[1] = parking;
       is_member[0] = false; is_member[1] = false; was_switched_off[0] = false; was_switched_off[1] = false }
  :: d_step { step[0] == parked && step[1] == parked && !was_switched_off[0] && !was_switched_off[1] ->
       may_switch_off = true }
  :: d_step { IS_STOPPED && step[0] != parking && step[1] != parking && IS_HELD -> may_cut_room = true }
  :: d_step { IS_STOPPED && !was_switched_off[0] && !was_switched_off[1] ->
       may_switch_off = false; may_cut_room = false; start_pool() }
  :: d_step { ARE_BACK && !LOSES -> start_pool() }
  :: assert(KEEPS(0) || KEEPS(1))
  :: assert(!may_cut_room || disk[0] == acknowledged || disk[1] == acknowledged)
  od
}
