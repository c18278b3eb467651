/* A machine goes back to an image of its memory, after any number of changes of leader. Current memory must be
 * taken. An image must not be, if it lacks a write after which a count of heartbeats was stored. For one that passes,
 * see doubted_copy.pml. */
byte beats, heard, stored, image;
bit has_image, is_old, is_heard_old, is_covered;

inline store() { if :: heard > stored -> stored = heard :: else fi }

init {
  do
  :: d_step { beats < BEATS -> beats++ }
  :: d_step { beats < BEATS -> beats++; heard = beats; is_heard_old = is_old }
  :: d_step { !has_image -> has_image = 1; image = beats }
  :: d_step { has_image -> is_old = 1 } /* A write. */
  :: d_step { heard = 0; is_heard_old = 0 } /* A new leader. */
  :: d_step {
       is_covered = is_covered || is_heard_old;
#if defined(WITHOUT_ONLY_RISING)
       stored = heard
#elif !defined(WITHOUT_STORED_COUNTS)
       store()
#endif
     }
  :: break
  od;
#ifdef WITHOUT_KEEPING_AT_EVICTION
  stored = heard;
#else
  store();
#endif
  assert(beats >= stored);
  assert(!is_covered || image < stored)
}
