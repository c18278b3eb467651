/* A client drops a region. At any moment it may be paused for longer than its lease, with its clock stopped, so that it
 * does not know. Its link to the directory breaks, answers wait on the way, keep-alives trickle in ahead of the call,
 * and the call waits in the directory's queue.
 *
 * The drop is never carried out after such a pause, since another client may have taken the work over.
 */

bit lapsed;

/* The directory. Links are numbered from 1, and 0 is none. */
byte open_link, queued_from;
bit was_silent;  /* For a whole lease, nothing on `open_link` has shown that the client ran. */
chan calls = [2] of { byte };

/* The client. Its questions to a shard are numbered too. */
byte link, sent_on, asked, asked_at_enrolment, renewed;
byte question, answer;
bit keep_alive;  /* One is on its way, on `open_link`. */

#ifdef WITHOUT_VOUCHED_CALLS
#define MAY_SEND true
#else
#ifdef WITHOUT_RENEWAL_AFTER_ENROLMENT
#define MAY_SEND (renewed > 0)
#else
#define MAY_SEND (renewed > asked_at_enrolment)
#endif
#endif

/* A keep-alive from before the pause can arrive in the middle of it. Only its stamp shows its age. */
#ifdef WITHOUT_STAMPED_KEEP_ALIVES
#define HIDES_THE_PAUSE keep_alive
#else
#define HIDES_THE_PAUSE false
#endif

#ifdef WITHOUT_CLOSING_SILENT_LINK
#define IS_LATE false
#else
#define IS_LATE was_silent
#endif

#ifdef WITHOUT_CHECKING_AT_TURN
#define IS_WANTED (queued_from == open_link)
#else
#define IS_WANTED (queued_from == open_link && !IS_LATE)
#endif

active proctype world() {
  byte from;
end:
  do
  :: atomic { !lapsed -> lapsed = true; was_silent = !HIDES_THE_PAUSE }
  :: atomic { open_link != 0 -> keep_alive = !keep_alive }
  :: atomic { open_link == 0 && link < LINKS -> link++; open_link = link; was_silent = false; asked_at_enrolment = asked }
  :: atomic { open_link != 0 -> open_link = 0; keep_alive = false }
  :: atomic { question == 0 && answer == 0 && asked < RENEWALS -> asked++; question = asked }
  /* A shard renews only a lease that has not lapsed. */
  :: atomic { question != 0 -> answer = (lapsed -> 0 : question); question = 0 }
  :: atomic { answer != 0 -> renewed = answer; answer = 0 }
  :: atomic { link != sent_on && MAY_SEND && nfull(calls) -> sent_on = link; calls ! link }
  :: atomic {
       calls ? from;
       if
       :: from == open_link && IS_LATE -> open_link = 0
       :: from == open_link && !IS_LATE -> queued_from = from
       :: else
       fi;
       from = 0
     }
  :: atomic {
       queued_from != 0;
       if
       :: IS_WANTED -> assert(!lapsed)
       :: else
       fi;
       queued_from = 0
     }
  od
}
