/* A leader resumes an image of itself and its etcd, taken at any moment, and keeps its term and its key. Each change
 * gives out the next id, for a client or a region. Links may outlast the image, and any message may be late or lost.
 *
 * A history is a number, with a digit for the owner of each id. So it stands for a mark, and holds all the earlier ones.
 * No shard follows two histories. Nobody gets an id that a shard which it may dial has for another. And a leader that
 * has not gone back never halts. */

#define SHARDS 2
#define NONE 255
#define INDEX(h) ((h) >= 64 -> 4 : ((h) >= 16 -> 3 : ((h) >= 4 -> 2 : ((h) > 0 -> 1 : 0))))
#define PREFIX(h, n) ((h) >> 2 * (INDEX(h) - (n)))
#define EXTENDS(h, old) (INDEX(old) <= INDEX(h) && PREFIX(h, INDEX(old)) == (old))
#define OWNER(h, id) (PREFIX(h, id) & 3)

typedef Leader {
  byte history, vouched[SHARDS];
  byte told;     /* The ids up to here have been given out. */
  bool is_linked[SHARDS], owes_view[SHARDS], is_evicted[SHARDS]
}
Leader leader, image;
bool has_image, went_back, has_halted, is_region;

byte known[SHARDS], view[SHARDS] = NONE, report[SHARDS] = NONE;
bool is_joined[SHARDS], is_complete[SHARDS];
byte s, named;

#define PASSES(h, old) (INDEX(old) <= INDEX(h))
#ifdef WITHOUT_MARKS_IN_JOINS
#define JOIN_PASSES(old) PASSES(leader.history, old)
#else
#define JOIN_PASSES(old) EXTENDS(leader.history, old)
#endif
#ifdef WITHOUT_MARKS_IN_REPORTS
#define REPORT_PASSES(old) PASSES(leader.history, old)
#else
#define REPORT_PASSES(old) EXTENDS(leader.history, old)
#endif
#ifdef WITHOUT_MARKS_IN_VIEWS
#define VIEW_PASSES(n) PASSES(view[n], known[n])
#else
#define VIEW_PASSES(n) EXTENDS(view[n], known[n])
#endif
#ifdef WITHOUT_ONE_COMPLETE_VIEW
#define MAY_BE_COMPLETE(n) true
#else
#define MAY_BE_COMPLETE(n) (!is_joined[n])
#endif
#ifdef WITHOUT_VOUCHING
#define HAS_VOUCHED(n) true
#else
#define HAS_VOUCHED(n) (leader.is_evicted[n] || leader.vouched[n] > leader.told)
#endif
#define IS_OTHERS(n) \
  (!leader.is_evicted[n] && INDEX(known[n]) >= leader.told && \
   OWNER(known[n], leader.told) != OWNER(leader.history, leader.told))

inline copy(to, from) {
  to.history = from.history; to.told = from.told;
  for (s : 0 .. SHARDS - 1) {
    to.vouched[s] = from.vouched[s]; to.is_linked[s] = from.is_linked[s];
    to.owes_view[s] = from.owes_view[s]; to.is_evicted[s] = from.is_evicted[s]
  }
  s = 0
}

inline halt() { assert(went_back); has_halted = true }

/* A link that is made after the image is unknown to it. */
inline hang_up(n) {
  is_joined[n] = false; view[n] = NONE; report[n] = NONE; is_complete[n] = false;
  leader.is_linked[n] = false; leader.owes_view[n] = false; image.is_linked[n] = false; image.owes_view[n] = false
}

inline act(n) {
  if
  :: d_step { leader.is_linked[n] || is_joined[n] -> hang_up(n) }
  :: d_step {
       !has_halted && !leader.is_linked[n] && !is_joined[n] && view[n] == NONE && !leader.is_evicted[n] ->
       if
       :: JOIN_PASSES(known[n]) -> leader.is_linked[n] = true; leader.owes_view[n] = true
       :: else -> halt()
       fi
     }
  :: d_step {
       !has_halted && leader.is_linked[n] && view[n] == NONE ->
       view[n] = leader.history; is_complete[n] = leader.owes_view[n]; leader.owes_view[n] = false
     }
  :: d_step {
       view[n] != NONE ->
       if
       :: (is_complete[n] -> MAY_BE_COMPLETE(n) && PASSES(view[n], known[n]) : is_joined[n] && VIEW_PASSES(n)) ->
          assert(EXTENDS(view[n], known[n]));
          known[n] = view[n]; is_joined[n] = true; view[n] = NONE; is_complete[n] = false
       :: else -> assert(went_back); hang_up(n)
       fi
     }
  :: d_step { is_joined[n] && report[n] == NONE -> report[n] = known[n] }
  :: d_step {
       !has_halted && leader.is_linked[n] && report[n] != NONE ->
       if
       :: REPORT_PASSES(report[n]) -> leader.vouched[n] = INDEX(report[n])
       :: else -> halt()
       fi;
       report[n] = NONE
     }
  :: d_step { !has_halted && !leader.is_evicted[n] && !leader.is_linked[n] -> leader.is_evicted[n] = true }
  fi
}

/* A client may dial any member, and a region's users only those that hold it. */
inline give_out() {
  if
  :: is_region -> if :: named = 1 :: named = 2 :: named = 3 fi
  :: else -> named = 3
  fi;
  if
  :: !is_region && HAS_VOUCHED(0) && HAS_VOUCHED(1) -> leader.told++; assert(!IS_OTHERS(0) && !IS_OTHERS(1))
  :: is_region ->
#ifndef WITHOUT_VOUCHING_BY_HOLDERS
     if
     :: (named & 1) != 0 && !HAS_VOUCHED(0) || (named & 2) != 0 && !HAS_VOUCHED(1) -> named = 0 /* It is taken back. */
     :: else
     fi;
#endif
     leader.told++; assert(((named & 1) == 0 || !IS_OTHERS(0)) && ((named & 2) == 0 || !IS_OTHERS(1)))
  :: !is_region -> /* Its new key comes from its nonce, so a shard takes its ticket from no other client. */
     leader.told++;
#ifdef WITHOUT_KEY_FROM_NONCES
     assert(!IS_OTHERS(0) && !IS_OTHERS(1))
#endif
  fi;
  named = 0
}

init {
  if :: is_region = true :: skip fi;
end:
  do
  :: act(0)
  :: act(1)
  :: d_step { !has_halted && INDEX(leader.history) < CHANGES -> leader.history = 4 * leader.history + 1 }
  :: d_step { !has_halted && went_back && INDEX(leader.history) < CHANGES -> leader.history = 4 * leader.history + 2 }
  :: atomic { !has_halted && leader.told < INDEX(leader.history) -> give_out() }
  :: d_step { !has_image && !went_back -> has_image = true; copy(image, leader) }
  :: d_step { has_image && !went_back -> went_back = true; copy(leader, image) }
  od
}
