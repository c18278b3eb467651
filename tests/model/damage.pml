/* One version of one page. Servers stall and come back, and none crashes.
 *
 * Each has a member's store and a retained one. Any member may be given either role, which covers promotions, returns,
 * merges and resumes. A primary must never give up on the page.
 *
 * With BAD_SERVERS = 1, that server's bits flip at any moment, and another must always have a sound copy. With 2, both
 * whole copies are damaged unnoticed while a third server has a sound one, which must not be freed.
 */

#define NONE 0
#define MARKED 1 /* Damaged, and known to be. */
#define HIDDEN 2 /* Damaged, and nobody has looked. */
#define SOUND 3
#define NOBODY SERVERS

byte own[SERVERS], kept[SERVERS];
bit away[SERVERS];
byte primary = 0, incoming = NOBODY, backup = 1;
byte bad = NOBODY;
byte stalls;
bit begun;
bit copied; /* The fill may be reported. */
bit asked_own[SERVERS], asked_kept[SERVERS];
byte i, n;

#ifdef WITHOUT_SENDERS_MARK
#define SENDER_TRUSTS true
#else
#define SENDER_TRUSTS (own[primary] != MARKED)
#endif

#ifdef WITHOUT_RECEIVERS_MARK
#define RECEIVER_TRUSTS true
#else
#define RECEIVER_TRUSTS (own[incoming] != MARKED)
#endif

/* A sender does not know of every third copy. So one bad server is checked without this rule. */
#if BAD_SERVERS == 1 || defined(WITHOUT_CHECKING_COMPARED)
#define READS_BYTES false
#else
#define HAS_THIRD(s) (s != primary && s != incoming && (own[s] != NONE || kept[s] != NONE))
#define READS_BYTES (HAS_THIRD(0) || HAS_THIRD(1) || HAS_THIRD(2))
#endif

#define MAY_SKIP (SENDER_TRUSTS && RECEIVER_TRUSTS && (!READS_BYTES || own[primary] == SOUND))

/* A page is checked as it is sent. */
#ifdef WITHOUT_MARKING
#define SENT(copy) (copy == SOUND -> SOUND : HIDDEN)
#else
#define SENT(copy) (copy == SOUND -> SOUND : MARKED)
#endif

#ifdef WITHOUT_AWAITING_ABSENT
#define EXCUSED(s) away[s]
#else
#define EXCUSED(s) false
#endif

#ifdef WITHOUT_ASKING_RETAINED_FIRST
#define IS_TURN_OF_OWN(s) true
#else
#define IS_TURN_OF_OWN(s) asked_kept[s]
#endif

#define BETTER(a, b) (a > b -> a : b)
#ifdef WITHOUT_REUSING_THE_SOUND
#define REUSED(s) (own[s] != NONE -> own[s] : kept[s])
#else
#define REUSED(s) BETTER(own[s], kept[s])
#endif

#ifdef WITHOUT_REFUSING_DAMAGE
#define STORED(held, copy) SENT(copy)
#else
#define STORED(held, copy) (held == NONE || copy == SOUND -> SENT(copy) : held)
#endif

#define HAS_PRIMARY (primary != NOBODY)
#define FILLS (HAS_PRIMARY && incoming != NOBODY && own[primary] != NONE)
#define MENDS (HAS_PRIMARY && (own[primary] == MARKED || own[primary] == HIDDEN))

inline forget_answers() {
  for (i : 0 .. SERVERS - 1) { asked_own[i] = false; asked_kept[i] = false }
  i = 0
}

inline new_epoch() {
  copied = false;
  forget_answers()
}

inline check_some_sound() {
  for (i : 0 .. SERVERS - 1) { n = n + (i != bad && (own[i] == SOUND || kept[i] == SOUND)) }
  assert(n > 0);
  i = 0; n = 0
}

active [SERVERS] proctype server() {
  begun;
end:
  do
  :: d_step { !away[_pid] && stalls < STALLS ->
       stalls++; away[_pid] = true;
       kept[_pid] = BETTER(own[_pid], kept[_pid]); own[_pid] = NONE;
       if
       :: primary == _pid -> primary = backup; backup = NOBODY; incoming = NOBODY
       :: backup == _pid -> backup = NOBODY
       :: incoming == _pid -> incoming = NOBODY
       :: else
       fi;
       new_epoch() }
  :: d_step { _pid == bad && own[_pid] == SOUND -> own[_pid] = HIDDEN; forget_answers() }
  :: d_step { _pid == bad && kept[_pid] == SOUND -> kept[_pid] = HIDDEN }
  :: d_step { away[_pid] -> away[_pid] = false }
  :: d_step { !away[_pid] && backup == NOBODY && primary != _pid -> primary = _pid; incoming = NOBODY; new_epoch() }
  :: d_step { !away[_pid] && backup == NOBODY && HAS_PRIMARY && primary != _pid -> incoming = _pid; new_epoch() }
  :: d_step { (primary == _pid || incoming == _pid) && kept[_pid] != NONE ->
       own[_pid] = REUSED(_pid); kept[_pid] = NONE; check_some_sound() }
  /* A merge pulls this server's copies. */
  :: d_step { HAS_PRIMARY && backup == NOBODY && !away[_pid] && kept[_pid] != NONE ->
       own[primary] = STORED(own[primary], kept[_pid]); check_some_sound() }
  :: d_step { HAS_PRIMARY && backup == NOBODY && own[_pid] != NONE ->
       own[primary] = STORED(own[primary], own[_pid]); check_some_sound() }
  /* A mend asks for them. */
  :: d_step { MENDS && (!away[_pid] || EXCUSED(_pid)) ->
       asked_kept[_pid] = true;
       if
       :: !away[_pid] && kept[_pid] == SOUND -> own[primary] = SOUND
       :: else
       fi }
  :: d_step { MENDS && (!away[_pid] || EXCUSED(_pid)) && IS_TURN_OF_OWN(_pid) ->
       asked_own[_pid] = true;
       if
       :: own[_pid] == SOUND -> own[primary] = SOUND
       :: else
       fi }
  od
}

active proctype repair() {
  atomic {
#if BAD_SERVERS == 1
    own[0] = SOUND; own[1] = SOUND;
    select(bad : 0 .. SERVERS - 1);
#else
    own[0] = HIDDEN; kept[1] = HIDDEN; own[2] = SOUND;
    backup = NOBODY;
#endif
    begun = true
  }
end:
  do
  :: d_step { FILLS && own[incoming] != NONE && MAY_SKIP -> copied = true }
  /* A damaged page is sent too, but is left out of the report. */
  :: d_step { FILLS ->
       own[incoming] = STORED(own[incoming], own[primary]); copied = own[primary] == SOUND; check_some_sound() }
  :: d_step { MENDS ->
       for (i : 0 .. SERVERS - 1) { n = n + (asked_own[i] && asked_kept[i]) }
       assert(n < SERVERS);
       i = 0; n = 0 }
  :: d_step { copied ->
       backup = incoming; incoming = NOBODY;
       for (i : 0 .. SERVERS - 1) { kept[i] = NONE; own[i] = (i == primary || i == backup -> own[i] : NONE) }
       new_epoch(); check_some_sound() }
  od
}
