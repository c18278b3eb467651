/* Tasks merge batches that add and erase keys into one bucket of a hash table, while a reader goes through its lines.
 * Each may stop for any time between two accesses. The bucket has two lines of one key, and every key's own line is
 * the first. A task that finds it full doubles the table, after which table_split.pml applies.
 *
 * A look-up finds a key that is never erased. Once the bucket has the last batch, the table does not double, which a
 * reader relies on when it stops reading the header.
 */

#define BATCHES 4
#define STAYING 1

/* Each batch adds or erases one key. */
byte key_of[BATCHES];
bit erases[BATCHES];
byte stored;
bit has_doubled;
/* The bucket. It has room for a third key only in a task's own memory. */
byte version, has, line[2];

active proctype writer() {
  atomic { line[0] = 2; line[1] = STAYING };
end:
  do
  :: atomic {
       stored < BATCHES ->
       if :: key_of[stored] = 2 :: key_of[stored] = 3 fi;
       if :: erases[stored] = true :: skip fi;
       stored++
     }
  od
}

inline apply(key) {
  if
  :: erases[next] && own[0] == key -> own[0] = own[1]; own[1] = own[2]; own[2] = 0
  :: erases[next] && own[1] == key -> own[1] = own[2]; own[2] = 0
  :: erases[next] && own[2] == key -> own[2] = 0
  :: !erases[next] && own[0] != key && own[1] != key -> own[(own[1] == 0 -> 1 : 2)] = key
  :: else
  fi
}

active [TASKS] proctype task() {
  byte seen, next, goal, own[3];
end:
  do
  :: atomic {
       stored > has && !has_doubled ->
       /* It takes any number of batches at once. */
       select(goal : (has + 1) .. stored);
       seen = version; next = has; own[0] = line[0]; own[1] = line[1]; own[2] = 0;
       do
#ifdef WITHOUT_FULL_AT_EACH_RECORD
       :: next < goal -> apply(key_of[next]); next++
#else
       :: next < goal && own[2] == 0 -> apply(key_of[next]); next++
#endif
       :: else -> break
       od
     };
     atomic {
       if
       :: own[2] != 0 -> assert(has < BATCHES); has_doubled = true
       :: own[2] == 0 && seen == version -> line[0] = own[0]; line[1] = own[1]; has = goal; version++
       :: else
       fi;
       seen = 0; next = 0; goal = 0; own[0] = 0; own[1] = 0; own[2] = 0
     }
  od
}

active proctype reader() {
  byte seen;
end:
  atomic { line[0] != 0 && line[0] != STAYING -> seen = version };
  atomic {
    if
#ifndef WITHOUT_ONE_VERSION_FOR_LINES
    :: seen != version -> assert(line[0] == STAYING || line[1] == STAYING)
#endif
    :: else -> assert(line[1] == STAYING)
    fi
  }
}
