/* A member reports its count of heartbeats, dials the leader again at any time, and may resume an image of any
 * earlier moment. A Join may be late, or overtaken by another.
 *
 * A healthy member must never be evicted for a Join, nor refused on its latest link, nor doubted. An image must be
 * neither taken back nor believed if the leader has heard a count from over a heartbeat after it, however long the
 * image runs before it joins. */

#define NONE 255

byte beats, told, heard, latest_join = NONE, earlier_join = NONE;
bool joined = true, may_count_on, answer, is_evicted;
byte image_beats, image_told;
bool has_image, image_may_count_on, went_back;

inline judge(count, is_latest) {
  if
  :: is_evicted ->
#ifdef WITHOUT_DOUBT
     assert(!went_back)
#else
     assert(!is_latest || went_back == (count < heard))
#endif
#ifndef WITHOUT_REFUSING
  :: !is_evicted && count < heard ->
#ifdef WITHOUT_ONLY_CLOSING
     assert(went_back); is_evicted = true;
#endif
     assert(went_back || !is_latest)
#endif
  :: else -> if :: is_latest -> assert(!went_back); joined = true; may_count_on = true :: else fi
  fi;
  count = NONE
}

init {
end:
  do
  :: d_step {
       beats < BEATS -> beats++;
#ifdef WITHOUT_HOLDING_THE_COUNT
       told = beats
#else
       told = (may_count_on -> beats : told); may_count_on = false
#endif
     }
  :: d_step { joined && !is_evicted -> heard = (told > heard -> told : heard); answer = true }
  :: d_step { answer -> answer = false; may_count_on = true }
  :: d_step { joined = false; answer = false; earlier_join = latest_join; latest_join = told }
  :: d_step { latest_join != NONE -> judge(latest_join, true) }
  :: d_step { earlier_join != NONE -> judge(earlier_join, false) }
  :: is_evicted = true
  :: d_step {
       !has_image -> has_image = true; image_beats = beats; image_told = told; image_may_count_on = may_count_on
     }
  :: d_step { /* Its links do not survive. */
       has_image && !went_back && heard > image_beats + 1 ->
       went_back = true; beats = image_beats; told = image_told; may_count_on = image_may_count_on;
       joined = false; answer = false; latest_join = NONE
     }
  od
}
