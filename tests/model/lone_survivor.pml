/* A survivor with no backup, which hears late or never, while witnesses come and go and one client reads from it.
 *
 * The client may time out, be fenced, leave, or be restarted from a saved state, as an agent is. Once the directory
 * lets a merge do without the survivor, the client must get no answer from it.
 */

#define NONE 0
#define ROOM (top < CHANGES)

byte top, view;              /* The table's last entry, and the survivor's. */
byte witness[CHANGES + 1];   /* In each entry. */
bit solo = 1, evicted;
bit expired[3];              /* That witness's grants to the survivor have run out for good. */

byte retired_at;             /* Zero while the client is live. */
byte reported;                /* The survivor has reported the retirements up to here. */
bit linked = 1, saved_linked = 1;
bit has_given_up;            /* As the leader knows. */

#define IS_SERVED (linked && (retired_at == 0 || retired_at > view) && !expired[witness[view]])

#ifdef WITHOUT_AWAITING_RETIRED_READERS
#define IS_NO_READER (retired_at != 0)
#else
#define IS_NO_READER (retired_at != 0 && retired_at <= reported)
#endif
#ifdef WITHOUT_SAVING_EVICTIONS
#define MAY_SAY_SO (!linked)
#else
#define MAY_SAY_SO (!linked && !saved_linked)
#endif
#ifdef WITHOUT_WORD_ON_WITNESS
#define HAS_HEARD true
#else
#define HAS_HEARD (view == top)
#endif

inline append(named) {
  witness[top + 1] = named; top++
}

active proctype directory() {
end:
  do
  :: d_step { ROOM && !evicted && witness[top] == NONE -> append(1) }
  :: d_step { ROOM && !evicted && witness[top] == NONE -> append(2) }
  :: d_step { ROOM && !evicted && witness[top] != NONE -> append(NONE); solo = true }
  :: d_step { !evicted && witness[top] != NONE && HAS_HEARD -> solo = false }
  :: d_step { ROOM && retired_at == 0 -> append(witness[top]); retired_at = top }
  :: d_step { !evicted -> reported = view }
  :: evicted = true
  :: d_step { ROOM && evicted && witness[top] != NONE -> expired[witness[top]] = true; append(NONE) }
  :: d_step { ROOM && evicted && (has_given_up || IS_NO_READER) -> append(NONE); solo = false }
  /* A new leader. */
  :: has_given_up = false
  od
}

active proctype survivor() {
end:
  do
  :: d_step { !evicted && view < top -> view++ }
  :: d_step { IS_SERVED -> assert(!evicted || solo || witness[top] != NONE) }
  od
}

active proctype client() {
end:
  do
  :: d_step { evicted -> linked = false }
  :: saved_linked = linked
  :: linked = saved_linked
  :: d_step { MAY_SAY_SO -> has_given_up = true }
  /* It leaves. */
  :: d_step { linked = false; saved_linked = false }
  od
}
