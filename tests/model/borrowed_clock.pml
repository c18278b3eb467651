/* An agent puts a guest's lease on the clock of a new shard, from readings of the shard that vouches for it.
 *
 * The lease ends at LEASE on the lender's clock, which shows the true time. The new shard's clock is set differently,
 * and may lose DRIFT. Answers wait on the way for any time. The new shard takes no write after the lease has ended.
 */

#define NONE 255

byte now, clock = 100, lost;
byte welcome = NONE, answer = NONE, lease_end;
bit welcomed, asking, asked_after;

active proctype shards() {
end:
  do
  :: d_step { now < TICKS -> now++; clock++ }
  :: d_step { now < TICKS && lost < DRIFT -> now++; lost++ }
  :: d_step { welcome == NONE -> welcome = clock }
  :: d_step { asking && answer == NONE -> answer = now }
  :: d_step { clock < lease_end -> assert(now < LEASE) }
  od
}

active proctype agent() {
end:
  do
  :: d_step { welcome != NONE -> welcomed = true }
  :: d_step { !asking -> asking = true; asked_after = welcomed }
  :: d_step { answer != NONE ->
#ifdef WITHOUT_LENDERS_LATER_STAMP
       asked_after = welcomed;
#endif
       if
#ifdef WITHOUT_BORROWING_MARGIN
       :: asked_after -> lease_end = welcome + LEASE - answer
#else
       :: asked_after -> lease_end = welcome + LEASE - answer - DRIFT
#endif
       :: else
       fi;
       answer = NONE; asking = false }
  od
}
