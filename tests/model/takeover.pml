/* nbdkits start in turn, each with either of two names or none, and take a disk over in any order. One that is killed
 * takes no more steps, but the shard may take its write at any time.
 *
 * Two are rivals unless they have different names. Once one has opened, no write of a rival that opened before it may
 * land, and no such rival may read its cache. Only a rival fences a writer. An earlier one may do so only if it is of
 * the other kind, and that writer had not opened.
 */

/* A client's name. The writers have the first three. */
#define UNNAMED 0 /* The prefix without its slash. */
#define LEFT 1
#define RIGHT 2
#define PREFIX 3

#define WRITER(e) (e)
#define NAMESAKE(e) (EXPORTS + (e))
#define CLIENTS (2 * EXPORTS)
#define BIT(e) (1 << (e))
#define ARE_RIVALS(e, f) (name[e] == name[f] || name[e] == UNNAMED || name[f] == UNNAMED)

mtype = { UNSTARTED, STARTING, IDLE, OTHER_KIND, OWN_NAME, OPEN };
mtype step[EXPORTS] = UNSTARTED;
byte name[CLIENTS];
byte id[CLIENTS]; /* Zero unless it is in the table. */
byte newest, rejoins;

/* Sets of writers. A retirement is recorded, is heard by the shard, and is then marked, with a list of who still writes. */
byte retired, heard, marked, listed;
byte unfinished, caching;
bit asking[EXPORTS];
byte awaited[EXPORTS]; /* What Retirees::index_for() stands for. */

/* For the assertions. */
byte replaced;
byte too_late[EXPORTS]; /* The later rivals that were open when it checked its writer. */

hidden byte own, c, set, writing, reading;

#ifdef WITHOUT_ONLY_A_SLASH
#define COVERS(n, other) (n == other || n == UNNAMED || (n == PREFIX && other != UNNAMED))
#else
#define COVERS(n, other) (n == other || (n == PREFIX && other != UNNAMED))
#endif
#define EQUALS(n, other) (n == other)

#ifdef WITHOUT_PREFIX_IN_FENCE
#define FENCES EQUALS
#else
#define FENCES COVERS
#endif

#ifdef WITHOUT_PREFIX_IN_INDEX
#define AWAITS EQUALS
#else
#define AWAITS COVERS
#endif

#ifdef WITHOUT_PREFIX_OF_WRITERS
#define AWAITS_WRITE EQUALS
#else
#define AWAITS_WRITE COVERS
#endif

#ifdef WITHOUT_PREFIX_OF_READERS
#define AWAITS_PERMIT EQUALS
#else
#define AWAITS_PERMIT COVERS
#endif

#ifdef WITHOUT_ONLY_EARLIER
#define IS_EARLIER(other, own) (id[other] != 0 && other != own)
#else
#define IS_EARLIER(other, own) (id[other] != 0 && id[other] < id[own])
#endif

#ifdef WITHOUT_NAMESAKE_LAST
#define FIRST NAMESAKE
#define SECOND WRITER
#else
#define FIRST WRITER
#define SECOND NAMESAKE
#endif

#ifdef WITHOUT_CHECKING_OWN_WRITER
#define STANDS(e) true
#else
#define STANDS(e) (id[WRITER(e)] != 0)
#endif

#define CALLER(e) (step[e] == OTHER_KIND -> NAMESAKE(e) : WRITER(e))
#define CALLS(e) (step[e] == OTHER_KIND || step[e] == OWN_NAME)

#define JOIN(client) newest++; id[client] = newest

inline start(n) {
  name[WRITER(e)] = n;
  name[NAMESAKE(e)] = (n == UNNAMED -> PREFIX : UNNAMED);
  JOIN(FIRST(e));
  step[e] = STARTING
}

inline end_call(next) { asking[e] = false; awaited[e] = 0; step[e] = next }

inline open() {
  for (c : 0 .. EXPORTS - 1) {
    if
    :: step[c] == OPEN && ARE_RIVALS(c, e) -> replaced = replaced | BIT(c)
    :: else
    fi
  }
  assert(!(replaced & caching));
  end_call(OPEN);
  too_late[e] = 0;
  id[NAMESAKE(e)] = 0;
  caching = caching | (CACHES << e)
}

/* ClientService::on_take_over(). */
inline take_over() {
  own = CALLER(e);
  for (c : 0 .. CLIENTS - 1) {
    if
    :: IS_EARLIER(c, own) && FENCES(name[own], name[c]) ->
       id[c] = 0;
       if
       :: c < EXPORTS ->
          assert(ARE_RIVALS(c, e) && (c < e || (own == NAMESAKE(e) && !(too_late[e] & BIT(c)))));
          retired = retired | BIT(c)
       :: else
       fi
    :: else
    fi
  }
  set = 0;
  for (c : 0 .. EXPORTS - 1) { set = set | (AWAITS(name[own], name[c]) << c) }
  awaited[e] = set & retired & ~marked;
  asking[e] = true
}

/* ClientService::answer_takeovers(). */
inline try_to_answer() {
  own = CALLER(e);
  writing = 0; reading = 0;
  for (c : 0 .. EXPORTS - 1) {
    writing = writing | (AWAITS_WRITE(name[own], name[c]) << c);
    reading = reading | (AWAITS_PERMIT(name[own], name[c]) << c)
  }
  if
  :: (awaited[e] & ~marked) || (listed & writing) || (retired & caching & reading)
  :: else ->
     if
#ifdef WITHOUT_OWN_NAME
     :: step[e] == OTHER_KIND && id[WRITER(e)] != 0 -> open()
     :: else
#else
     :: step[e] == OTHER_KIND -> end_call(OWN_NAME)
     :: else -> open()
#endif
     fi
  fi
}

/* RegionExport. */
active [EXPORTS] proctype nbdkit() {
  byte e = _pid;
end:
  do
  :: atomic { step[e] == UNSTARTED && (e == 0 || step[e - 1] != UNSTARTED) ->
       if
       :: start(UNNAMED)
       :: start(LEFT)
       :: e > 0 -> start(RIGHT)
       fi }
  :: d_step { step[e] == STARTING -> JOIN(SECOND(e)); step[e] = IDLE }
  :: d_step { step[e] == IDLE && STANDS(e) ->
       set = 0;
       for (c : e + 1 .. EXPORTS - 1) { set = set | ((step[c] == OPEN && ARE_RIVALS(c, e)) << c) }
       too_late[e] = set;
#ifdef WITHOUT_OTHER_KIND
       step[e] = OWN_NAME }
#else
       step[e] = OTHER_KIND }
#endif
  /* A new leader hears the call again. */
  :: d_step { CALLS(e) && id[CALLER(e)] != 0 -> take_over() }
  :: d_step { asking[e] && id[CALLER(e)] != 0 -> try_to_answer() }
#ifdef WITHOUT_JOINING_AGAIN
  :: d_step { step[e] == OTHER_KIND && id[NAMESAKE(e)] == 0 -> end_call(OWN_NAME) }
#else
  :: d_step { step[e] == OTHER_KIND && id[NAMESAKE(e)] == 0 && rejoins < REJOINS ->
       rejoins++; JOIN(NAMESAKE(e)); too_late[e] = 0; end_call(IDLE) }
#endif
  /* It ends, or an operator fences it. */
  :: d_step { step[e] == OPEN && id[WRITER(e)] != 0 -> id[WRITER(e)] = 0; retired = retired | BIT(e) }
  :: d_step { step[e] == OPEN && !((heard | unfinished) & BIT(e)) -> unfinished = unfinished | BIT(e) }
  :: d_step { unfinished & BIT(e) -> unfinished = unfinished & ~BIT(e); assert(!(replaced & BIT(e))) }
  :: d_step { caching & retired & BIT(e) -> caching = caching & ~BIT(e) }
  od
}

active proctype shard() {
end:
  do
  :: d_step { heard = retired }
  :: d_step { marked = heard; listed = heard & unfinished }
  od
}
