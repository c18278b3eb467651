/* The eviction of a punctual server after the brief silence. Any eviction is safe, as replicas.pml shows, so
 * this asks only whether the quick one can hit a server that has not stopped alone.
 *
 * Server 0 is judged, 1 is its partner and 2 is any other. At one moment any of them may stall, and server 0 may
 * lose its way to the leader. Each then wakes when it likes.
 */

#define SERVERS 3
#define LONGEST (BRIEF + 2 * HEARTBEAT)
#define age(count) count = (count < LONGEST -> count + 1 : count)

byte until_beat[SERVERS];
byte unheard[SERVERS];  /* By the leader. */
bit is_stalled[SERVERS], has_stalled[SERVERS], was_late[SERVERS];
byte unheard_by_partner, beats_missed;
bit is_missed, is_cut, has_happened;

inline report(server) {
  if
  :: server == 0 && is_cut
  :: else -> was_late[server] = was_late[server] || unheard[server] > HEARTBEAT; unheard[server] = 0
  fi
}

inline run_for_a_tick(server) {
  if
  :: until_beat[server] > 1 -> until_beat[server]--
  :: else ->
     until_beat[server] = HEARTBEAT;
     report(server);
     if
     :: server == 0 -> unheard_by_partner = 0; beats_missed = 0
     :: server == 1 -> age(beats_missed)
     :: else
     fi
  fi;
  if
  :: server == 1 -> is_missed = unheard_by_partner >= BRIEF && beats_missed >= 2
  :: else
  fi
}

inline judge() {
  if
  :: unheard[0] <= BRIEF || was_late[0]
#ifndef WITHOUT_PARTNERS_WORD
  :: !is_missed
#endif
#ifndef WITHOUT_OTHERS_HEARD_SINCE
  :: unheard[1] + HEARTBEAT > unheard[0] || unheard[2] + HEARTBEAT > unheard[0]
#endif
#ifndef WITHOUT_OTHERS_PUNCTUAL
  :: was_late[1] || was_late[2]
#endif
  :: else -> assert(has_stalled[0] && !has_stalled[1] && !has_stalled[2])
  fi
}

active proctype pool() {
  byte each, phase;
  for (each : 0 .. SERVERS - 1) {
    select(phase : 1 .. HEARTBEAT);
    until_beat[each] = phase;
    unheard[each] = HEARTBEAT - phase
  }
  do
  :: atomic {
       !has_happened -> has_happened = 1;
       select(is_cut : 0 .. 1);
       for (each : 0 .. SERVERS - 1) {
         if
         :: is_stalled[each] = 1
         :: skip
         fi
       }
     }
  :: atomic {
       age(unheard_by_partner);
       for (each : 0 .. SERVERS - 1) {
         age(unheard[each]);
         if
         /* A stall counts once it delays a heartbeat. */
         :: is_stalled[each] && until_beat[each] > 1 -> until_beat[each]--
         :: is_stalled[each] && until_beat[each] == 1 -> has_stalled[each] = 1
         :: is_stalled[each] = 0; run_for_a_tick(each)
         fi
       }
       judge()
     }
  od
}
