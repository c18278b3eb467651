/* A client has had its handle copied. The copies join at any time, and it makes no difference whether it has left. An operator fences the client, or
 * its job: that fence notes the newest id, and then retires the job's clients one at a time.
 *
 * Once the fence is done, no copy is in the pool.
 */

#define ORIGIN 1

byte id[COPIES];
bit is_listed[COPIES];
byte newest = ORIGIN;
byte job_bar;
bit client_bar, is_done;

#ifdef WITHOUT_FENCING_COPIES_WITH_ORIGIN
#define IS_ON_ROLL(c) (is_listed[c] && id[c] <= limit)
#else
#define IS_ON_ROLL(c) (is_listed[c] && ORIGIN <= limit)
#endif

/* ClientService::on_enrol(). */
active [COPIES] proctype copy() {
  atomic {
    if
#ifndef WITHOUT_BARRING_LATE_COPIES
    :: client_bar || job_bar >= ORIGIN
#endif
    :: else -> newest++; id[_pid] = newest; is_listed[_pid] = true
    fi
  }
}

active proctype operator() {
  byte limit, c;
  if
  :: atomic {  /* ClientService::shut_out(). */
       client_bar = true;
#ifndef WITHOUT_FENCING_COPIES_WITH_ORIGIN
       for (c : 0 .. COPIES - 1) { is_listed[c] = false }
#endif
     }
  :: limit = newest;  /* ClientService::fence(). */
     job_bar = limit;
     for (c : 0 .. COPIES - 1) { is_listed[c] = is_listed[c] && !IS_ON_ROLL(c) }
  fi;
  is_done = true
}

active proctype checker() {
  byte c;
  atomic { is_done -> for (c : 0 .. COPIES - 1) { assert(!is_listed[c]) } }
}
