/* A client's lease at each shard, over links that hold messages for any time.
 *
 * Time passes in ticks, and the shards' clocks show it. The client's clock may miss any number of ticks, and may
 * gain DRIFT. The client goes on sending whatever its own clock says, so safety rests on the shards. What it sent
 * stays on the way while it is stopped, as in a kernel. Writes go to shard 0, which may park one. The program
 * never renews. With EVICTION, shard 1 may be evicted, which shard 0 hears and it does not.
 */

#define NONE 255

mtype = { down, dialled, unvouched, ready, hello, renew, write, continued, fresh, fresh_and_alone, renewed, removed };

byte now, client_clock, gained;
byte dials, renewals, writes;

/* Kind, the lease's end as the client names it, and the truth: a term after the client last asked for a lease. */
chan up[SHARDS] = [2] of { mtype, byte, byte };
/* Kind, stamp. */
chan back[SHARDS] = [1] of { mtype, byte };

mtype link[SHARDS] = ready;
byte stamp[SHARDS], stamp_read[SHARDS];
byte asked_end[SHARDS] = LEASE, true_end[SHARDS] = LEASE;
bit asking[SHARDS], asked_after_welcome[SHARDS];

byte session_end[SHARDS] = LEASE;    /* Zero without a session. */
byte lease_end[SHARDS] = LEASE;      /* Outlives the session. */
byte parked_end = NONE, parked_true_end;
bit lapsed;                         /* There was a moment when no member had a session or a lease. */
bit evicted;

#define LAST (SHARDS - 1)
#define OTHER(n) (LAST - n)
#define GONE(n) (now >= session_end[n] && now >= lease_end[n])
#define MAX(a, b) (a > b -> a : b)
#define PASSED(n) (client_clock - stamp_read[n])

#ifdef WITHOUT_CLIENT_DRIFT_MARGIN
#define SURELY_PASSED(n) PASSED(n)
#else
#define SURELY_PASSED(n) (MAX(PASSED(n), DRIFT) - DRIFT)
#endif

inline ask(n) {
  asked_end[n] = stamp[n] + SURELY_PASSED(n) + LEASE;
  true_end[n] = now + LEASE;
  asking[n] = true;
  asked_after_welcome[n] = link[OTHER(n)] == unvouched;
  up[n]!renew, asked_end[n], true_end[n]
}

inline extend(n, until) {
  session_end[n] = MAX(session_end[n], until);
  lease_end[n] = session_end[n]
}

inline take_write(named, truth) {
  if
#ifndef WITHOUT_LEASE_IN_ACCESS
  :: now >= named
#endif
  :: else -> assert(now < truth && !lapsed)
  fi
}

active proctype clocks() {
end:
  do
  :: atomic { now < TICKS ->
       now++;
       lapsed = lapsed || (GONE(0) && (GONE(LAST) || evicted));
       if
       :: client_clock++
       :: skip
       fi }
#ifdef EVICTION
  :: d_step { !evicted -> evicted = true }
#endif
  :: d_step { gained < DRIFT -> gained++; client_clock++ }
  od
}

active [SHARDS] proctype client() {
  byte n = _pid - 1, read;
  mtype kind;
end:
  do
  :: d_step { link[n] == ready && !asking[n] && renewals < RENEWALS && len(up[n]) < 2 -> renewals++; ask(n) }
  :: d_step { n == 0 && link[n] == ready && writes < WRITES && len(up[n]) < 2 ->
       writes++; up[n]!write, asked_end[n], true_end[n] }
  /* A new link ends the old one. What the old one still held is lost, or it came first in another run. */
  :: d_step { dials < DIALS && link[n] != removed ->
       dials++; link[n] = dialled; asking[n] = false;
       do
       :: len(up[n]) > 0 -> up[n]?_, _, _
       :: len(back[n]) > 0 -> back[n]?_, _
       :: else -> break
       od;
       up[n]!hello, 0, now + LEASE }
  :: d_step { link[n] != removed && len(back[n]) > 0 && len(up[n]) < 2 && len(up[OTHER(n)]) < 2 ->
       back[n]?kind, read;
       stamp[n] = read; stamp_read[n] = client_clock;
       if
       :: kind == continued -> link[n] = ready; ask(n)
       :: kind == fresh || kind == fresh_and_alone ->
#ifndef WITHOUT_MEMBERS_IN_WELCOME
          link[LAST] = (kind == fresh_and_alone -> removed : link[LAST]);
#endif
#ifdef WITHOUT_VOUCHER
          link[n] = ready; ask(n)
#else
          link[n] = unvouched; asked_after_welcome[OTHER(n)] = false
#endif
       :: kind == renewed ->
          asking[n] = false;
#ifdef WITHOUT_LATER_VOUCHER
          asked_after_welcome[n] = true;
#endif
          if
          :: link[OTHER(n)] == unvouched && asked_after_welcome[n] -> link[OTHER(n)] = ready; ask(OTHER(n))
          :: else
          fi
       fi;
       kind = 0; read = 0 }
  od
}

active [SHARDS] proctype shard() {
  byte n = _pid - 1 - SHARDS, named, truth;
  mtype kind;
end:
  do
  :: atomic { len(up[n]) > 0 ->
       up[n]?kind, named, truth;
       if
       :: kind == hello && now < lease_end[n] ->
#ifdef WITHOUT_IDLE_HELLO
          extend(n, now + LEASE);
#endif
          session_end[n] = lease_end[n]; back[n]!continued, now
       :: kind == hello && now >= lease_end[n] ->
          session_end[n] = now + LEASE; back[n]!(n == 0 && evicted -> fresh_and_alone : fresh), now
       :: kind != hello && now >= session_end[n] -> session_end[n] = 0
       :: kind == renew && now < session_end[n] ->
#ifdef WITHOUT_COUNTING_FROM_SENDING
          named = now + LEASE;
#endif
          extend(n, named); back[n]!renewed, now
       :: kind == write && now < session_end[n] ->
#ifdef WITHOUT_ONLY_RENEWALS
          extend(n, now + LEASE);
#endif
          if
          :: take_write(named, truth)
          :: parked_end == NONE -> parked_end = named; parked_true_end = truth
          fi
       fi;
       /* No lease outlasts a term from the client's last request for one. */
       assert(lease_end[n] <= true_end[n]);
       if
       :: kind == hello && n == 0 -> parked_end = NONE; parked_true_end = 0
       :: else
       fi;
       kind = 0; named = 0; truth = 0 }
  :: d_step { n == 0 && parked_end != NONE && now < session_end[n] ->
       take_write(parked_end, parked_true_end); parked_end = NONE; parked_true_end = 0 }
  od
}
