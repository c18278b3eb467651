/* One page, in one copy of which a bit flips while writes are under way. Either server may be evicted, or both, and
 * each comes back with its memory.
 *
 * A small write leaves damage as it is, and a whole one ends it. The pool must never give up on the page. When it
 * serves it from two servers again, both have one version, with the records of exactly the writes that made it.
 */

#define A 0 /* The primary. */
#define B 1 /* Its backup. */

byte version[2], records[2];
bit sound[2] = 1;
bit whole[WRITES + 1];
byte ordered, confirmed;
bit flipped, evicted[2], survivor;
bit copied; /* The fill has sent the page. */
bit has_copy; /* A partial backup has it sound, as follows. */
byte copy_version, copy_records;
byte i;
bit result;
bit base_kept = 1; /* A's retained copy can make its drafts, though A's successor has merged B's page over its own. */
bit released; /* The mend has found the version of a held write. */

/* Whether A's page would be sound after its unfinished writes up to `last`. */
inline draft(last) {
  result = sound[A] && base_kept;
  for (i : version[A] + 1 .. last) { result = result || whole[i] }
  i = 0
}

inline apply_next(s) {
  version[s]++; records[s] = version[s];
  sound[s] = sound[s] || whole[version[s]]
}

inline finish() { apply_next(A); confirmed = version[A] }

inline flip() {
  if
  :: sound[A] = false
  :: sound[B] = false
  fi;
  flipped = true
}

#define FORMER (1 - survivor)
#define MERGING (evicted[A] && evicted[B])
#define UNFINISHED (!evicted[A] && version[A] < ordered)
#define FORMER_HAS_IT (sound[FORMER] && version[FORMER] == version[survivor])
#define CAN_MEND (!sound[survivor] && (FORMER_HAS_IT || (has_copy && copy_version == version[survivor])))
#define IS_LATER (MERGING && !sound[survivor] && sound[FORMER] && version[FORMER] > version[survivor])

#ifdef WITHOUT_HOLDING
#define MAY_SEND true
#else
#define MAY_SEND (result || released)
#endif

#ifdef WITHOUT_COMPLETING
#define CAN_COMPLETE false
#else
#define CAN_COMPLETE (UNFINISHED && sound[B] && version[B] > version[A] && !released)
#endif

#ifdef WITHOUT_DRAFTS
#define HAS_DRAFT false
#else
#define HAS_DRAFT (survivor == B && !sound[B] && version[B] > version[A])
#endif

#ifdef WITHOUT_TAKING_LATER
#define CAN_TAKE false
#else
#ifdef WITHOUT_TAKING_ONLY_TO_FILL
#define CAN_TAKE IS_LATER
#else
#define CAN_TAKE (IS_LATER && !copied)
#endif
#endif

active proctype pool() {
  do
  :: d_step { ordered < WRITES -> ordered++ }
  :: d_step { ordered < WRITES -> ordered++; whole[ordered] = true }
  :: d_step { version[B] < ordered -> apply_next(B) }
  :: d_step { version[A] < version[B] -> finish() }
  :: !flipped -> flip()
  :: evicted[A] = true; survivor = B; break
  :: evicted[B] = true; survivor = A; break
  od;

  do
  :: !evicted[survivor] -> evicted[survivor] = true; copied = false
  :: !flipped && copied -> flip()
  :: d_step { UNFINISHED ->
       draft(version[A] + 1);
       if
       :: MAY_SEND -> finish(); copied = false
       :: else
       fi }
#ifdef WITHOUT_WHOLE_DRAFTS
  :: d_step { MERGING && survivor == B && version[B] > version[A] -> base_kept = false }
#endif
  :: d_step { CAN_MEND -> sound[survivor] = true }
  :: d_step { CAN_COMPLETE -> whole[version[B]] = true; released = true }
  :: d_step { HAS_DRAFT -> draft(version[B]); sound[B] = result }
  :: d_step { CAN_TAKE ->
       version[survivor] = version[FORMER]; sound[survivor] = true;
#ifndef WITHOUT_TAKING_RECORDS
       records[survivor] = records[FORMER]
#endif
     }
  :: d_step { sound[survivor] && !UNFINISHED ->
       copied = true; has_copy = true; copy_version = version[survivor]; copy_records = records[survivor] }
  /* Every copy has answered. */
  :: d_step { !copied && !sound[survivor] && !CAN_MEND && !CAN_COMPLETE && !CAN_TAKE ->
       if
       :: UNFINISHED -> draft(version[A] + 1); result = result || released
       :: HAS_DRAFT -> draft(version[B])
       :: else -> result = false
       fi;
       assert(result) }
  :: copied -> break
  od;

  assert(version[survivor] >= confirmed && records[survivor] == version[survivor]);
  assert(copy_version == version[survivor] && copy_records == records[survivor])
}
