/* A machine is cut off for longer than a lease, together with a shard that is evicted and does not know it. That shard
 * goes on vouching for a guest, whose program never renews. The agent may be replaced at any time. Then the cut heals.
 *
 * The member beyond the cut never takes a write of that guest. guest_lease.pml has the clocks, which are left out here.
 */

bit healed, linked;     /* The member has welcomed this agent since the cut. */
bit knows_evicted = 1;  /* The agent still has the evicted shard among its members. */
bit has_reading = 1;    /* Of the member's clock. */
bit granted = 1;        /* This agent has given the guest its lease. */
bit expressible = 1;    /* By a reading of the member's clock from before that lease's stamp. */
bit has_voucher;        /* The guest has one of the member, which is still running. */
byte restarts;

#ifdef WITHOUT_VOUCHERS_OF_OPEN_LINKS
#define IS_IN_REACH true
#else
#define IS_IN_REACH linked
#endif

#if defined(WITHOUT_MEMBERS_IN_WELCOME)
#define NAMES_MEMBERS false
#elif defined(WITHOUT_MEMBERS_FOR_A_NEW_AGENT)
#define NAMES_MEMBERS (restarts == 0)
#else
#define NAMES_MEMBERS true
#endif

inline grant() {
  granted = true; expressible = has_reading; has_voucher = expressible && IS_IN_REACH
}

active proctype world() {
end:
  do
  :: atomic { !healed -> healed = true }
  :: atomic {
       healed && !linked ->
       linked = true; has_reading = true; knows_evicted = knows_evicted && !NAMES_MEMBERS;
#ifndef WITHOUT_FORGETTING_READINGS
       expressible = false
#endif
     }
  :: atomic { knows_evicted -> grant() }
  :: atomic { linked && (granted -> expressible : has_voucher) -> grant() }
  /* The next agent starts from a file, which may still name the evicted shard. */
  :: atomic {
       restarts < RESTARTS ->
       restarts++; linked = false; knows_evicted = true; has_reading = false; granted = false; expressible = false
     }
  :: atomic { linked && granted && expressible -> assert(false) }
  od
}
