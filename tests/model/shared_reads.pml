/* An agent serves several guests' reads of one page with one attempt, while the page is written and guests are
 * fenced or lose their leases.
 *
 * A read gives a version no older than its call, and nothing that was read after its guest's end.
 */

#define HAS(set, guest) ((set >> guest) & 1)

byte version, fenced, lapsed;
byte floor[GUESTS];
byte held, riding, named; /* Sets of guests. */
byte carrier;
bit sent, answered, refused;
byte answer, ended_at_read;

active proctype world() {
  byte guest;
end:
  do
  :: d_step { version < WRITES -> version++ }
  :: atomic { select(guest : 0 .. (GUESTS - 1)); fenced = fenced | (1 << guest); guest = 0 }
  :: atomic { select(guest : 0 .. (GUESTS - 1)); lapsed = lapsed | (1 << guest); guest = 0 }
  od
}

active [GUESTS] proctype guest() {
  byte me = _pid - 1;
end:
  do
  :: d_step { !HAS((held | riding), me) -> floor[me] = version; held = held | (1 << me) }
#ifdef WITHOUT_WAITING_FOR_THE_NEXT
  :: d_step { sent && HAS(held, me) -> held = held & ~(1 << me); riding = riding | (1 << me) }
#endif
  :: d_step { !sent && HAS(held, me) -> sent = true; carrier = me; riding = held; named = held; held = 0 }
  :: d_step { answered && HAS(riding, me) ->
       assert(refused || (answer >= floor[me] && !HAS(ended_at_read, me)));
       riding = riding & ~(1 << me);
       sent = riding != 0; answered = sent }
  od
}

active proctype shard() {
  byte checked, timed;
end:
  do
  :: d_step { sent && !answered ->
       checked = named; timed = named;
#ifdef WITHOUT_NAMING_EVERY_GUEST
       checked = 1 << carrier;
#endif
#ifdef WITHOUT_EARLIEST_LEASE
       timed = 1 << carrier;
#endif
       refused = (checked & fenced) != 0 || (timed & lapsed) != 0;
       answer = version; ended_at_read = (fenced | lapsed) & named; answered = true; checked = 0; timed = 0 }
  od
}
