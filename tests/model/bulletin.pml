/* A shard that follows the table by its own Views, and by the bulletins that its server's speaker posts.
 *
 * A change may concern the shard, and then only its own View has it. Views are sent in rounds, in any order
 * within one. The leader may lose the shard's link, or be replaced, before the shard knows. Bulletins may be
 * lost, and be read at any later time.
 */

#define NONE 0

/* Term, serial, index, and how many changes up to that index concern the shard. */
chan own_link = [CHANGES + 1] of { byte, byte, byte, byte };
/* Term, the serial that it names for the shard, and index. */
chan board = [CHANGES] of { byte, byte, byte };

byte concerning[CHANGES + 1];
byte index_now;
byte term = 1;
byte told = 1;  /* The serial of the shard's last View, or NONE while it awaits a complete one. */
byte serial = 1;
bit has_link = 1;
bit is_due;

inline send_view() {
  if
  :: is_due && has_link -> serial++; told = serial; own_link!term, serial, index_now, concerning[index_now]
  :: is_due && !has_link ->
#ifndef WITHOUT_FORGETTING_THE_UNTOLD
     told = NONE
#else
     skip
#endif
  :: else
  fi;
  is_due = 0
}

inline post_bulletin() {
  if
#ifndef WITHOUT_LEAVING_OUT_THE_DUE
  :: told != NONE && !is_due -> board!term, told, index_now
#else
  :: told != NONE -> board!term, told, index_now
#endif
  :: skip
  fi
}

active proctype leader() {
end:
  do
  :: atomic {
       index_now < CHANGES;
       index_now++;
       if
       :: is_due = 1
       :: skip
       fi;
       concerning[index_now] = concerning[index_now - 1] + is_due;
       if
       :: post_bulletin(); send_view()
       :: send_view(); post_bulletin()
       fi
     }
  :: has_link -> has_link = 0
  /* The next leader counts from 1 again. Its complete View is on a link that the shard has yet to read. */
  :: atomic { term == 1 -> term = 2; serial = 1; told = 1; has_link = 0 }
  od
}

active proctype shard() {
  byte own_term = 1, own_serial = 1, applied, has;
  byte said_term, said_serial, said_index;
end:
  do
  :: atomic { own_link?own_term, own_serial, applied, has }
  :: atomic {
       board?said_term, said_serial, said_index;
       if
#ifndef WITHOUT_SAME_TERM
       :: said_term != own_term
#endif
#ifndef WITHOUT_SAME_SERIAL
       :: said_serial != own_serial
#endif
       :: said_index <= applied
       :: else -> applied = said_index
       fi;
       /* It reports `applied`, and fences, drops and moves rely on that. */
       assert(has == concerning[applied])
     }
  od
}
