/* A design that is not built: journal/the-hypervisors-word.md. X and Y have a page, and X's hypervisor has no counter.
 * X may pause, or resume an image of any earlier moment, with its clock running or stopped. Either is an interruption.
 * Y may be lost at any moment, and a leader then promotes X.
 *
 * X sees an interruption by its own clock, or else by that of somebody whom it knew before. It then serves alone only
 * if Y has answered it since. No read is old. But without a price, a mere pause would never keep it from serving. */

byte latest, x_has, image_has;
bool has_image, is_interrupted, has_noticed, has_left, is_lost, has_compared, has_acquaintance = true;

inline interrupt() {
  is_interrupted = true; has_compared = false;
  if :: has_noticed = true :: skip /* Its clock stood still. */ fi
}

#ifdef WITHOUT_WAITING
#define SERVES (is_lost && has_compared && !has_left)
#else
#define SERVES (is_lost && has_compared && !has_left && !has_noticed)
#endif

init {
end:
  do
  /* A heartbeat has a footprint, which shows an image up. */
  :: d_step { !is_lost && x_has < latest -> has_left = true }
  :: d_step { !is_lost && x_has == latest -> is_interrupted = false; has_noticed = false }
  :: d_step { !is_lost && !has_left && !is_interrupted && latest < WRITES -> latest++; x_has = latest }
  :: d_step { !has_image -> has_image = true; image_has = x_has }
  :: atomic { interrupt() }
  :: atomic { has_image -> x_has = image_has; has_left = false; has_noticed = false; interrupt() }
  :: is_lost = true
#ifdef WITHOUT_AN_ACQUAINTANCE
  :: has_acquaintance = false
#endif
  :: d_step {
       is_lost && !has_compared -> has_compared = true;
#ifndef WITHOUT_COMPARING_CLOCKS
       has_noticed = has_noticed || (is_interrupted && has_acquaintance)
#endif
     }
  :: SERVES -> assert(x_has == latest)
#ifdef WITHOUT_A_PRICE
  :: is_lost && has_compared && !has_image -> assert(SERVES)
#endif
  od
}
