/* Both servers of a page have ended, and at most one copy is really gone. Either may start any number of times
 * without its copy: its disk is late, it looks in another folder, or it distrusts its file. A sound copy must
 * stay usable. */
bit sound[2] = 1, dead[2], runs[2], offers[2], member[2] = 1, admitted[2], answered[2], began;
#define OTHER (1 - n)

#if defined(WITHOUT_WAITING)
#define MAY_BURY true
#elif defined(WITHOUT_A_PARTNER_IN_REACH) /* It is enough that the page is not lost at once. */
#define MAY_BURY (!dead[OTHER])
#elif defined(WITHOUT_ROLL_CALL)
#define MAY_BURY (!dead[OTHER] && member[OTHER])
#else
#define MAY_BURY (!dead[OTHER] && member[OTHER] && answered[n])
#endif

#ifdef WITHOUT_WIPING_LAST
#define DISTRUST sound[n] = 0
#else
#define DISTRUST skip
#endif

active [2] proctype server() {
  byte n = _pid;
  began;
end:
  do
  :: d_step { !runs[n] -> runs[n] = 1; offers[n] = sound[n]; answered[n] = 0 }
  :: d_step { !runs[n] -> runs[n] = 1; offers[n] = 0; answered[n] = 0; DISTRUST }
  :: d_step { runs[n] -> runs[n] = 0; admitted[n] = 0 }
  :: d_step { member[n] && !admitted[n] -> member[n] = 0 }
  :: d_step { runs[n] && admitted[OTHER] -> answered[n] = 1 }
  :: d_step { runs[n] && !admitted[n] && offers[n] -> admitted[n] = 1; member[n] = 1 }
  :: d_step { runs[n] && !admitted[n] && !offers[n] && (dead[n] || MAY_BURY) ->
       dead[n] = 1; sound[n] = 0; admitted[n] = 1; member[n] = 1 }
  :: d_step { admitted[n] && admitted[OTHER] && dead[n] && !dead[OTHER] && offers[OTHER] -> /* A repair. */
       dead[n] = 0; sound[n] = 1; offers[n] = 1 }
  :: assert((sound[0] && !dead[0]) || (sound[1] && !dead[1]))
  od
}

init { atomic { if :: sound[0] = 0 :: skip fi; began = 1 } }
