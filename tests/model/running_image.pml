/* A page's primary and its backup keep a Lamport clock, and one of them resumes an image of any earlier moment.
 * Writes go in order on one link, and heartbeats overtake them. Any message may be late or lost.
 *
 * A shard that has not gone back must never think so. One that has must neither answer a read nor store a write, and
 * its peer must store none of its writes, if the image is "old": since then the two have made two round trips, one after
 * the other, and what was on its way to the image has arrived. A younger image may pass. */

#define PRIMARY 0
#define BACKUP 1
#define NONE 255

byte round[2], in_order, beat_to[2] = NONE, write = NONE, ack = NONE, written;
bool awaits_ack, has_left[2];
byte victim, image_round, image_in_order;
bool has_image, went_back;
byte age; /* How often a write has been sent or finished since the image. */

#if defined(WITHOUT_ROUNDS)
#define IS_AHEAD(me, m) false
#elif defined(WITHOUT_SLACK_OF_ONE)
#define IS_AHEAD(me, m) (m > round[me])
#else
#define IS_AHEAD(me, m) (m > round[me] + 1)
#endif
#ifdef WITHOUT_ORDER_OF_WRITES
#define IS_IN_ORDER(m) true
#else
#define IS_IN_ORDER(m) (m >= in_order)
#endif
#define MAY_SEND(me) (!has_left[me] && round[me] <= ROUNDS)

/* A primary that goes on may answer a read on the word of this message. */
inline hear(me, m) {
  if
  :: IS_AHEAD(me, m) -> assert(went_back && me == victim); has_left[me] = true
  :: else ->
     assert(!went_back || me != victim);
     round[me] = (m >= round[me] -> m + 1 : round[me])
  fi
}

inline act(me) {
  if
  :: d_step { MAY_SEND(me) && beat_to[1 - me] == NONE -> beat_to[1 - me] = round[me] }
  :: d_step { beat_to[me] != NONE && !has_left[me] -> hear(me, beat_to[me]); beat_to[me] = NONE }
  :: d_step { beat_to[me] != NONE -> beat_to[me] = NONE }
#ifdef WITHOUT_WAITING_FOR_THE_PEER
  :: d_step { MAY_SEND(me) -> round[me]++ }
#endif
  fi
}

init {
  if :: victim = PRIMARY :: victim = BACKUP fi;
end:
  do
  :: act(PRIMARY)
  :: act(BACKUP)
  :: d_step { /* An image goes on sending. */
       MAY_SEND(PRIMARY) && !awaits_ack && write == NONE && (written < WRITES || went_back) ->
       write = round[PRIMARY]; awaits_ack = true;
       if :: !went_back -> written++; age = (has_image && age % 2 == 0 -> age + 1 : age) :: else fi
     }
  :: d_step {
       write != NONE && ack == NONE && !has_left[BACKUP] ->
       if
       :: IS_IN_ORDER(write) ->
          assert(!went_back || victim != PRIMARY);
          in_order = write; hear(BACKUP, write);
          if :: !has_left[BACKUP] -> ack = round[BACKUP] :: else fi
       :: else -> assert(went_back)
       fi;
       write = NONE
     }
  :: d_step {
       ack != NONE && !has_left[PRIMARY] ->
       hear(PRIMARY, ack); ack = NONE; awaits_ack = false; age = age + age % 2
     }
  :: d_step { !has_image -> has_image = true; image_round = round[victim]; image_in_order = in_order }
  :: d_step {
       !went_back && age == 4 && (beat_to[victim] == NONE || beat_to[victim] == round[1 - victim]) ->
       went_back = true; round[victim] = image_round;
       if :: victim == PRIMARY -> awaits_ack = false :: else -> in_order = image_in_order fi
     }
  od
}
