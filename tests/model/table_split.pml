/* A bucket of a hash table splits while tasks merge batches into it, some by a header from before the table doubled.
 * Each batch adds 1 to a key that the split gives to the child. Any task may stop for any time between two accesses.
 *
 * The key's count is the number of batches that its bucket has taken, and no mark or look-up runs ahead of that.
 * Nor does a look-up miss a batch that was stored before it began, if it goes by a header and mark that it remembers.
 */

byte depth, batches, mark;
/* Page 0 is the parent, and 1 the child. */
byte version[2], has[2], count[2];
bit is_split;

/* Any earlier header may be the one that is remembered. Buckets only gain, so it is read at the call's first moment. */
inline look_up_by_memory() {
  select(known_depth : 0 .. depth); select(known_batches : 0 .. batches);
  if
#ifndef WITHOUT_MARKED_BATCHES
  :: mark < known_batches
#endif
#ifndef WITHOUT_MARKED_DEPTH
  :: known_depth == 1 && !is_split
#endif
#ifndef WITHOUT_DEPTH_IN_READ_BUCKET
  :: known_depth == 0 && is_split
#endif
#ifndef WITHOUT_BATCHES_BESIDE_BUCKET
  :: known_batches != batches
#endif
  :: else -> assert(count[known_depth] >= batches)
  fi;
  known_depth = 0; known_batches = 0
}

active proctype header() {
  byte known_depth, known_batches;
end:
  do
  :: atomic { depth == 0 -> depth = 1 }
  :: atomic { batches < BATCHES -> batches++ }
  :: assert(count[is_split] == has[is_split] && has[is_split] >= mark)
  :: atomic { look_up_by_memory() }
  od
}

inline split() {
  do
  :: atomic { if :: is_split -> break :: else -> seen = version[0]; seen_has = has[0]; seen_count = count[0] fi };
#ifdef WITHOUT_CHILD_VERSION_FIRST
     child_version = version[1];
#endif
     atomic {
       landed = (child_version == version[1]);
       if :: landed -> has[1] = seen_has; count[1] = seen_count; version[1]++ :: else fi;
#ifdef WITHOUT_REWRITING_CHILD
       landed = true
#else
       child_version = version[1]
#endif
     };
     atomic {
#ifdef WITHOUT_CONDITIONAL_PARENT
       seen = version[0];
#endif
       if :: landed && seen == version[0] -> is_split = true; count[0] = 0; version[0]++ :: else fi
     }
  od
}

active [TASKS] proctype task() {
  byte page, goal, seen, seen_has, seen_count, child_version;
  bit landed;
again:
  atomic { page = depth; goal = batches; seen = 0; seen_has = 0; seen_count = 0; child_version = 0; landed = 0 };
  if :: page == 1 -> split() :: else fi;
  do
  :: atomic {
#ifndef WITHOUT_DEPTH_IN_BUCKET
       if :: page == 0 && is_split -> goto again :: else fi;
#endif
       if :: has[page] >= goal -> break :: else -> seen = version[page] fi
     };
     atomic {
       if :: seen == version[page] -> count[page] = count[page] + goal - has[page]; has[page] = goal; version[page]++ :: else fi
     }
  od;
  mark = (goal > mark -> goal : mark);
  seen_count = count[page];
#ifdef WITHOUT_DEPTH_AFTER_LOOK_UP
  assert(seen_count >= goal);
#else
  assert(seen_count >= goal || depth != page);
#endif
  goto again
}
