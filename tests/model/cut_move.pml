/* Three pages move, and the last may be cut off: it belongs to a growth that is taken back, and that a leader of
 * release 0.6.0 has folded into the run. The source hears of the table page by page, in the order of a complete
 * View: first the pages that it leaves out, and then those that it lists.
 *
 * A page's content is the number of writes that it has taken. Copies arrive at once: slices.pml has the rest.
 */

#define PAGES 3
#define LAST (PAGES - 1)

/* The table. Pages below the cursor belong to the target. */
byte cursor, size = PAGES;
bit cancelled;
bit came_back[PAGES];            /* The source is the backup of a page that has left, so its Views list it. */

/* The source. Its move is from `first` to `until`. */
byte first, until = PAGES, asked;
bit is_primary[PAGES] = 1, has_run[PAGES] = 1;
byte content[PAGES];

byte copy[PAGES];                /* The target. */
byte writes;
chan requests = [PAGES] of { byte };

#define FROZEN(p) (p >= first && p < until && p < asked)
#define IS_LISTED(p) (p < size && (p >= cursor || came_back[p]))

#ifdef WITHOUT_DECIDING_ONLY_NAMED_PAGES
#define IS_AT_CURSOR(p) (p == first || !is_primary[p])
#else
#define IS_AT_CURSOR(p) (p == first)
#endif

inline decide(p) {
  if
  :: p < first || p >= until
  :: else ->
       if
       :: IS_AT_CURSOR(p) ->
            first = p + 1;
            do
            :: first < until && !has_run[first] -> first++
            :: else -> break
            od
       :: !IS_AT_CURSOR(p) && (has_run[p] || p + 1 == until) -> until = p
       :: else
       fi
  fi
}

active proctype source() {
  byte p;
end:
  do
  :: d_step { asked >= first && asked < until -> copy[asked] = content[asked]; requests ! asked; asked++ }
  :: atomic {
       for (p : 0 .. LAST) {
         if
         :: has_run[p] && !IS_LISTED(p) -> has_run[p] = false; is_primary[p] = false; decide(p)
         :: else
         fi
       }
       for (p : 0 .. LAST) {
         if
         :: IS_LISTED(p) && p < cursor -> has_run[p] = true; is_primary[p] = false; decide(p)
         :: IS_LISTED(p) && p >= cursor && cancelled -> decide(p)
         :: else
         fi
       }
       p = 0;
       /* It is at work on just what is left of the move. */
       assert((cancelled || cursor >= size -> first >= until : first == cursor && until == size)) }
  od
}

active proctype directory() {
  byte p;
end:
  do
  :: atomic { requests ? p ->
       if
       :: !cancelled && p == cursor && p < size -> cursor++; if :: came_back[p] = true :: skip fi
       :: else
       fi;
       p = 0 }
  :: cancelled = true
  :: size = LAST
  od
}

active [LAST] proctype client() {
  byte p = _pid - 2;
end:
  do
  :: d_step { is_primary[p] && !FROZEN(p) && writes < WRITES -> writes++; content[p]++ }
  :: d_step { p < cursor -> assert(copy[p] == content[p]) }
  od
}
