/* Two clients write to one shard, and are retired. A write may stay unfinished for good, and the leader may change.
 *
 * No write of the fenced client may land once its fence has ended, though the other one's does not hold that up.
 */

#define FENCED 0
#define OTHER 1

byte index;
byte retired_at[2]; /* Zero while it is live. */
bit remembered[2];  /* The leader knows which ids are that client's. */
byte applied;       /* By the shard. */
bit unfinished[2];
byte writes;
bit done;

/* The last report that the leader has. */
byte settled, followed;
bit listed[2];

#define IS_RETIRED(c) (retired_at[c] != 0 && retired_at[c] <= applied)
#define IS_WRITING(c) (IS_RETIRED(c) && unfinished[c])

#ifdef WITHOUT_KNOWING_THE_WRITER
#define IS_EXEMPT(c) (!remembered[c] || c != FENCED)
#else
#define IS_EXEMPT(c) (remembered[c] && c != FENCED)
#endif

#ifdef WITHOUT_DOUBTING_AN_EMPTY_LIST
#define HAS_LIST true
#else
#define HAS_LIST (listed[0] || listed[1])
#endif

#define ONLY_OTHERS_WRITE (HAS_LIST && (!listed[0] || IS_EXEMPT(0)) && (!listed[1] || IS_EXEMPT(1)))

active [2] proctype client() {
end:
  do
  :: d_step { !IS_RETIRED(_pid) && !unfinished[_pid] && writes < WRITES -> unfinished[_pid] = true; writes++ }
  :: d_step { unfinished[_pid] -> unfinished[_pid] = false; assert(_pid != FENCED || !done) }
  :: d_step { retired_at[_pid] == 0 -> index++; retired_at[_pid] = index; remembered[_pid] = true }
  od
}

inline report(lists) {
  followed = applied;
  settled = (IS_WRITING(0) || IS_WRITING(1) -> settled : applied);
  listed[0] = lists && IS_WRITING(0); listed[1] = lists && IS_WRITING(1)
}

active proctype pool() {
end:
  do
  :: d_step { applied < index -> applied++ }
  :: d_step { report(true) }
  /* They are too many to list. */
  :: d_step { report(false) }
#ifdef WITHOUT_DATING_THE_LIST
  :: d_step { followed = applied }
#endif
  /* A new leader. */
  :: d_step { remembered[0] = false; remembered[1] = false }
  :: d_step { retired_at[FENCED] != 0 &&
              (settled >= retired_at[FENCED] || (followed >= retired_at[FENCED] && ONLY_OTHERS_WRITE)) -> done = true }
  od
}
