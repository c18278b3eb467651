/* The log of a hash table, and two tasks that hold one writer's number in turn or, with RIVAL, one each. Each may stop
 * for good, or for any time, between two accesses, which also stands for a write that lands late. The log has one page,
 * so each batch needs a round of its own. A batch is one record, and each writer's go to a bucket of their own.
 *
 * A bucket takes its records in order, each once. Once a round has ended, it has all that were stored.
 */

/* The header. */
byte version, round, batches, earlier, last_writer, last_position;
bit reserved, merging;
/* The writers' records. */
byte holder[2], position[2];
/* The log's page, and the buckets. */
byte log_version, log_writer, log_position;
byte bucket_version[2], bucket_batches[2], taken[2];
/* What has really been stored. */
byte stored[2];

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define POSITION MAX(position[writer], (seen_writer == writer -> seen_position : 0))

inline read_header() { seen = version; seen_writer = last_writer; seen_position = last_position }
inline forget() { seen = 0; seen_writer = 0; seen_position = 0; my_round = 0; number = 0 }

inline merge() {
  if
  :: number == 0
  :: else ->
     atomic { seen_writer = log_writer; seen_position = log_position };
#ifndef WITHOUT_ROUND_AFTER_READ
     if :: round != my_round -> goto next :: else fi;
#endif
     do
     :: atomic {
          seen = bucket_version[seen_writer];
#ifndef WITHOUT_BATCHES_IN_BUCKET
          if :: bucket_batches[seen_writer] >= number -> break :: else fi
#endif
        };
        atomic {
          if
          :: seen == bucket_version[seen_writer] ->
             assert(seen_position == taken[seen_writer] + 1);
             taken[seen_writer]++; bucket_batches[seen_writer] = number; bucket_version[seen_writer]++;
             break
          :: else
          fi
        }
     od
  fi;
  atomic {
    if
    :: round == my_round ->
       assert(taken[0] == stored[0] && taken[1] == stored[1]);
       round++; earlier = batches; reserved = false; merging = false; version++
    :: else
    fi
  }
}

inline write_batch() {
  do
  ::
#ifdef WITHOUT_VERSION_BEFORE_ROUND
     if :: round != my_round || merging -> goto next :: else fi;
     seen = log_version;
#else
     seen = log_version;
     if :: round != my_round || merging -> goto next :: else fi;
#endif
     atomic {
       if
       :: seen == log_version -> log_version++; log_writer = writer; log_position = reached + 1; break
       :: else
       fi
     }
  od
}

inline commit() {
  do
  :: atomic {
       read_header();
#ifdef WITHOUT_OPEN_ROUND
       number = 1
#else
       number = (round == my_round && !merging)
#endif
     };
     atomic {
#ifndef WITHOUT_HOLDER
       if :: holder[writer] != ticket -> goto done :: else fi;
#endif
#ifndef WITHOUT_LOOKING_FOR_OWN_BATCH
       if :: POSITION == reached + 1 -> assert(is_mine); is_mine = false; reached++; break :: else fi;
#endif
       if :: !number -> break :: else fi
     };
#ifndef WITHOUT_COPYING_LAST
     position[seen_writer] = MAX(position[seen_writer], seen_position);
#endif
     /* The outcome is always hidden, so the task must look. */
     atomic {
       if
       :: seen == version ->
          assert(stored[writer] == reached);
          stored[writer]++; is_mine = true;
          batches++; last_writer = writer; last_position = reached + 1; version++
       :: else
       fi
     }
  od
}

proctype task(bit writer; byte records) {
  byte ticket, reached, seen, seen_writer, seen_position, my_round, number;
  bit is_mine;
  atomic { version++; ticket = version };
  holder[writer] = MAX(holder[writer], ticket);
#ifndef WITHOUT_OUTDATING_HEADER
  version++;
#endif
  atomic { read_header() };
  atomic { reached = POSITION; assert(holder[writer] != ticket || reached == stored[writer]) };
next:
  atomic {
    forget();
    my_round = round;
    if
    :: round >= ROUNDS -> goto done
    :: round < ROUNDS && merging -> number = (batches > earlier -> batches : 0); goto help
    :: round < ROUNDS && !merging && reserved -> merging = true; version++; goto next
    :: round < ROUNDS && !merging && !reserved && reached >= records -> goto done
    :: round < ROUNDS && !merging && !reserved && reached < records -> reserved = true; version++
    fi
  };
  write_batch();
  commit();
  goto next;
help:
  skip;
  merge();
  goto next;
done:
  atomic { forget(); ticket = 0; reached = 0 }
}

init { atomic { run task(0, 2); run task(RIVAL, 2 - RIVAL) } }
