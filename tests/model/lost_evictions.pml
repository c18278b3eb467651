/* A leader evicts any servers, up to half, and the others go on writing. Then its etcd goes back to before that: with an
 * image of the running leader, whose clock stood still, or under a directory that starts cold. Links break and are made
 * again, and standbys take over, at any time. Each server has a zone of its own.
 *
 * No server that was left behind is promoted over one that went on. And a leader that has never gone back, nor seen
 * every link break, evicts as it did before.
 *
 * A server whose link lasts hears of an eviction, and the evicted one's link does not last. An image is of a leader
 * that its members have had the time to find, and it lives until it has missed them. Time counts the Joins. */

#define ALL ((1 << SERVERS) - 1)
#define IN(set, n) (((set) >> (n) & 1) == 1)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define NEVER 255

typedef Leader { byte linked[SERVERS], heard[SERVERS], seen, last_linked, began; bool began_vouched, is_new }
Leader leader, image;
byte now, is_up = ALL, has_lasted = ALL, left_behind, knowing;
bool has_image, went_back, is_vouched = true, stored = true, is_fresh_image;
byte s, from, vouching, missed;

inline copy(to, other) {
  for (s : 0 .. SERVERS - 1) { to.linked[s] = other.linked[s]; to.heard[s] = other.heard[s] }
  to.seen = other.seen; to.last_linked = other.last_linked; to.began = other.began;
  to.began_vouched = other.began_vouched; s = 0
}

inline weigh() {
  from = leader.last_linked; vouching = 0;
#ifndef WITHOUT_A_LASTING_LINK
  for (s : 0 .. SERVERS - 1) {
    if :: leader.heard[s] >= leader.last_linked && leader.linked[s] < from -> from = leader.linked[s] :: else fi
  }
#endif
#ifdef WITHOUT_HEARING_SINCE_A_RETURN
  from = 0;
#endif
  for (s : 0 .. SERVERS - 1) {
    if :: (IN(leader.seen, s) || leader.began_vouched) && leader.heard[s] >= from -> vouching++ :: else fi
  }
#ifdef WITHOUT_A_MAJORITY
  is_vouched = 2 * vouching >= SERVERS;
#else
  is_vouched = 2 * vouching > SERVERS || SERVERS - vouching <= 1;
#endif
  s = 0; from = 0; vouching = 0
}

inline take_over(inherits) {
  now++; leader.began = now; leader.began_vouched = inherits; leader.is_new = true;
  leader.seen = 0; leader.last_linked = 0; is_up = 0; has_lasted = 0;
  for (s : 0 .. SERVERS - 1) { leader.linked[s] = NEVER; leader.heard[s] = now }
  stored = leader.began_vouched; weigh()
}

/* One that knows better halts the leader, so it is never heard. */
#define IS_HEARD(n) (!went_back || !IN(knowing, n))

inline act(n) {
  if
  :: d_step { IN(is_up, n) && IS_HEARD(n) -> leader.heard[n] = now; weigh() }
  :: d_step {
       IS_HEARD(n) && now < JOINS ->
       now++; is_up = is_up | 1 << n; has_lasted = has_lasted & ~(1 << n); leader.heard[n] = now;
       leader.linked[n] = (leader.began_vouched && leader.is_new && !IN(leader.seen, n) -> leader.began : now);
       leader.last_linked = (leader.linked[n] > leader.last_linked -> leader.linked[n] : leader.last_linked);
       leader.seen = leader.seen | 1 << n; weigh()
     }
  fi
}

/* The others have just accused them. */
inline evict() {
  if
  :: SIZE(missed) * 2 <= SERVERS && (ALL & ~missed & ~is_up) == 0 && (!went_back || (knowing & ~missed) == 0) ->
     for (s : 0 .. SERVERS - 1) { if :: !IN(missed, s) -> leader.heard[s] = now :: else fi }
     weigh();
     assert(is_vouched || went_back || (has_lasted & ~missed) == 0);
     if
     :: is_vouched && went_back -> assert((left_behind & ~missed) == 0 || (knowing & missed) == 0)
     :: is_vouched && !went_back && has_image -> left_behind = missed; knowing = ALL & ~missed; is_up = is_up & knowing
     :: else
     fi
  :: else
  fi;
  missed = 0
}

init {
  leader.seen = ALL;
end:
  do
  :: knowing == 0 || went_back ->
     if
     :: act(0)
     :: act(1)
     :: act(2)
     :: act(3)
     :: atomic { if :: missed = 1 :: missed = 3 :: missed = 6 :: missed = 12 fi; evict() }
     :: d_step { leader.is_new -> leader.is_new = false }
     :: d_step { !has_image && !leader.is_new -> has_image = true; copy(image, leader) }
     :: d_step { is_fresh_image -> is_fresh_image = false; stored = false }
#ifdef WITHOUT_STORING_THE_LACK
     :: d_step { now < JOINS && !is_fresh_image -> take_over(true) }
#else
     :: d_step { now < JOINS && !is_fresh_image -> take_over(stored) }
#endif
     :: d_step { (!went_back || SIZE(is_up & ~knowing) * 2 >= SERVERS) -> stored = is_vouched }
     fi
  :: d_step {
       knowing != 0 && !went_back ->
       went_back = true; is_fresh_image = true; copy(leader, image); leader.is_new = false; weigh()
     }
#ifdef WITHOUT_HAVING_SEEN_THE_LEADER
  :: d_step { knowing != 0 && !went_back -> went_back = true; take_over(true) }
#else
  :: d_step { knowing != 0 && !went_back -> went_back = true; take_over(false) }
#endif
  od
}
