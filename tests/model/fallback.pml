/* One page, whose former replica is in a zone that has failed and kept its memory. The survivor gets a backup in
 * its own zone, and that zone is lost at any moment. The survivor hears of each change late.
 * Asserts that the page never goes back behind a version that was shown, and is not lost unless it was written. */

byte old_copy;  /* The version that the former replica has. */
byte stored;    /* The survivor's. It is ahead if the old primary left a write unsettled. */
byte ordered;   /* Ahead of `stored` while a write of the survivor's own is unfinished. */
byte shown;
bool unsettled, appointed, fallback, asked;
bool knows_backup, knows_fallback;

#ifdef WITHOUT_THE_FALLBACK
#define KEEPS false
#else
#define KEEPS true
#endif

#ifdef WITHOUT_HOLDING_WRITES
#define MAY_FINISH true
#else
#define MAY_FINISH !knows_fallback
#endif

#ifdef WITHOUT_HOLDING_UNSETTLED_PAGES
#define MAY_SETTLE true
#else
#define MAY_SETTLE !knows_fallback
#endif

active proctype pool() {
  if
  :: skip
  :: stored = 1; ordered = 1; unsettled = true
  :: ordered = 1
  :: ordered = 1; old_copy = 1
  fi;
  do
  :: !appointed -> appointed = true; fallback = KEEPS
  :: knows_backup = appointed; knows_fallback = fallback
  :: knows_backup && ordered < WRITES -> ordered++
  :: knows_fallback && (unsettled || ordered > stored) -> asked = true
  :: asked -> fallback = false
  :: knows_backup && MAY_FINISH -> stored = ordered
  :: knows_backup && MAY_SETTLE -> unsettled = false
  :: !unsettled -> shown = stored
  /* The survivor stalls, and a merge ends with what it had stored. */
  :: appointed ->
     unsettled = false;
#ifndef WITHOUT_DROPPING_AT_A_MERGE
     fallback = false;
#endif
     asked = asked || !fallback
  /* The second zone is lost. */
  :: assert((fallback -> old_copy >= shown : !appointed || asked || ordered > 0))
  od
}
