/* Two guests share one read of a region, among all that seal.pml does. Its primary answers with no grant, and may
 * have been evicted, so it may not know that a guest is fenced or the region dropped. `ended` stands for either.
 *
 * The read must give the sealed page, and nothing to a guest that called after its end. cache_permit.pml shows that
 * no cache lease outlasts that end. The directory gives none before the seal.
 */

#include "seal.pml"

byte cache_leases, ended; /* Sets of guests. */
byte callers, leased_callers;
bit is_late;

#if defined(WITHOUT_CACHE_LEASE)
#define HAS_CACHE_LEASE (callers != 0)
#elif defined(WITHOUT_EVERY_RIDERS_LEASE)
#define HAS_CACHE_LEASE (leased_callers != 0)
#else
#define HAS_CACHE_LEASE (callers != 0 && leased_callers == callers)
#endif

#ifdef WITHOUT_KNOWING_THE_SEAL
#define KNOWS_SEAL(n) true
#else
#define KNOWS_SEAL(n) hears_sealed[n]
#endif

#define GUEST(g) \
  :: d_step { dropped && !(ended & g) -> cache_leases = cache_leases | g } \
  :: d_step { cache_leases = cache_leases & ~g; ended = ended | g } \
  :: d_step { !(callers & g) -> callers = callers | g; leased_callers = leased_callers | (cache_leases & g); \
       is_late = is_late || (ended & g) }

#define ANSWER(n) \
  :: d_step { IS_PRIMARY(n) && HAS_CACHE_LEASE && KNOWS_SEAL(n) -> assert(!is_late); serve(has[n]); \
       callers = 0; leased_callers = 0 }

active proctype reader() {
end:
  do
  GUEST(1)
  GUEST(2)
  ANSWER(PRIMARY)
  ANSWER(BACKUP)
  od
}
