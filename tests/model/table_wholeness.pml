/* A table of two shares, with some tasks and a reader. Each names any of two inputs, takes any share, and may stop for
 * good or for any time between two accesses. The table may be dropped once, after which a task makes it anew. A batch
 * is stored in one step, and only on top of what its writer has stored, as table_log.pml shows.
 *
 * A reader that is not refused has every record of its own input, and none of another. It is not refused if every
 * writer had finished when it began.
 */

#define SHARE 2
#define FINISHED 8
#define POSITION(progress) ((progress) % FINISHED)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define PROGRESS(writer) MAX(record[writer], (last_writer == writer -> last_progress : 0))

byte input; /* 0 while there is no table. */
bit region; /* Which of the two, before and after the drop. */
byte last_writer, last_progress, record[2];
byte merged[3]; /* How many records of each input the batches hold. */

inline name_input() {
#ifndef WITHOUT_SAME_INPUT
  if :: input != mine -> goto done :: else fi;
#endif
  opened = region
}

inline commit(progress) {
  atomic {
    if :: opened == region && PROGRESS(number) == stored :: else -> goto done fi;
#ifndef WITHOUT_COPYING_THE_FINISH
    record[last_writer] = MAX(record[last_writer], last_progress);
#else
    record[last_writer] = MAX(record[last_writer], POSITION(last_progress));
#endif
    merged[mine] = merged[mine] + POSITION(progress) - POSITION(stored);
    last_writer = number; stored = progress; last_progress = stored
  }
}

active [TASKS] proctype task() {
  byte mine, number, stored;
  bit opened;
  atomic {
    select(mine : 1 .. 2); select(number : 0 .. 1);
    if :: input == 0 -> input = mine :: else fi;
    name_input()
  };
  atomic { stored = PROGRESS(number); if :: stored >= FINISHED -> goto done :: else fi };
  if :: stored == 0 -> commit(1) :: skip fi;
#ifdef WITHOUT_FINISH_IN_LAST_BATCH
  commit(stored + FINISHED);
#endif
  commit(SHARE + FINISHED);
done:
  skip
}

active proctype cleaner() {
  atomic {
    region = 1; input = 0; last_writer = 0; last_progress = 0; record[0] = 0; record[1] = 0; merged[1] = 0; merged[2] = 0
  }
}

active proctype reader() {
  byte mine = 1, seen_writer, seen_progress, own, foreign, number, finished;
  bit opened, was_whole;
  atomic { input != 0 || region == 1 -> name_input() };
  atomic {
    was_whole = merged[mine] == 2 * SHARE;
    seen_writer = last_writer; seen_progress = last_progress; own = merged[mine]; foreign = merged[2]
  };
  for (number : 0 .. 1) {
    atomic {
      if
      :: MAX(record[number], (seen_writer == number -> seen_progress : 0)) >= FINISHED -> finished++
#ifdef WITHOUT_UNUSED_WRITERS
      :: PROGRESS(number) == 0 -> finished++
#endif
      :: else
      fi
    }
  };
  atomic {
    if :: opened != region -> goto done :: else fi;
    assert(finished < 2 && !was_whole || finished == 2 && own == 2 * SHARE && foreign == 0)
  };
done:
  skip
}
