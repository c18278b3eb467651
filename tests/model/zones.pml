/* One run, with a replica in each of two zones. The replica in zone 0 is evicted, by a stall or for a restart,
 * and keeps its memory. Room comes and goes in both zones, and one zone is lost at any moment.
 * Asserts that the run is not lost, unless an operator consented or all of zone 0 had failed by itself. */

bool room[2];
bool partial[2]; /* The zones that hold a partial backup. */
bool evicted, planned, consent;
bool zone_has_members = true;

inline appoint(zone) { partial[zone] = true }

#ifdef WITHOUT_WAITING_FOR_THE_ZONE
#define ZONE_HOLDS false
#else
#define ZONE_HOLDS zone_has_members
#endif

#ifdef WITHOUT_WAITING_FOR_A_RESTART
#define RESTART_HOLDS false
#else
#define RESTART_HOLDS planned
#endif

/* A run is rebuilt from its survivor, which is in zone 1, or from the former replica and every partial backup. */
#define SURVIVES_LOSS_OF(zone) (zone == 0 || !partial[1])

active proctype pool() {
  do
  :: room[0] = !room[0]
  :: room[1] = !room[1]
  :: !evicted -> evicted = true
  :: !evicted -> evicted = true; planned = true
  :: evicted -> zone_has_members = false
  :: consent = true
  :: evicted && zone_has_members && room[0] -> appoint(0)
  :: evicted && room[1] && (consent || !(ZONE_HOLDS || RESTART_HOLDS)) -> appoint(1)
  :: assert(SURVIVES_LOSS_OF(0) && (SURVIVES_LOSS_OF(1) || consent || (!zone_has_members && !planned)))
  od
}
