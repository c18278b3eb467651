/* A snapshot of two pages, of which the second is unwritten, on two shards that hear of each step late.
 * Pages are written, moved and saved, a shard may give the snapshot up at any time, and one may be evicted.
 *
 * Sums that every scan calls the cut's must be of one moment between the call and its answer, and a file with
 * those sums must hold the pages of that moment. With no mishap the save must succeed.
 */

#define NONE 9
#define UNKNOWN 0
#define CLOSED 1
#define OPEN 2
#define ENDED 3

byte stage;                 /* At the directory. */
bit reported[2];
byte owner[2];
bit released[2];

byte heard[2];              /* At each shard. */
bit spoiled[2];
bit heard_released[4];      /* By shard and page. */
bit serves[2];              /* By page: its owner has heard that it is. */

byte version[2];
byte pre_image[2] = NONE;   /* At the page's owner. */
bit unfinished[2], frozen[2];
byte sent[2] = NONE;        /* At the target of its move. */

byte writes, moves;
bit evicted, mishap;
unsigned moments : 20;      /* Each pair of versions that there has been between the call and the cut. */
byte sum[2] = NONE;         /* At the saver. */
bit saved[2];

#define PAIR(a, b) (1 << ((a) * 4 + (b)))
#define SOUND(s) ((heard[s] == CLOSED || heard[s] == OPEN) && !spoiled[s])
#define KEEPS(s, p) (SOUND(s) && !heard_released[(s) * 2 + (p)])
#define SHOWN(p) (SOUND(owner[p]) && pre_image[p] != NONE -> pre_image[p] : version[p])

#ifdef WITHOUT_CLOSING
#define TAKES_WRITES(s) true
#else
#define TAKES_WRITES(s) (heard[s] != CLOSED || spoiled[s])
#endif

#ifdef WITHOUT_FINISHING_WRITES
#define IS_QUIET(s) true
#else
#define IS_QUIET(s) (spoiled[s] || !(unfinished[0] && owner[0] == s || unfinished[1] && owner[1] == s))
#endif

#ifdef WITHOUT_UNWRITTEN
#define IS_KEPT(p) (version[p] != 0)
#else
#define IS_KEPT(p) true
#endif

#ifdef WITHOUT_OWNING_UP
#define SHOWS_CUT(s, p) (heard[s] == OPEN && !heard_released[(s) * 2 + (p)])
#else
#define SHOWS_CUT(s, p) (heard[s] == OPEN && KEEPS(s, p))
#endif

inline store(p) {
  version[p]++;
  unfinished[p] = false;
  if
  :: stage == CLOSED -> moments = moments | PAIR(version[0], version[1])
  :: else
  fi
}

inline hear(s) {
#ifdef WITHOUT_NEWS_WITH_RUNS
  if
  :: heard[s] = stage
  :: skip
  fi;
#else
  heard[s] = stage;
#endif
  heard_released[s * 2] = released[0];
  heard_released[s * 2 + 1] = released[1];
  if
  :: owner[0] == s -> serves[0] = true
  :: else
  fi;
  if
  :: owner[1] == s -> serves[1] = true
  :: else
  fi
}

inline page(p) {
  if
  :: atomic { writes < WRITES && serves[p] && !frozen[p] && !unfinished[p] && TAKES_WRITES(owner[p]) ->
       writes++;
       unfinished[p] = true;
       if
       :: KEEPS(owner[p], p) && pre_image[p] == NONE && IS_KEPT(p) -> pre_image[p] = version[p]
       :: else
       fi }
  :: atomic { unfinished[p] -> store(p) }

  /* A move's chunk. The target may not have heard of the snapshot. */
  :: atomic { moves < MOVES && serves[p] && !frozen[p] && !unfinished[p] ->
       moves++;
       frozen[p] = true;
#ifndef WITHOUT_MOVING_PRE_IMAGES
       sent[p] = (SOUND(owner[p]) && SOUND(1 - owner[p]) -> pre_image[p] : NONE);
#endif
#ifndef WITHOUT_MOVING_SPOIL
       if
       :: spoiled[owner[p]] && heard[owner[p]] != ENDED && SOUND(1 - owner[p]) -> spoiled[1 - owner[p]] = true
       :: else
       fi
#endif
     }
  :: atomic { frozen[p] ->
       if
       :: owner[p] = 1 - owner[p]; serves[p] = false; pre_image[p] = sent[p]
       :: skip
       fi;
       frozen[p] = false;
       sent[p] = NONE }

  /* The saver. A scan waits while its page is frozen or closed. */
  :: atomic { stage >= OPEN && sum[p] == NONE && serves[p] && !frozen[p] && !(heard[owner[p]] == CLOSED && SOUND(owner[p])) ->
       if
       :: SHOWS_CUT(owner[p], p) ->
          sum[p] = SHOWN(p);
          assert(sum[1 - p] == NONE || (moments & PAIR(sum[0], sum[1])))
       :: else -> assert(mishap)
       fi }
  :: atomic { sum[0] != NONE && sum[1] != NONE && !saved[p] && serves[p] ->
       if
#ifndef WITHOUT_CHECKING_FILES
       :: SHOWN(p) != sum[p] -> assert(mishap)
#endif
       :: else -> assert(SHOWN(p) == sum[p]); saved[p] = true; released[p] = true
       fi }
  fi
}

/* The backup has the page, and perhaps its unfinished write, but no pre-image. */
inline fail_over(s, p) {
  if
  :: owner[p] == s ->
     if
     :: unfinished[p] -> store(p)
     :: unfinished[p] = false
     fi;
     owner[p] = 1 - s;
     serves[p] = false;
     pre_image[p] = NONE
  :: else
  fi
}

inline shard(s) {
  if
  :: atomic { hear(s) }
  :: atomic { heard[s] == CLOSED && stage == CLOSED && IS_QUIET(s) -> reported[s] = true }
  /* It tires of the wait, lacks room or finds damage. The directory hears of that at its leisure. */
  :: atomic { SOUND(s) -> spoiled[s] = true; mishap = true }
  :: atomic { !evicted && stage != UNKNOWN && (owner[0] == s || owner[1] == s) && !frozen[0] && !frozen[1] ->
       evicted = true;
       mishap = true;
#ifndef WITHOUT_ENDING_AT_EVICTION
       stage = ENDED;
#endif
       fail_over(s, 0);
       fail_over(s, 1) }
  fi
}

init {
  version[0] = 1;
  owner[1] = 1;
end:
  do
  :: page(0)
  :: page(1)
  :: shard(0)
  :: shard(1)
  :: atomic { stage == UNKNOWN -> stage = CLOSED; moments = PAIR(version[0], version[1]) }
#ifdef WITHOUT_AWAITING_ALL
  :: atomic { stage == CLOSED && reported[0] -> stage = OPEN }
#else
  :: atomic { stage == CLOSED && reported[0] && reported[1] -> stage = OPEN }
#endif
  :: atomic { (stage == CLOSED || stage == OPEN) -> stage = ENDED; mishap = true }
  od
}
