/* A client is retired while its shard hears late, and leaders change between any two changes of the log.
 *
 * The pool may reach the format level that stores names at any moment. Once a takeover of the client's name has been
 * answered, the shard must take no write of it.
 */

byte index, applied, retired_at;
bit may_store, done;

/* The leader's memory, and the table. `named` is the index of the client's Retiree, or zero. */
byte named, stopped, unnamed;
byte stored_named, stored_stopped, stored_unnamed;
bit marked;
bit retiring, describing; /* Between two changes. */

#define ROOM (index < CHANGES)
#define BETWEEN_TURNS (!retiring && !describing)

inline name(at) {
  named = at;
  if
  :: marked -> index++; stored_named = named
  :: else
  fi
}

inline store_mark() {
  index++; marked = true; stored_stopped = stopped;
#ifndef WITHOUT_STORING_UNNAMED
  stored_unnamed = unnamed
#endif
}

active proctype leader() {
end:
  do
#ifdef WITHOUT_NAMING_FIRST
  :: d_step { ROOM && BETWEEN_TURNS && retired_at == 0 -> index++; retired_at = index; retiring = true }
  :: d_step { retiring -> name(retired_at); retiring = false }
#else
  :: d_step { ROOM && BETWEEN_TURNS && retired_at == 0 -> name(index + 1 + marked); retiring = true }
  :: d_step { retiring -> index++; retired_at = index; retiring = false }
#endif
  :: may_store = true
  :: d_step { ROOM && BETWEEN_TURNS && may_store && !marked -> index++; stored_named = named; describing = true }
  :: d_step { describing -> store_mark(); describing = false }
  :: d_step { ROOM && BETWEEN_TURNS && stopped < applied ->
       stopped = applied;
       if
       :: marked -> store_mark()
       :: else
       fi }
  :: d_step { ROOM ->
       index++; retiring = false; describing = false;
       named = stored_named; stopped = stored_stopped; unnamed = (marked -> stored_unnamed : index) }
  :: d_step { BETWEEN_TURNS && retired_at != 0 && named <= stopped && unnamed <= stopped -> done = true }
  od
}

active proctype shard() {
end:
  do
  :: d_step { applied < index -> applied++ }
  :: d_step { retired_at == 0 || applied < retired_at -> assert(!done) }
  od
}
