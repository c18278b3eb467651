/* One run in a pool of two zones. Zone 0 may be out of service at any time, and room comes and goes in both.
 * The run is made. Its backup may be moved aside for another run's repair. Its replica in zone 0 is evicted, by a
 * stall or for a restart, and may come back empty. Asserts that its copies are never put in one zone, and that
 * the loss of either zone cannot lose it while the absentee has its memory, unless an operator consented. */

bool room[2];
bool in_service = true; /* Zone 0 has members. */
bool made, crowded;     /* Both whole copies are in zone 1. */
bool partial[2];        /* The zones that hold a partial backup. */
bool evicted, planned, emptied, consent;

#ifdef WITHOUT_WAITING_FOR_A_WHOLE_ZONE
#define ZONE_GIVES_WAY !in_service
#else
#define ZONE_GIVES_WAY false
#endif

#ifdef WITHOUT_WAITING_FOR_A_RESTART
#define RESTART_GIVES_WAY planned
#else
#define RESTART_GIVES_WAY false
#endif

#ifdef WITHOUT_WAITING_AFTER_AN_EMPTY_RETURN
#define RETURN_GIVES_WAY emptied
#else
#define RETURN_GIVES_WAY false
#endif

#ifdef WITHOUT_COUNTING_ABSENT_ZONES
#define MAY_MAKE_IN_ONE (consent || !in_service)
#else
#define MAY_MAKE_IN_ONE consent
#endif

#ifdef WITHOUT_SPARING_BYSTANDERS
#define MAY_MOVE_INTO_ONE true
#else
#define MAY_MOVE_INTO_ONE consent
#endif

#define HAS_PLACE(zone) (room[zone] && (zone == 1 || in_service))

/* A run is rebuilt from its survivor, which is in zone 1, or from the former replica and every partial backup. */
#define SURVIVES_ZONE_1 (!crowded && !partial[1])

active proctype pool() {
  do
  :: room[0] = !room[0]
  :: room[1] = !room[1]
  :: in_service = !in_service
  :: consent = true
  :: d_step { !made && HAS_PLACE(0) && HAS_PLACE(1) -> made = true }
  :: d_step { !made && HAS_PLACE(1) && MAY_MAKE_IN_ONE -> made = true; crowded = true }
  :: d_step { made && !evicted && HAS_PLACE(1) && MAY_MOVE_INTO_ONE -> crowded = true }
  :: d_step { made && !evicted && !crowded -> evicted = true }
  :: d_step { made && !evicted && !crowded -> evicted = true; planned = true }
  :: d_step { evicted -> emptied = true }
  :: d_step { evicted && HAS_PLACE(0) -> partial[0] = true }
  :: d_step {
       evicted && HAS_PLACE(1) && (consent || ZONE_GIVES_WAY || RESTART_GIVES_WAY || RETURN_GIVES_WAY) ->
       partial[1] = true
     }
  :: d_step { /* The fill ends. */
       partial[0] || partial[1] ->
       crowded = !partial[0]; partial[0] = false; partial[1] = false;
       evicted = false; planned = false; emptied = false
     }
  :: assert(SURVIVES_ZONE_1 || consent)
  od
}
