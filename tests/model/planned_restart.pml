/* Three servers are restarted in turn, and one machine may be lost at any moment. Two of them hold one page.
 *
 * A restarted server keeps its copy, so a restart is an eviction and a return, which replicas.pml covers. This is
 * about when the directory may cause one. A leader can change between any two steps, and then forgets its roll call.
 *
 * The page is never lost. It goes out of service only if a machine is lost after the roll call has begun.
 */

#define SERVERS 3
#define NOBODY SERVERS

mtype = { queued, handing_over, away, restarted };
mtype step[SERVERS] = queued;
bit lost[SERVERS + 1], evicted[SERVERS + 1];
byte version[SERVERS + 1];
byte primary = 0, backup = 1, incoming = NOBODY, former = NOBODY;
byte acknowledged;
bit is_calling, answered[SERVERS];
bit has_lost, lost_too_late;

#define IS_BUSY(n) (step[n] == handing_over || step[n] == away)
#define IS_AWAY (step[0] == away || step[1] == away || step[2] == away)
#define KEEPS(n) (!lost[n] && version[n] == acknowledged)

#ifdef WITHOUT_ONE_AT_A_TIME
#define MAY_BEGIN true
#define IS_WHOLE true
#else
#define MAY_BEGIN (!IS_BUSY(0) && !IS_BUSY(1) && !IS_BUSY(2))
#define IS_WHOLE (backup != NOBODY)
#endif

#ifdef WITHOUT_ROLL_CALL
#define HAS_ANSWERED(n) true
#else
#define HAS_ANSWERED(n) (answered[n] || evicted[n])
#endif

#ifdef WITHOUT_SECOND_COPY_MEANWHILE
#define THIRD NOBODY
#define HAS_SECOND true
#else
#define THIRD (evicted[3 - primary - former] -> NOBODY : 3 - primary - former)
#define HAS_SECOND (SECOND != NOBODY)
#endif
#define SECOND (backup != NOBODY -> backup : incoming)

inline forget_roll_call() { is_calling = false; answered[0] = false; answered[1] = false; answered[2] = false }

inline evict(n) {
  evicted[n] = true;
  if
  :: backup != NOBODY && (n == primary || n == backup) ->
     primary = primary + backup - n; former = n; backup = NOBODY; incoming = THIRD
  :: n == incoming -> incoming = NOBODY
  :: else
  fi
}

active [SERVERS] proctype server() {
  byte n = _pid;
end:
  do
  :: d_step { step[n] == queued && MAY_BEGIN && !evicted[n] -> step[n] = handing_over; forget_roll_call() }
  :: d_step { step[n] == handing_over && primary == n && backup != NOBODY && !lost[n] && !lost[backup] ->
       primary = backup; backup = n }
  :: d_step { step[n] == handing_over && !is_calling -> is_calling = true; lost_too_late = false }
  :: d_step { is_calling && !lost[n] -> answered[n] = true }
  :: d_step { step[n] == handing_over && (primary != n || backup == NOBODY) && !evicted[n] && IS_WHOLE &&
              is_calling && HAS_ANSWERED(0) && HAS_ANSWERED(1) && HAS_ANSWERED(2) ->
       step[n] = away;
       assert(n != primary && (n != backup || !lost[primary] || lost_too_late));
       evict(n) }
  :: d_step { step[n] == away && !lost[n] -> step[n] = restarted; evicted[n] = false }
  /* It is sent what differs. */
  :: d_step { n == former && !evicted[n] && !lost[n] && !lost[primary] ->
       version[n] = version[primary]; version[incoming] = 0; backup = n; incoming = NOBODY; former = NOBODY }
  :: d_step { !has_lost -> has_lost = true; lost[n] = true; lost_too_late = true;
       assert(KEEPS(0) || KEEPS(1) || KEEPS(2)) }
  :: d_step { lost[n] && !evicted[n] -> evict(n) }
  od
}

active proctype others() {
end:
  do
  :: d_step { acknowledged < WRITES && HAS_SECOND && !lost[primary] && !lost[SECOND] ->
       acknowledged++; version[primary] = acknowledged; version[SECOND] = acknowledged }
  :: d_step { forget_roll_call() }
  od
}
